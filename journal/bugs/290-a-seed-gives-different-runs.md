# 290: One seed gave different runs

**Fixed.** It broke no promise to users, but a failure in the simulator might not have come back under its seed.

`separate_processes_give_the_same_traces` failed in the `redelivery` scenario. Of seeds 0 to 23, only seed 7 differed between two runs.
Its logs parted just after a host had admitted a new incarnation of the registry.

The fork guard's gate held requests on a tokio `watch`, which puts each waiter on one of eight lists at random, and wakes the lists in turn.
The simulator ignores the order in which tasks are woken, so that is usually harmless.
But a `FuturesUnordered` polls its futures in the order in which they were woken, and the simulator cannot see inside a task.
Every request to the registry passes the gate, so a task with several of them waiting sent them in a random order.

| option | outcome |
| --- | --- |
| Seed tokio's generator | That takes an unstable feature and a tokio runtime, and the simulator has its own executor |
| Have callers poll their requests in a fixed order | Every future caller of the registry would have to know the rule |
| Have the gate wait on a `Notify`, which wakes in the order of arrival | Chosen |

The same can happen wherever several futures of one `FuturesUnordered` or `buffered` stream wait on one `watch`.
`one_tasks_requests_go_on_in_the_order_in_which_they_came` is the test.
