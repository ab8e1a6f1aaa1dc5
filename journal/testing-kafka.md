# An independent test of Kafka's groups, transactions and compacted topics

A model that wrote none of this code listed the promises of [kafka.md](../docs/guides/kafka.md) and [kafka-transactions.md](../docs/guides/kafka-transactions.md), read the code, and tried to break them.
It used debug programs of bdb8d3f5, three hosts on two cores, confluent-kafka 2.17, and a small client of its own. The scripts are `journal/unfinished/kafka-tests.patch` in commit 441d3de7. The cases that failed are tests now.

| promise | what was tried | result |
| --- | --- | --- |
| Each record once and in order, at an offset that stays. A transaction appears whole, and an aborted one never. Compaction keeps each key's latest. | `storm.py`, once: two copiers took 8,587 records to a plain and a compacted topic in 482 commits, with aborts, five codecs, 15 freezes and kills, and scales. A reader followed with `read_uncommitted`. | held |
| A backup has all of a transaction or none, and every answered commit. No offset is given twice. | Four backups of that storm were restored. Each was checked, copied on, compacted, and checked again. | held |
| The same, with rarer mixtures | `meetings.py`: a transaction open through a scale, retention and a backup; DeleteRecords; null and empty keys; a restore of a restore. `java_restore.py`: Java's consumer and group across a restore's gap in a compacted topic. | held |
| A confirmed commit of offsets stays. | `late_commit.py`: consumers commit while their coordinator is frozen for 3 to 6 s. Nine earlier thaws, after over 11 s, had held. | **bug 2080**, in 8 thaws of 16 |
| A late request joins no later transaction. | `late_offsets_raw.py`. With librdkafka, which closes its old connection, 8 thaws held. | **bug 2081**, in 11 thaws of 16 |
| A topic that is made again has nothing of the old one. | `made_again.py` and `meetings.py` | No old record was served, and no new one lost. Bugs [2082](bugs/2082-old-topics-offset-hides-the-new-ones.md) and [2083](bugs/2083-topic-made-again-ends-its-producers.md) |
| A token has only its rights, and none once revoked. | `rights.py`: five tokens with 17 calls each, and a revocation. `doom.py` | held, but for [bug 2085](bugs/2085-reader-aborts-anothers-transaction.md) |
| Unmodified clients work. | `short_names.py`: a subscriber to eight topics with short names got nothing. `forgotten.py`: a producer that retention has forgotten goes on. | **bug 2084** |
| A restored group is not past its output. | `commit_ahead.py`, with 12 restores | held, but see [bug 2086](bugs/2086-backup-with-a-commit-but-not-its-output.md) |

## After the fixes

Bugs 2080, 2081 and 2084 are fixed. On their author's build of the fixes, `late_offsets_raw.py` held in 8 thaws, `late_commit_raw.py` in 6, and `short_names.py` passed.
`late_commit.py` held in four thaws. During its fifth freeze a consumer found no coordinator until the run's time was up, and the cluster's folder turned out to have been deleted.
Another run used a folder of the same name at about that time, which probably explains it. That was not confirmed, so run it again. The storm was not repeated on the fixes.

## Offsets, tokens and quotas

Another model, which had not written the listener either, then tested these on release programs of 1e2d5d67. It fixed what it found, and ran the same scripts on 7a29d2e1, so those fixes have had no independent reader.
The scripts are [kafka-offsets.patch](unfinished/README.md), and the machine was overloaded throughout.

| promise | what was tried | before | after |
| --- | --- | --- | --- |
| Q1, Q6, Q7, Q9, Q15 | `offsets_storm.py`: 18 workers commit plainly and in both protocols, abort, stall, and send late copies. Each reads its offsets back after every step. Hosts, controllers and log servers are killed and frozen, and the coordinators' log is scaled. Five backups are restored and judged. | held: 27 faults, 851 late copies | held: 39 faults, 2,396 late copies |
| A late request undoes nothing. | `late_calls.py`: six kinds of request, in the socket at a thaw or delivered once the shard is home | **[bug 2460](bugs/2460-late-kafka-requests.md)** in all four turns of the second kind. Twelve earlier thaws, and four with a request ahead of the late one, held. | held in 8 turns |
| A restore keeps offsets with their topics, and no open or aborted transaction's. | `restored_ids.py` | held | held |
| A restore suspends tokens, and keeps owners. | `restored_tokens.py` | held | not run |
| A token has only its rights, and none once expired. | `narrow.py`: ten tokens of two clients, with twelve calls each | **[bug 2461](bugs/2461-narrow-token-ends-a-kafka-transaction.md)** | held |
| Quotas | `narrow.py`: topics, timeouts, and 300 new groups and ids at once | **[bug 2462](bugs/2462-kafka-quotas.md)** | held |
| librdkafka goes on through faults. | `bug2180.py`, three times | **[bug 2180](bugs/2180-librdkafka-aborts-after-a-hosts-restart.md)** | held |

Groups and transactional ids still belong to a client, and not to a token. So one that may read any stream can delete its client's groups, and one that may write to any can end its client's transactions.

## The outside suites

These ran with release programs, at a load average of 100 to 400.

| build | tests | result |
| --- | --- | --- |
| 7a29d2e1 | all of `make test-kafka`, in 33 minutes | **28 of 30 passed.** The migration failed before it began, since the real Kafka and MirrorMaker [found their ports taken](changed-tests/kafka-ports.md). The cooperative consumers [ran out of their 300 s](bugs/2043-cooperative-consumers-do-not-finish.md#tests). |
| a55e8217 | with the new ports: the migration, Debezium, MirrorMaker, and confluent-kafka's copier | passed |
| a55e8217 | the cooperative consumers, twice, with librdkafka's log | passed in 67 and 275 s |
| 1e2d5d67 | the same, at the same time | passed in 81 s, and **ran out of time** |
| a55e8217 | the three fuzz targets on new random seeds: 600 each for requests and groups, and 300,000 for batches | passed. `make fuzz`, which is guided by coverage, was not built. |

## Not tried

Cut links, heavy load, a promotion, OAUTHBEARER, and the protocol of KIP-890 through compaction.
