# Bug 6: a host of another cluster acknowledged a client's writes

## How it showed

Without security, an address that a client knew passed to a host of another cluster. That host acknowledged the client's writes, stored them in one of
its own streams, and gave the client's readers its own events. Two siblings were found by reading. A position that was saved in one cluster was accepted by another,
and a transaction wrote to a stream that had been opened through a client of another cluster.

## Cause

Every cluster numbers its streams, segments and transactions from the same start. The client named no cluster in its connections, took the cluster for its datagrams from whoever answered the first probe, and put none in a position.

## Fix

The first host that greets a client fixes its cluster (`ClusterPin`). Every later connection names it, so another cluster's host reads no call. A connection that was opened
earlier and has not been greeted is replaced. A probe's answer from another cluster is ignored. `Settings::cluster` fixes it from the start, and the HTTP gateway gives its host's own.
Every position that the client gives out names its cluster, and so does the text of a cut. A reader or worker refuses one of another cluster, and a transaction or a cut refuses such a stream.

A transaction's id, like a stream's name, is chosen by the caller and means something only in its own cluster. A new client has seen no cluster yet, so without security or `Settings::cluster` it must believe the addresses that it is given.
Putting the cluster into the id would not change that, since the same client would still write to the other cluster's stream of the same name. So that is a stated limit, and no part of this bug.

## Tests

`cargo test --workspace --test client strangers` and `cargo test --workspace --test cli another_cluster::`. The storms of `edges` now put another cluster's host at a known address, and fail at their second seed if connections name no cluster.
On real processes, `anabranch write` was kept running while its cluster was replaced by another at the same address. It exited with 4 and named both clusters, and the other cluster's stream stayed empty.

## Cost

A position has a new field, which changes the protocol, the controller's records and the text of a cut. That text is about 14 characters longer for each stream. A host with HTTP asks the registry for the cluster's id once more when it starts.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the pinning of connections and datagrams, and the uses of positions, and found no hole. It added the missing test of the HTTP gateway,
`a_gateway_does_not_serve_another_cluster_that_has_its_hosts_address`, which lists the other cluster's streams if the check is taken out. A transaction's id still names no cluster.
The older tests that gained `cluster: None` compare what they did before. The storms of `edges` were ignored and had 100 seeds. They now run 25 in CI, with more faults and the same final checks.
