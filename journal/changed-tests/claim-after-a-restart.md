# The restore scenario claims the storage again after a log server's restart

`restart_hosts` in `testing/sim/src/pipeline/restore/mod.rs` made one claim, and the scenario then required an empty store.

At seed 18, one log server was gone and the registry had restarted. A second server therefore [restarted itself](../../docs/internals/cluster-identity.md#a-copy-of-the-cluster), 2.8 s after the claim.
A claim counts only while most log servers run under the boots that it names, so the cluster rightly held its objects.

The scenario now repeats its claim and its wait if a log server has started meanwhile. Its requirements, limits and seeds are the same, and a run without such a restart does exactly what it did.
