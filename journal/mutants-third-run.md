# Building the mutants once, and running them for 0.4.0

The set had grown to 1,013 mutants, 216 of them new since 0.3.0, and most of the others were in rewritten code. Each cost a rebuild
of minutes, so few had been run. Most new tests had therefore never been seen to fail. No survivor showed a bug in the product.

## The runner

`make mutants` now plants every mutant in one copy of the tree. The smallest block around an edit becomes
`{ if SWITCH { edited } else { original } }`, and the switch is a variable of the environment. The product has no switch.

| option | cost | outcome |
| --- | --- | --- |
| A build for each mutant, in shards | 23 CPU-minutes for five, [as measured before](mutants-second-run.md) | Kept only for what cannot have a switch. `--shard` is gone. |
| A script that doubles whole functions | One build, and a special case for each of 17 mutants | It was used for the second run, and not kept. |
| A switch at the smallest block | One build of 32 minutes, on 12 cores that were shared at a load of about 150. The quickest 544 mutants then took under 200 s. | Chosen. |
| A switch at the smallest expression | Not built. It would serve about seven more mutants, but must check precedence and the lives of temporaries. | |

- A switch never goes inside a closure or an `async` block, which would capture what either version uses and so hold a guard that the
  mutant drops. A function that returns `impl Trait` is the exception, since two closures differ in type.
- A switch makes a file when its block first runs. That tells a test that misses a bug from one that never reaches it.
- Each test or seed has a process of its own, and a mutant's run ends at its first failure. That test, and not the rest of its check,
  must then pass with no switch on.
- Storms use the dev profile, so there is no second build. The highest seed that a catch needed was 327.
- At first 30 mutants could have no switch. Two no longer compiled. Fifteen changed a constant, and now change its use. Four were
  moved to a neighbouring place. Nine still take a build each.

## Totals

The run was on the product of 1e2d5d67, with 600 seeds for a storm and 500 s for a test. A local patch tried each check's quickest tests first.
The 43 mutants that were added later ran on the product of a55e8217, from the same switches, in test programs that a script built without optimisation.

| mutants | all | caught as they were | caught after mending | caught by a test that they do not name | still uncaught | no verdict | not run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| from 0.3.0 | 797 | 761 | 20 | 4 | 6 | 0 | 6 |
| new by 1e2d5d67 | 216 | 202 | 8 | 0 | 2 | 1 | 3 |
| added later | 43 | 42 | 0 | 0 | 1 | 0 | 0 |
| all | 1,056 | 1,005 | 28 | 4 | 9 | 1 | 9 |

Seven of those catches first ran into the time limit at idle priority, with or without their bug, and were finished apart from the runner.
The older mutants were not run again on the later product, except for some that had been mended.

## What was mended

Each test was seen to pass with no bug and to fail with its mutant. [Nine older tests changed](changed-tests/mutants-third-run.md). No mutant was removed.
Where a reason says "probably", it comes from reading the code.

| mutant | why it was not caught | what catches it now |
| --- | --- | --- |
| `stale-coordinator-gives-offsets` | The stale coordinator heard nothing, so its look-up of the topic failed too. | A new test, in which it hears late. The mutant gives an old offset. |
| `commit-overtakes-its-output` | The coordinator's client had moved to the slow host, so no commit could overtake the cut. | Its test, under eight seeds. The mutant's backup has offset 276 and 269 outputs. |
| `reader-of-state-not-settled` | The worker also repeats a cancelled abort in the background. | A new test, in which that fails too. |
| `copy-at-another-shard-is-new` | Every copy came from the same port, and so to the same shard. | A new test. The mutant calls a stored event stale. |
| `answers-shared-between-clients` | The two clients had different shards. | Its test, with one shard. |
| `tombstone-dropped-before-its-time` | Probably no older tombstone followed in the same segment. | A new test with 16 keys. |
| `open-ledger-counts-a-crowded-zone` | No test had a crowded ledger while a second zone answered. | A new test. |
| `incarnation-ignores-overwritten-marks` | Its tests never reached it. Only the controller uses incarnations now. | A new test of the registry. |
| `datagram-before-the-right-is-known` | The client had no time to start using datagrams. | Its test, with pauses. |
| `marks-asked-for-at-once` | Probably the test's segments are now spread over enough containers. | A new test with one container. |
| `hung-disk-passes-its-check` | Probably a status writes to the controller's log, so no disk was idle. | A new test of one log server. |
| `truncations-go-unnoticed` | It also stops tiering, and the test passed if no object was ever written. | Its test, which counts deletions. |
| `assignments-pile-up` | The limit was just what the mutant sends. | Its test, with a lower limit. |
| `leaders-compared-by-epoch`, `datagram-copy-counted-as-skipped` | The clusters' tests still give right answers, for reasons that were not traced. | New unit tests. |
| `twin-is-ignored`, `takeover-skips-the-throttle`, `a-wrong-guess-is-believed`, `a-part-may-come-twice` | A second safeguard refuses the start, the append, the bytes or the commit. | An assertion that the first one acted. |
| `lost-member-can-commit` | Its test waits until the transaction has timed out. | An older test. |
| `lost-leader-is-named-once`, `late-start-in-a-live-segment`, `members-count-before-admission` | They named tests that do not depend on the rule. | Older tests. |
| `roll-acknowledges-on-the-new-ledger`, `preload-unacknowledged-and-kept` | 600 seeds of the ledger's storm missed them. | Older tests. |
| `catalog-must-fit-a-reply`, `rewinding-skips-the-backlog`, `file-is-not-overridden` | A test hung. | A limit in the first, and older tests for the others. |

A catch by a unit test, or by an assertion on the first of two safeguards, does not show that a cluster still needs the rule.

## Still uncaught

`make mutants` fails on these.

| mutant | at stake | what is known |
| --- | --- | --- |
| `traced-segments-have-no-history` | a repeat, in a replay with no controller | Three further histories of scales gave right answers too. Probably a named writer's terms now tell it the same. |
| `members-recounted-only-after-elections` | a stale list of etcd's members | Probably the recount every 30 s covers it. |
| `whole-reserve-for-administrators` | room for a takeover | The test's deletions are held back with the mutant too, by something that was not found. |
| `sweeps-are-never-urgent` | room on a full log | The aborted transaction's objects still go, in a way that was not traced. |
| `change-keeps-a-key-from-its-release` | a late hand-over | Its test reads first, and the read is refused. Two tests that only wrote ended the stage even with no bug, since they ignored failed writes. |
| `losses-found-in-turn`, `orders-pipelined-past-a-gap`, `restore-is-not-sorted`, `lost-seed-is-all-that-is-tried` | speed | The mutants stay within their tests' limits. |

## No verdict, and not run

`outputs-on-all-hosts` ran into the time limit, at idle priority beside a full CI.

These four now name the quick tests that caught them:

| mutant | the check that it named | caught by |
| --- | --- | --- |
| `append-of-any-generation`, `forget-any-generation`, `late-registration-taken` | Five of its six tests pass. The last takes over ten minutes, and was not run. | `-p anabranch-container-state --lib tests::named::` |
| `orders-before-they-are-logged` | It passed with the mutant. | `-p anabranch-controller --test controller decision_that_never_reached_the_log` |

These nine take a build each, and were not run: `a-later-write-makes-good-a-failed-one`, `backup-drops-locks`, `format-changed-alone`,
`marks-not-restored-at-takeover`, `poll-writes-to-log`, `replies-are-free`, `slow-etcd-sent-more`, `status-shows-stale-drain` and
`writing-worker-called-hung`. So that part of the runner has been tried only by its own test.

`Registry::is_still_in_any` turned out to have no caller but its tests.

## Changed tests of others

The changes in [the audit's tests](changed-tests/audit-after-keepers.md), [Kafka's ports](changed-tests/kafka-ports.md) and
[the restore scenario's claim](changed-tests/claim-after-a-restart.md) were read, and not run. The row on a keeper's note was not checked.
They are as those files say, with two reservations. `late-log-server` is weaker on progress. The unruly Python test now goes on after any
`ValueError`, so it would miss one that wrongly escapes now and then.
