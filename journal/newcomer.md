# A first reading of 0.4.0

A model that knew Kafka and had not seen the project followed the README, `docs/start/` and the migration guide, at 6397ab6f. It opened the source only afterwards.
It used an earlier build of 0.4.0-dev and jars that were built already, so no command that builds or installs was tried. Nor was `make test`.

## What ran

| what | outcome |
| --- | --- |
| the README's kcat and Python, and the demo | As described. The demo's audit passed. |
| the tutorial | Every output matched. `node drain` and `node wait` also print lines of progress. |
| the migration, from Kafka 4.4.0, with its classes in place of its scripts | Both clusters had the same 8,264 payments and results. After the switch there were 11,857 of each. The balances were not worked out again. |
| `write` with CSV and JSON lines, and `stream top-keys` | Right at the first try, with quoted commas and newlines. Bad rows were named. |
| `group skip` | It skipped exactly the event that crashed a stage. The first try failed, since the id is at `stored.id`. |
| a token with `--read payments` | It read that stream, but not `payments-eu`, and could not write to it. With `--write` to their output it ran stages, with and without state. |

## Where it stumbled, and what changed

| stumble | change |
| --- | --- |
| `stream scale` was offered for `--alter --partitions`. On a topic it succeeds, and adds no partition. | The table says so. |
| `anabranch group` was offered for Kafka's script, but leaves out Kafka's groups. | The page says so. |
| The migration's second step fails with "create it first" until MirrorMaker has made the topic. | The step says so. |
| The tutorial used *host*, *log server*, *part* and *drain* unexplained, and gave encodings before any kind of file. | The words are explained, and the kinds are a table. |
| The concepts used *cut* early, *seal* unexplained, and *merge* in a second sense. | Each is explained where it first appears. |

## Three changes, placed from the architecture's first page

| change | guess | the code |
| --- | --- | --- |
| a check on each append's rights | `host/service/authorize/rules.rs` | Half right. That has `screen_append`, but Kafka's listener has a node's rights and checks its own clients, so a rule there alone would miss them. |
| where a failed host's containers go | somewhere in the controller, from the concepts | `controller/policy/container_placer/ranking.rs`. The first page did not say. |
| one more Kafka request | the listener, with no file named | `kafka/api/mod.rs`, and a file beside it. |

The first page now links all three.

## Left as it is

- `stream scale` gives a topic of 4 partitions 8 segments without a warning, though a partition lies in one segment. `stream list` does not show which streams are topics.
- `group reset` asks whether to keep or clear state, but its error names neither flag.
- `group --help` left out resets, evictions and skips, and `top-keys` printed "1 events and 1 keys". Both are mended.
- The README's Python fails on a second run, since its streams exist.
