# Bug 58: a host that is cut off from the registry honours revoked tokens

## How it showed

A host's link to the registry was cut, and a token was revoked through another host. A minute later the first host still took its calls, and the controller believed them.
In the same way, a host that could not hear the controller kept its master keys after `node rotate-key`. Both commands reported success.
The documented recovery from a stolen folder left the thief's tokens valid.

## Cause

Revocations came only from the registry, and retirements of keys only from the controller. The controller was told a caller's rights, and not its token.

## Fix

- Each second, every node that follows the tokens exchanges revoked ids and the number of the oldest master key with one host, going round all of them ([registry/tokens/gossip](../../crates/registry/src/tokens/gossip.rs)).
  Both only ever grow, so no order or clock matters, and nothing stops when the registry is down for all.
- A forwarded call names its token, and the leader refuses a revoked one. A call that was already waiting inside the leader goes on, since it may have taken effect.
- `token revoke` and `node rotate-key` tell every registered host at once, and ask three hosts to try those that do not answer. They exit with 4 and name the rest.
  A host or controller reads the revocations before it serves, so a host that registers later cannot have missed one.
- `token revoke-all` revokes every token straight in the registry. The recovery from a stolen folder runs it while the hosts are stopped, so that a thief's token cannot make another meanwhile.
  A record that lies under another token's id is ignored, since no revocation would find it. That rule has no test.

A host that reaches no host, no controller and no registry cannot be told. It is named instead. Retired keys do not travel through the registry.

## Tests

- `cargo test -p anabranch-sim --test sim revoked_tokens`: the first case, each kind of link alone, a third host, the controller's refusal, and appends with the registry down.
- `a_host_that_cannot_hear_the_controller_retires_its_master_keys_and_is_named_until_it_has` in `--test sim pipeline::`.
- With real processes, in `cargo test -p anabranch-cli --test cli security::`: `revoking_a_token_or_rotating_the_keys_fails_with_the_name_of_a_host_that_has_not_confirmed` and `the_recovery_from_a_stolen_folder_leaves_the_thief_no_certificate_and_no_token`.

## Cost

The protocol changed: two new calls between nodes, the token's id in forwarded calls, and the replies of both commands. `Client::revoke_token` and `Client::rotate_key` return the hosts that have not confirmed.
In a secure cluster each host, each controller and each log server with `--http` makes one TLS connection a second. Controllers keep the tokens in memory.
Both commands exit with 4 while any registered host is down, since that looks like being cut off, and a silent host delays them by about 4 s.
A token that revokes itself gets an error, because its connection closes before the reply.

## What failed on the way

Nothing. Sending revocations with the leader's assignments was not built, since it would do nothing while no controller leads.

## Attempt to break it

An independent review found that the fix had caused a new fault. If the registry was restored to a time before a token was made, the token's open connections went on with all its rights, and `token revoke` could not find it.
They used to be closed, and now are again. `a_token_that_a_restored_registry_lacks_loses_its_connections`, in `cargo test -p anabranch-registry --test registry tokens::`, failed before that.

It only read the exchanges between nodes, the answer of `token revoke` and the recovery from a stolen folder, and found nothing there.

A second review revoked 300 tokens on 60 seeds, with five hosts, up to 60% of the links cut one way, and a host restarting at about the same moment.
Each host that was not named refused the token at once, on old and new connections (899 cases), and the 601 that were named did so once the links were mended. It did not attack the rotation of keys.

[A third](../review-connections.md) revoked 240 tokens that were in use at real hosts with four threads. No call or write that began after the answer succeeded.
