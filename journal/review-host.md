# An independent review of the host and of storage

It covered what has changed in `crates/host` and `crates/storage` since 52adcb5, above all what deletes an object or truncates a log.

## Found

| bug | what | state |
| --- | --- | --- |
| [120](bugs/120-objects-behind-a-cut-page.md) | A copy that lacked old objects of a stream with a retention was called whole | fixed |
| [124](bugs/124-half-written-file-passes.md) | A directory's half-written file passed for its object | fixed |
| [35](bugs/35-slow-s3.md), again | One slow object on S3 was never stored while others were prompt | fixed |
| [127](bugs/127-relay-overdraft.md) | Appends that wait at many owners make a relay turn away other streams' | fixed |

## Run, with no finding

All were run with the fixes of bugs 120 and 124.

- **Collection and manifests,** on 162 seeds of `containers/manifests.rs`: retention, small index pages, scales, commits that are pulled, and a named writer's paged numbers, amid power cuts of hosts and log servers, pauses of hosts and the registry, and outages of storage.
  No listed object was ever absent, the storage and the manifests agreed at the end, and every key's retained events were read in order.
- **The index's pages in the log** ([bug 113](bugs/113-index-fills-without-the-registry.md)), on 48 seeds of the same load with a tiny index, pauses of the registry of up to 32 s, and power cuts just after those. 38 of them made such pages. That variant is not kept.
- **S3,** once, for 150 s: three real hosts on moto, which were killed every 4 to 14 s. A proxy harmed one request in seven: errors, lost answers, requests that arrived up to 15 s late, cut replies and flipped bits.
  All 97,800 events of one stream, and those that another retained, were read in order. No host logged an error. The script is not kept.

## Only read

Volumes, badges and verdicts. Pulls and detours. Snapshots and truncation (`ledger/replicated`), a successor's replay, and a salvage's search for a log. The tree of old numbers. The fixes of bugs 87, 102, 106 and 117, and the log server's reader in bug 23.

One suspicion was not run: a container that halts has an empty state until its tasks end, and could publish an empty manifest in that moment. It deletes nothing then.

## Not reached

The controller's side of bug 25, the throttle (bug 110), power cuts at every single step, and datagrams, tickets and probes.
