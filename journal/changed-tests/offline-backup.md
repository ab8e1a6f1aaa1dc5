# The test of a lost registry follows the offline backup

| test | change | reason |
| --- | --- | --- |
| `events_and_commits_are_got_back_after_every_node_has_stopped_and_the_registry_is_lost` | It was expected to fail, in `operators/salvage.rs`. It now passes, in `backups/lost_registry.rs`, and runs `backup offline` and `restore` where it ran `salvage` | [Bug 1260](../bugs/1260-lost-registry-and-stopped-nodes.md) was fixed by another command than the old test had guessed |

## An independent review

By reading, it is **stricter**. The fault is the same: every node is killed, and the registry's folder is deleted. Both have plain events, a commit and a scale.
The old test counted distinct events. The new one requires each exactly once, a named writer's replay, unchanged folders and storage, and three refusals. It runs on a secure cluster too.
It does not check each key's order, as the old one did. The simulator's `offline-pipeline` scenario checks that.

`salvage` still gives nothing with an empty registry, and no document says that it would.

## The `offline` storm repeats the creation of its token

After a restore it made one call to each host, of one second each. At seed 44 those began 0.2 s after a storm had ended, and both timed out, with an error that says to try again. A log server also took until 1.7 s after that storm to finish its start.
It now tries until the scenario's usual limit for a step. A refusal still fails it, and no seed or draw has changed. It is **weaker** only in that a token need not be made within 2 s of a storm, which nothing promises.

An independent review, by reading, agrees. The limit is 150 s, and the call only sets up the restored site. What the storm requires of events, positions and state is the same.
