# Moving segments off a hot host

## The problem

Segments were placed by count: each stream had an equal number in every container, and load only broke ties. They moved only when a host joined, or had been down for two minutes.
So four busy segments on one host stayed there for ever. A host that served a second container had twice its peers' load, and a scale during that time gave it twice as many new segments too.

## The options

| option | what is wrong with it |
| --- | --- |
| Move whole containers | A host has one by default, so a move only puts two on another host. |
| Split the hot segments | Autoscaling does that where it is on. A stream with a fixed number of segments must keep that number, and one key cannot be split. |
| Balance by load all the time | Each move is a scale: it adds an epoch that is never forgotten, and open transactions' events are pulled afterwards. Stages write in bursts, so the order of hosts by load changes every second. |
| **Place by count, and move segments only off a host that stays much hotter than the others** | A hot host waits 30 s for relief, and up to 1.5 times the others' load is left as it is. |

A move is a scale whose successor has the same keys, so a stream's ranges do not change, and nothing was added to any protocol.

## Why it settles

- **A host must be hot in every sample for 30 s:** above 1.5 times the mean of the others, and above 2 MB/s. A guest container makes it 2 times, so a rolling restart that takes less than 30 s for each host moves nothing.
- **The gap between the two hosts must be 1.5 times the segment's load.** At 1 the two would swap places. At 2, which would leave the target no hotter than the source, two equal hot segments would never be parted, because the target always has some load of its own.
- **Segments are compared by their mean over a minute.** The rate that says whether a host is hot is smoothed over 10 s, and with a commit every 10 s it swings by a factor of 2.6. By that rate, one of five similar segments on four hosts was moved for no gain. So it was by the mean of its first 35 s, and so a segment is not moved until it has been measured for a minute.
- **A host with one hot key sheds its other segments,** and then nothing more, since no move narrows the gap.

## Containers that are away

A container that is not on its preferred host gets no new segments. The controller's state remembers that it was passed over, and when it is back, segments move into it until it has its part of each stream.
A host with a guest sheds the guest's segments first, so the same step undoes that.

That step used to even out all containers. It now moves segments only into those that are new or were passed over, and out of those that are retired. Among 80 hosts some host returns every few minutes, and
each return would have put segments back on a host that had shed them.

## Numbers

In the simulator, with 16 segments on four hosts ([the tests](../testing/sim/tests/pipeline/balancing.rs)):

| load | what happened |
| --- | --- |
| Four segments of one host take 12 times what the others do | One scale left one of them on each host. Nothing moved in the next 100 s. |
| One key takes 8 times what any other segment does | One scale moved the three segments beside it. |
| One host has a third more load, or the hot spot moves every 15 s | Nothing moved in 100 s. |
| A host is down for 45 s | Its stand-in went from 8 segments to 6. When it was back, each host had 4 again. |

On real processes, with four hosts and three streams of 16 segments, one key took 40% of the events. The hosts tiered 6.9, 1.9, 1.8 and 1.8 MB/s for the first minute, and 3.1, 3.6, 2.2 and 3.6 after it.
No acknowledgement or commit took over 30 ms, and every event was verified. That is one run, with data in memory.

## Left alone

Load is bytes appended. Readers, and the higher cost of small events for each byte, are not counted. New segments go by count, so a hot host that has shed is the first to get the halves of a split, and may have to shed again.
