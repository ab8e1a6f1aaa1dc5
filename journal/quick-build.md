# A quick build, and tests side by side

`make build` took 11 minutes on 32 cores, and `make test` 24. The aims were 3 and 12, and 30 s for a rebuild after an edit to the host.
Times marked *quiet* are single runs on an idle machine with 32 cores. The others are CPU time on a crowded one, and are good to perhaps a fifth.

## The build

| change | clean `make build`, quiet | CPU |
| --- | --- | --- |
| Before: guided, one codegen unit for each crate, every program | 670 s | |
| An ordinary build of two programs, without LTO or debug information, with the host already divided into crates | 173 s | 36 min |
| Boxed futures, erased types, and a benchmark that does not need the command | 120 s | 35 min |

The last row also has the Kafka listener and its libraries, which the row above has not. Its parts were not timed one by one, but the units show them:

- **The benchmark** waited for the command's library, for two functions that are now in `crates/memory`. That put 25 s at the end of the critical path.
- **The command's library** went from 75 s to 43. An `async fn` is compiled in every codegen unit that awaits it, and not only in every crate: one of the registry's had nine copies in the command.
  `#[anabranch_platform::boxed]` marks about thirty entry points. An attribute was chosen over a hand-written `Box::pin`, which would have indented each body and unfitted its mutants.
- **Retries of calls to the controller** were compiled for each type of call, and now once (`any_call.rs`). The code that queues a frame had 221 copies, and has one. `World::run` had one for each test.

The critical path is now AWS-LC's C code (30 s), `wire`, `host` and the command. The controller takes 53 s beside them.
The `release` profile keeps its LTO, so `cargo install` and `pip install` give what they gave. Only the Makefile turns it off.

**An edit to the host costs 62 s with `make build`, quiet, which misses the aim.** The release profile is not incremental, so the host and the command's library are optimised afresh, one after the other. An incremental debug build was not timed to its end.

## The tests

**One integration program for each crate** left the same 2,332 integration tests, compared by name. It saved less than we guessed: building every test program went from 88 CPU minutes to about 76.
Most of the cost is in the libraries, their unit tests and the tests' own futures. The simulator's program is now the last to finish, with about 13 CPU minutes in 16 units, so a change to one of its tests compiles more than it did.
The check of the documents' test names moved to the mutants' crate, where it needs no simulator.

**The stages run side by side**, in `scripts/test`. Samples, scaled up, gave these costs:

| stage | CPU minutes | sample |
| --- | --- | --- |
| simulated tests | about 240 | one in sixteen, of which three tests were over half of the time |
| the scenarios' seeds | about 45 | six seeds of each |
| real processes | 27 | one in five |
| pytest | 3, and 73 s on six workers | all |
| the wheel, with Python's lint | 13 | all |

The simulator is therefore the limit, and 12 minutes is doubtful on 32 cores: its work alone is about nine, after the build. One run from a fresh clone took **22 minutes**, with about four of the 32 cores busy with other work: 406 s to build the test programs, and 911 s for the simulated tests. So the aim is missed.
It gets five eighths of the cores at idle priority, and all of them once the real-clock stages end. Those each have an eighth to themselves, and may take the simulator's, since fixed shares would deny a cluster the bursts that its tests were written with.

## What did not pay

| idea | why not |
| --- | --- |
| `opt-level = 2` for tests | The seeds of three scenarios ran 2, 13 and 18% faster. Building the simulator alone that way took 33 CPU minutes, with some of its dependencies. The profile is flat, with no function over 4%. Level 3 was not tried |
| A client without AWS-LC | Clients use it too, and it is twice as fast as ring with AVX-512. Only `rcgen` became a feature |
| A client without `redb` | A stage's state spills to it |
| Dropping `chrono` | `object_store` builds it anyway, and `time` accepts slightly different texts |
| Dropping `ahash` | It hashes each datagram's id, where SipHash would be slower. This was not measured |
