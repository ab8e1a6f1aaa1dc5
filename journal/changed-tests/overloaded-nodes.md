# Tests that changed when nodes began to judge their own load

Five tests in the host's `probes.rs` called `Loads::excuse`, which is deleted. Their replacements are in `wire/src/pressure/tests.rs`. They keep the measured figures: a quarter of a CPU, and answers in 12 ms, for ten minutes.
They add a rate of requests, and require that the node counts as overloaded, which bars any verdict, where they required that at most 5 ms be held against it.

| test | now |
| --- | --- |
| `no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu` | The same name and case |
| `no_delay_is_held_against_a_flooded_node_that_was_not_idle_before` | The same, and no longer expected to fail |
| `no_delay_is_held_against_a_flooded_node_by_an_observer_that_did_not_know_it_before` | All three observers are replaced during the flood. It is no longer expected to fail |
| `a_host_is_blamed_if_its_machine_is_too_slow_for_its_usual_load_or_for_that_of_its_peers` | The same name and both cases |
| `a_flooded_observer_accuses_no_one_but_a_surge_excuses_no_slow_link` | The first half is `an_overloaded_host_is_not_blamed_and_accuses_no_one_then_or_afterwards`, in the controller. The second is `a_node_is_under_no_pressure_if_it_has_little_to_do_or_if_most_observers_find_it_prompt`. **That is weaker on purpose:** a surge does now excuse a delay on most of a node's links, since that is how a full packet queue looks |

The rig of `policy/tests/health.rs` fills in the new counts of answers. No assertion there changed. The tests of bugs 144 and 147 lost their marks, and nothing else.

Two new tests were changed after they had failed, before they were first committed. The machines of `health/crowd.rs` were overloaded before any fault, so their limits were set anew, and the test of a choked machine got twice the packets.
The test of two late observers was cut from 60 s to 20 s, since a node misses an observer for 30 s at most.
The test of the whole cluster under overload runs two of its three seeds. The third, at ten times the capacity, still fails, and takes eight minutes to do so.

## An independent check

The test of a surge is weaker, as stated. The other four replacements use a new model of a host, and are as strict within it. The probe test with `delay_of_a_busy_node` changed only in how it is built.
The changes to the new tests are not accepted. Limits and a duration were changed after failures, and a failing seed was left out without a test that is expected to fail. The cluster still does not recover from ten times its capacity.

## After that check

The failing cases are back with the limits, length and seed at which they failed, as tests of [bug 175](../bugs/175-slow-recovery-from-full-packet-queues.md) that are expected to fail. The other tests of `health/overload.rs` keep the machines' new limits.

The tests of a choked machine counted a move that a deposed leader proposed, and that never took place. They now count owner epochs in the registry, with the same limit. That was changed after a failure, and has not been checked independently.
