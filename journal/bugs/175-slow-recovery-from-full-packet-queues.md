# Bug 175: recovery from full packet queues is slow, or does not come

**Open.** No run has shown a loss. Each case has a test that is expected to fail.

| case | what happens | cause |
| --- | --- | --- |
| Six simulated hosts are offered ten times their capacity for 8 s | Nothing moves then, or in the next 10 s. But the stage's output has not caught up when the test stops waiting | Not traced. At four times, most packets were terminals' writes by connection |
| A machine is choked for 4 s, where the limits are 5,000 packets a second with a controller and 2,500 without | From 5 s afterwards the p99 of writes is 31 to 60 ms in five seeds of six, where 25 ms is allowed | Not traced. Answers leave in bursts, which probably queue |
| The same with 3,500 and 2,500 | The p99 is 84 to 410 ms | The first three machines hold every log, and were overloaded before the choke |
| A flooded host is late for one observer, and another cannot reach it | After 30 s it no longer counts as overloaded | It has forgotten the second observer, so most of the rest do not find it late |

The first case takes minutes to fail. To remember observers for ever would mend the last, but a leader whose witnesses have died would then be under pressure for good.

Two more cases failed once the draws had shifted, each by one needless change of leader: four times the capacity, and one of six seeds of a choked standby. Neither is traced. They keep their seeds and limits, as `nothing_moves_when_the_cluster_is_offered_four_times_its_capacity` and `a_choked_standby_never_deposes_the_leader`.
