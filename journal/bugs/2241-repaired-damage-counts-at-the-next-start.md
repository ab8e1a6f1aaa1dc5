# Bug 2241: damage that has been repaired counts against a disk at its next start

This bug is **open**. It makes a cluster wait, and loses nothing. An independent test of [scrubbing](../looking-for-damage.md) found it, on real processes.

## How it shows

1. Flip one bit of an event in the newest journal file of one log server of three. `anabranch node wait` has it found and repaired, and passes.
2. Do the same on a second server.
3. Cut the power.

Every takeover then waits for proof, since both servers have `restarted with a damaged disk`. That includes logs which had no damaged entry. One declaration is not enough. After both servers are declared lost, the cluster goes on with every event.
It goes on unaided if only one server was damaged, or if each was restarted before its `node wait`. Zeros over a full file's summary and some of its batches should do the same, by reading.

## Cause

A scrub drops the damaged entry from the index, and a repair stores it again further on. The damaged bytes stay until the file is reused, which takes seconds on a busy server and can take for ever on an idle one.
A start reads the newest file's batches, and ends the disk's lineage at any damage that lies after the lineage's beginning. So two faults that were far apart count as two at once.

## Options

| option | verdict |
| --- | --- |
| Move the lineage's beginning past the damage, once it is repaired | Unsafe. Later damage to earlier entries would be excused too. |
| Close the newest file, so that a start goes by its summary | A start would claim the damaged entries again, which two tests of overwritten files forbid. It does not mend a damaged summary. |
| Have the scrub end the lineage at once, as the next start would | This is the one to build. The server must write its manifest, its mark and its record while it runs, and owners must roll to its new identity. `node wait` already waits for that roll. |

`probes/5` in [`testing-losses.patch`](../unfinished/README.md) reproduces it.
