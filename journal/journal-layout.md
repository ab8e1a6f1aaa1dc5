# The log server's journal

## The problem

Every byte that the cluster takes is written three times by log servers, so their CPU counts three times in the
score. They must also restart quickly with gigabytes on disk, serve the heads of a 250 MB backlog well within a
takeover's 3 s, and tell a torn write, which is normal, from damage, which must cost them their credit.

## The layout

```text
manifest-a, manifest-b    version, cluster, server, lineage, recent boots; each file in use: turn, salt, summary
journal-00000 ...         batch | batch | ... | summary
a batch                   header | each entry's head and body | records | zeros to the end of a block
```

- A **batch** is one direct write and one `fdatasync`, of at most 4 MiB. Entries are checked and copied into its
  buffer as they arrive, while the last batch is being written. That is the only copy. One write is in flight at a
  time, which is what makes recovery simple: only the last batch can be torn.
- An entry that does not fit is cut into **pieces**, across batches and files. So a file's size limits nothing, and
  the simulator's 16 KB files run the same code as the real 32 MiB ones.
- A full file ends with a **summary** of its records. A start reads the summaries, and scans only the newest file.
- A file gets a new **turn** each time it is used. A header counts only at its own position and with its file's
  random salt, so neither leftovers nor a payload can pass for a batch.
- The table of what counts as damage is at the top of `crates/log-server/src/recovery.rs`.

## Options

Only the chosen design was built. The figures for the others are estimates, and say so.

| question | chosen | instead | why |
| --- | --- | --- | --- |
| How is a missing file noticed? | A manifest, written twice at each new file | Files that describe themselves, each listing the others | With those, a crash while reusing a file looks just like losing it, and each repair of that added a case. The manifest and the summary cost three small syncs in 32 MiB. |
| What does a start read? | Summaries | Every batch's header | 4 GB in batches of 10 KB is 400,000 dependent reads: an estimated 2.5 s at 100 µs each, 16 at once. |
| Where does it go on after a restart? | Over the torn batch | In a new file | A full server has no new file, and it is when full that it must take a takeover's writes. |
| How are heads read? | 16 reads at once, merged across gaps of up to 32 KiB | A cache of heads | It is fast enough without a second copy, and as fast after a restart. |
| Does a write fit? | Rehearse its layout, which is only arithmetic | Charge a worst case | The worst case for 1,000 small entries is about 16 MB, which is more than a simulated budget. |
| What if the file system fills first? | The same share of the *existing* files is in reserve too | Allocate the whole reserve at the start | An idle server would take 1.6 GB. |
| How does `end` survive truncation and a restart? | It is never below the log's start, from the registry | Each ledger's end in the manifest | The manifest's size stays fixed. |

## Measured

```sh
cargo build --release && cargo run --release --example measure -- target/release/anabranch FOLDER
fio --name=j --directory=FOLDER --size=512m --io_size=4g --bs=1m --rw=write --direct=1 --fdatasync=1
```

One server, one log, over loopback, on ext4 on a virtual disk. These are the ranges of three runs. The machine's 32
cores were shared with other builds, at a load average of 66 to 95, so **every figure is noisy**.

| entries | rate | server CPU for each: user, system | the heads of 250 MB |
| --- | --- | --- | --- |
| 1 MiB | 928 to 1,074 MB/s | 213 to 278 µs, 273 to 388 µs | 20 to 67 ms |
| 300 KB | 1,000/s, as offered | 73 to 95 µs, 138 to 148 µs | 24 to 38 ms |
| 100 KB | 1,000/s | 50 to 58 µs, 95 to 133 µs | 67 to 130 ms |
| 10 KB | 1,000/s | 35 to 63 µs, 75 to 103 µs | 119 to 163 ms |

Beside those runs, fio wrote 432 to 673 MB/s with a sync for each MiB, and 796 MB/s (one run) with one for each 4 MiB.
The server beats the first figure because several entries share a sync. A restart with 4 GB in 400,000 entries took
0.23 to 0.38 s, until the server answered.

At 10 KB nearly all the cost is fixed: two thread wake-ups, a write, a sync, a read and a reply. Fewer, larger entries
are the way to save it.

## What the tests changed

- **A server whose disk fails now writes one last mark.** The first run of the randomized test lost an acknowledged
  entry without a sign (seed 179). A failed sync had stopped the server before its next mark, and then a bit flipped in
  the last good batch, which therefore looked torn. A failing disk is the likeliest to do just that.
- Eleven rules were taken out, one at a time. Tests caught eight at once. The other three were all in the start: settling
  the manifests before reading them, writing the stale copy first, and comparing the disk's lineage with the mark's. A
  random crash almost never hit them, since two rare tears must meet. They now have tests that aim at the moment.

## What it cannot do

- Damage to the very last batch, within the second before the next mark, looks like a torn write.
- Damage to an entry in a full file is found when it is read, not before. Nothing scrubs.
- With both manifests lost, the disk counts as empty.
