# Bug 2708: offsets of deleted topics are never freed

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/sizes/2708-offsets-of-deleted-topics-fill-a-shard.py) is expected to fail.

**How it shows.** A Kafka group keeps its offsets in deleted topics, unseen, until they fill its shard and commits are refused. Delete the group.

**Cause,** by reading. Such a row goes only with a commit under the same topic's name, or with its group.

**A fix to try.** Have the coordinator's sweep delete rows whose topic is gone.
