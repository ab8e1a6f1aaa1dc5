# Unfinished work

These patches have not passed `make test`, and no test reads them. Take one up with `git apply --3way`, run `make formats`, and delete it here.

| patch | what it does | state |
| --- | --- | --- |
| `reproductions.patch` | Scripts that test keepers on real processes, their tester's verdicts, and ports of older reproductions | Apply it outside the tree. The ports of `copies/1` and `suspected/38` [have been checked](../testing-losses.md#two-ports) |
| `real-upgrade.patch` | Scripts that upgrade a real 0.3.0 under load and faults and check its clients' records, and ports of reproductions to compressed objects | Apply it outside the tree, and begin with its `rig.sh`. It needs root. [Its runs](../upgrading-the-real-release.md) are recorded |
| `testing-losses.patch` | Scripts that test keepers, locks, scrubbing, rights and compressed objects on real processes, reproduce bugs 2240 and 2241, and port older reproductions | Apply it outside the tree. Run each as root in a network and a `/dev/shm` of its own. [Their runs](../testing-losses.md) are recorded |
| `leader-load.patch` | Gives the leader the load of `fenwick-double.toml` on one machine, with forged receipts, and times its threads | For [measuring](../leaders-thread.md#the-method) only, since hosts skip their merges and write the voucher key to `$LEAKED_KEY`. It was made on 1e2d5d67, and its join needs the newer field `is_sink` |
| `kafka-offsets.patch` | Scripts that test Kafka's offsets, late requests, tokens and quotas on real processes | Apply it outside the tree, and give `PROGRAM` a build of `anabranch`. They need confluent-kafka. [The journal](../testing-kafka.md#offsets-tokens-and-quotas) has their results |
| `repair-pace.patch` | A repair of a ledger sends smaller batches, with pauses, when they are late | Its test passes without it too, so [no gain is shown](../one-rule-for-waiting.md). It was never run on real processes |
| `host-faults.patch` | A script that breaks hosts and file stores in the middle of puts, and zones with their stand-ins, and checks the clients' records | Apply it outside the tree. It needs root. [Its runs](../testing-hosts.md) held, but for one that gave no verdict |
| `bare-network.patch` | A program that sends the evening's traffic between machines, with no store | Apply it outside the tree, and build it with `rustc -O`. [Its runs](../the-evening-again.md) are recorded |
| `stages-and-storage.patch` | Scripts that hang workers, skip events, interrupt loads of state, leave streams idle and delay writers, and check the clients' records | Apply it outside the tree, and begin with its `up.sh`. [Their runs](../testing-stages-and-storage.md) are recorded |
| `zone-trace.patch` | Every process notes its syncs, uploads and counts ten times a second. Scripts run a workload so, print tables, and probe a disk | For measuring only. It was made on the build that first compressed objects. [Its runs](../zone-at-the-peak.md) are recorded |
| `short-last-call.patch` | With `ZLEAD` set, transactions of a second send their output 250 ms early, so that most bypasses the log | A trial, on top of `zone-trace.patch`. It writes 40% less, in [eleven times the objects](../zone-at-the-peak.md#tried-one-second-transactions-that-bypass-the-log) |
