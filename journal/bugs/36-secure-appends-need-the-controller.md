# Bug 36: with security, appends do not go on without the controller

## How it showed

With every controller down, terminals that turned to a host which had not met their segment before were not acknowledged until a controller was back.

## Cause

To check rights, a host asked the controller which stream a segment is in, and whose a transaction is. It kept the answers only in memory.

## Fix

- The order that creates a segment carries the stream's name, and the container keeps it. A host asks the segment's container, and the controller only if that fails or takes 100 ms
  ([host/frontend/access/directory](../../crates/host/src/service/authorize/directory.rs)). Subscriptions and named writers' calls are checked in the same way.
- Whoever begins or joins a transaction gets a *write permit*, a keyed hash of the transaction and the client, which goes with each append. A host checks it with the vouchers' key, and asks the controller only if it is wrong.
- An append whose rights cannot be checked fails alone, and the rest of its call goes on. Once a container or the controller has been silent, calls no longer wait for it, and it is tried in the background.
- A detour's holder need not know the segment, so a detour names the segment's own container, which is asked in the same way. If neither that nor the controller answers, the detour waits.

## Tests

- `cargo test -p anabranch-sim --test sim checked_appends`: the first case, transactions and detours, another client with a copied permit, and a silent container beside sound ones.
- With real processes: `with_security_appends_go_on_through_another_host_without_the_controller` in `cargo test -p anabranch-cli --test cli hostile:: -- --test-threads 1`.

## Cost

The protocol, the controller's log and containers' logs changed. Each append to a transaction is 1 byte longer, or about 10 with security, and a detour's 1 or 2 more. A container keeps the name of each stream that it has segments of.
A host makes one lookup for each container that it relays a stream to, where it made one for the stream, and none for each transaction.

## What failed on the way

The first design had one queue for a container's lookups and for their fallback to the controller. By reading, a caller that named a segment which did not exist could then have had a sound container counted as silent. Each now has its own.

The second took a detour unchecked while the controller was silent, since the commit checks the right to the stream again. But rights belong to a token, and transactions to a client.
So a token without that right could have put its events in a detour that another token of the same client then committed. The test now tries such a detour.

## Attempt to break it

An independent review only read the checks, and found no way round them: by a false `home`, a client's own `Unchecked`, a permit of a revoked token or of another client, or a stream that is deleted and made again.
Transactions' ids are not used twice, so a permit fits no later one. A copy of a cluster has the original's key and goes on from the same id, so a permit from one fits the other until `node rotate-key`. It still needs a token with the right to the stream there.

It found that a lookup could be held up by another client, which is in [bug 84](84-flood-of-cheap-calls.md). It did not undo the fix to see the tests fail.

A second review ran 40 seeds with scales to as many as 400 segments, every host restarted, and then the controllers, and often the registry, frozen or down.
Small, large and named writes all went through within a second, and a token that may only read was refused. It did not run transactions.
