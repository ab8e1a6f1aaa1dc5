# Bug 2672: a freed client's state went to any reader of the source

An independent test found it. It was a security hole, against K7 and X4. After `client free`, a token that could read only `payments` joined a stage's group, and read card numbers that the stage had loaded from `pii`.

## Cause

Joining a freed or ownerless group took only `read` to its sources.

## Fix

One rule, `Rules::inheritance`, decides for both. The heir must administer the sources, or have a token that names the group, as was already the way to name state without an owner.
A freed group may also go to a client that may read all that the freed one's tokens could, and has their `write` rights. That is how a stage is [handed to another team](446-freed-group-is-not-passed-on.md), and it shows the heir nothing from the store that it could not have read. Without it, every such hand-over would have broken.
An independent test then found that `--write '*'` passed for a right that names a group. Only the same right does now.

## Cost

After security is turned on, a stage whose token only reads its source must name its group, even if it has no state.

## Test

`a_freed_group_goes_to_no_client_with_fewer_rights_unless_its_token_names_the_group`.
