# Two costs in the client: a write's future, and a backlog of acknowledgements

## A worker's write

A profile of a pipeline gave its three stages' workers 13 µs of CPU an event, of which 5 went to copying the future of `Worker::write`. It held the states of every slow step: beginning a transaction, fetching a map, waiting for room and renewing.
Nearly every write needs none of those.

A write now first tries to add its event without waiting. Only if that fails does it make the slow future, in a box. In two paired runs of an ordinary build, with every event verified, that alone cut the workers from 18.8 to 9.8 µs an event.
The quick way is taken only before the tick, with a transaction that is open and has the stream, and with no held writes. So it skips no renewal, and overtakes nothing.

## A backlog of acknowledgements

After an outage of 10 s at 10,000 events a second, the benchmark's terminals spent a whole core on their acknowledgements, and reported a stall that the store did not have.

An `Ack` is a Tokio oneshot, and a task may finish only 128 of those in a turn. Each further one wakes the task and stays pending. So a `FuturesUnordered` polled its whole backlog for each 128 that it gave out, which is quadratic. Any program that keeps its acknowledgements in one was hit.

An `Ack` is now polled outside that budget. The same outage then passes with a stall of 0.05 s. After a burst of 150,000 events a second with a host killed, the backlog drains at 45 s, where 350,000 were still pending at 70 s.
A task can now finish all its ready acknowledgements in one turn, which the writers' buffer bounds only if the program takes them as they come. `a_backlog_of_finished_acks_is_polled_once_each` counts the polls.
