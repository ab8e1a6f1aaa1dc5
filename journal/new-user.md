# Tried as a new user would

A model that had not seen the project followed the documents at c129f763, on one busy machine. Nothing here used S3.

## A model's first reading

It read only the README and the architecture, wrote down three answers, and then checked them against the code.

| question | its answer | the code |
| --- | --- | --- |
| How does a commit survive a scale and a crash? | The output is durable in shadows before one record decides. The same log orders scales, so the merge either precedes the seal, or goes to the successors, which pull their keys. New owners replay fenced logs, and numbered orders can be sent again. | right, by `controller/state/commit.rs` and `scale.rs` |
| Which file decides when output bypasses the log? | It could only guess `append/overload.rs` or a `bypass.rs`, since the page linked neither the decision nor the buffer. | wrong: `host/container/core/bypassing.rs`, with `client/transaction/pacing.rs` |
| Which file restores keyed state? | `client/state/mod.rs` | right, with `changelog.rs` beside it |

Where it stumbled:

- Shadows, marks, vouchers, receipts, pieces and orders were used up to 300 lines before they were explained.
- The commit came at line 312 of 533, after every rare case of a restored registry. Its example left out the case in which the commit comes first.
- "Containers" was one list of over twenty mechanisms. The bypass, the beat, terms, used numbers and counts did not say what they were for.
- *Epoch*, *mark*, *witness* and *successor* each had two meanings.

The page now opens with the whole design, and groups the rest by problem. Some fine thresholds were left to the code, so it is no longer than it was.

## What was run

| tried | result |
| --- | --- |
| The README's stage, installed from the archive and wheel, and from a Git URL | Both worked. On four shared cores at `opt-level=1`, `cargo install` took 14 minutes, and `pip` 4. |
| A backup, a restore, a standby, its promotion and going back, with etcd, a named writer and a stage with state | Every event and balance was right at each site. A position beyond the cut was refused. |
| An empty etcd, a stale one, and salvage | `init` and the log servers refused. Salvage gave all 11,000 events, in each key's order. |
| A backup over three minutes after etcd was killed, with a scale and commits meanwhile | It restored whole, state included. **A secure cluster cannot do this:** [bug 360](bugs/360-secure-backup-needs-the-registry.md). |
| Clusters written by the real 0.1.0 (9ec11a6), and opened by the changelog's steps: one stopped, one killed, and one of `anabranch up` | Tiered and logged events, three scales, an open transaction, a group, named writers, a cut and a position were all right, and stayed so after a restart. A secure `up` kept its tokens. |
| The commands and programs of 0.1.0's README, tutorial and Python page, and its `fraud.py` | All ran unchanged. Their build commands and `make demo` were not run. |
| 107 variants of lines, JSON lines, settings and position files, as editors and spreadsheets save them | None crashed. Eight forms of CSV were stored as typed, quotes and title rows included. |

## What that changed

- The runbook had no section for a lost etcd. The nearest one said to stop every node, which gives up the chance of a last backup. It now has one, and an index.
- The backups page did not say that a restored cluster needs a new location for its own backups, or that `restore --json` needs the other arguments too.
- The changelog mixed the sixteen changes that may need action with all the others.
- The help of `write` had a CSV file as its example. Like Kafka's console producer, it only splits a line at the first separator, which the help now says. Its error names the separator.
- `anabranch-demo --help` ran the demo.

One blemish is left: an error in a JSON line gives the right line, and then the parser's own `at line 1 column 33`.
