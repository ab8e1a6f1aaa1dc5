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

## Not tried

Cut links, failed log servers, heavy load, a promotion, OAUTHBEARER, quotas, static members, and the protocol of KIP-890 through a restore or compaction.
