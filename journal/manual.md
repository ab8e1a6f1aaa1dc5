# The manual's layout

## The problem

`docs/` had 83,900 words in 28 pages of one folder. A model that read them as a new user met sentences that only their author could follow. The promises were stated twice, the runbook was one list of 49 sections, and the pages of figures mixed releases and told of past runs.
The aim was 45,000 words, with nothing lost that still holds. **That is missed:** there are 56,300, by `wc -w`, and another 6,100 have moved beside the tests and the benchmark.

## Where each page went

| folder | words | from |
| --- | --- | --- |
| `start` | 2,600 | install, tutorial, concepts and from-kafka |
| `guides` | 10,200 | python, rust, http, kafka, kafka-transactions, state, compaction and replay |
| `operate` | 17,300 | deployment, monitoring, backups, and security's procedures. The runbook is now a table of alerts, and the pages hosts, log-servers, registry, storage and maintenance |
| `reference` | 14,600 | promises, with guarantees and the promises of the Kafka and compaction pages merged into it. Limits, from security and http. Known-issues, performance, scale and glossary |
| `internals` | 11,600 | architecture, as an overview and six pages. Late-calls. Encryption, from security. The Kafka pages' "How it works" |

| elsewhere | from |
| --- | --- |
| [testing/README.md](../testing/README.md) | the tests that guarantees and kafka listed |
| [testing/bench/README.md](../testing/bench/README.md), [testing/bench/workloads.md](../testing/bench/workloads.md) | benchmark and comparisons; workloads |
| [figures-of-0.2.0](figures-of-0.2.0.md), [past-scale](past-scale.md), [reports/](reports) | past runs, with their reports and plots |
| [finer-rules](finer-rules.md) | thresholds and special cases that the manual no longer gives |

Every promise keeps its number. S25, T31, E12 and Q11 to Q15 are new numbers for what only the merged pages had said.

## Options

| option | verdict |
| --- | --- |
| A page for each of the 46 alerts | Many share a cause and a cure. One table leads to sections that are grouped by what has failed. |
| Renaming the runbook's sections | Error messages name them, including those of releases that still run. They keep their names, and a test now checks that. |
| Cutting to 45,000 | The first rewrite came to 62,400 with the benchmark's pages, and a second pass over the longest pages saved only 1,500. What is left is mostly promises, limits and procedures, each stated once. The next cuts would have dropped those, or the explanations whose lack was the complaint. |

We had guessed that repetition and diaries were nearly half of the text. They were about a quarter.
