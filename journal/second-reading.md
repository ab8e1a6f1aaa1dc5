# A second reading

This is an independent reading, by a model that knew Kafka and had not seen the project. It followed [the first](new-user.md).
The model read only the README and [the architecture](../docs/internals/architecture.md) at 3534ce43, wrote down its answers, and then read the code. Nothing was built or run.

## Answers, written before any code was opened

**A commit through a scale and a crash.** A transaction's events go to hidden side segments, the shadows, and are on a quorum of disks before the commit is asked for.
The commit is one record in the controller's log. Scales go through the same log, so one of the two is first. If the commit is, its merge is queued ahead of the old segment's seal.
If the scale is, each successor copies its own keys from the old shadow. After a crash, the new controller or host fences the log and replays it.
Unfinished orders are sent again, and their numbers stop repeats. Without the record, nothing is visible.

**(a) Which host gets a crashed host's work:** `crates/controller/src/policy/container_placer/moves.rs`.

**(b) How often a client may retry:** `crates/client/src/transport/budget.rs`. The numbers may be in `client/src/tuning.rs`, and the pause is in `transport/backoff.rs`.

## Whether they were right

| answer | the code |
| --- | --- |
| the commit | Right, by `controller/state/commit.rs`, `scale.rs` and `merging.rs`. It missed that the receipt is a record of its own, from which a new leader decides without a retry (`resume_commits`). |
| (a) | Right. The function is `replacement`. The page named the file only in its last list, and did not say how hosts are ranked. |
| (b) | Partly right. `budget.rs` and `backoff.rs` have the rules, but the rates are constants in `client/src/tuning.rs`, such as `FLOOR_INTERVAL`. That is the file to edit. |

## Where it stumbled, and what changed

| stumble | change |
| --- | --- |
| *Worker*, *stage*, *group* and *position* were not introduced. Nor was it said that a *writer* is outside any transaction, which closed streams depend on. | The first section defines them, and links Kafka's words. |
| The diagram did not say that the registry is etcd, and used *ledger* 240 lines early. Standbys appeared unannounced. | The diagram and the first section were reworded. |
| A scale was one record in the example, and two later on. | The example says which one counts. |
| The example did not say when the worker is answered, when its position moves, or what happens if it crashes after its receipt. | It says all three. |
| "A commit waits for no host" did not hold for open streams. | The exception is named at once. |
| "Gone back", "closes joining", "its member's to move", "then part" and "opens the stream, for ever" needed guesses. The sentence on lineage lacked a verb, and that on a takeover without a witness could not be parsed. | Each was rewritten. |
| *Beat*, *mark* and *term* came before their definitions. Searching by time stood under compaction. | They are linked or avoided, and that paragraph is under containers. |
| *Preferred host* was never defined, nor *down* set against *sick*. | The section on failover opens with them, and with the ranking of hosts. |
| The section on retries did not open with that word, and named the tuning files last. | It does both first. |

*Successor*, *mark* and *witness* still have two meanings each, as they have in the code.

## Statements that the code corrected

- The pause between tries is not always half the trouble's age. It first grows fourfold from 4 ms to 250 ms, and its cap is at least 0.5 s.
- An idle client earns tokens too, one in 4 s.
- A new leader needs no retry from the worker if the receipt was logged.
- The steps of a takeover began only with `verdicts.rs`. A host that is down is found by `container_placer.rs`.

The statements on deciding, merge order, open streams, scales, lingering and witnesses agreed with the code, and every linked file exists.
Those on keyed state, compaction, tiering, backpressure, zones, copies of a cluster and upgrades were not checked.

## Left for the README

- Its diagram shows hosts, log servers and the controller, and no sentence says what they are.
- Nothing says that an end-to-end p99 of 28 s is three stages that each commit every 10 s.
- "The first job" in Kafka's row means the first row's, and "never met its acknowledgement p99 of 50 ms" does not say that this is an aim.
- The example does not say that it needs `anabranch up` to be running.
