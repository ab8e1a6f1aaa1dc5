# Bug 49: a stage was silently put in another client's group

## How it showed

A client that could only read made the group `scoring` at a stream's tail. The real stage, which administered the stream, asked for `scoring` from the head. It was let in, and never saw the earlier events.

## Cause

A stream's administrators could join any group on it, and a group that exists ignores the joiner's `start`.

## Fix

An administrator may join another client's group only if that client administered the stream too when it got the group. Otherwise it is refused with the owner's name, and may still list and delete the group.

## Tests

`a_stage_is_not_silently_put_in_a_group_that_a_mere_reader_made` in `cargo test -p anabranch-cli --test cli hostile::`. The table of rights in `--test cli security::` now requires that both kinds of administrator are refused the join of a reader's group.

## Cost

The controller's log has one more flag for each group. An administrator's workers can no longer help with a reader's group, until `client free` passes that on.

## What failed on the way

The first fix let no one join another client's group. The `redelivery` scenario then failed in 8 seeds of 32, since its administrators share groups, as the documents allow.
Names are still shared among clients, so a squatter can keep a name from another client, which is told so.

## Attempt to break it

An independent review found that a stage with a node's certificates was held to no rule. It was put in a reader's group. Its own groups have no owner, so a reader could also take one, and commit for some of its keys, while it went on.
In a secure cluster a node's joins and polls are now refused as an administrator's joins are. The two tests in `--test cli hostile::groups::` whose names begin with `a_stage_with_a_nodes_certificates` failed before that.

A reader can still stop such a stage in that way, but the stage is told. `client free` without `--groups` passes a group on with its position, as is promised, so the guide now says when to add that flag.
The join's row in the table of rights lets fewer callers in than it did, and so is stricter.
