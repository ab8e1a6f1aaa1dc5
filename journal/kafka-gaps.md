# Offsets after a restore or an accepted loss

## The problem

Offsets are found by counting, and lost batches cannot be counted. Independent tests found that [an accepted loss moved offsets](bugs/2636-accepted-loss-moves-offsets.md), that [a restore's gap hung some clients](bugs/2646-state-never-loads-after-a-restore.md), and that [a second restore could begin lower than the first](bugs/2643-second-restore-has-lower-offsets.md).
Three places counted, and each had to know of every kind of gap. Now `OffsetCounter` does, and both kinds are one type that the controller keeps. None of the losing designs below was built.

## Behind an accepted loss

| choice | against it |
| --- | --- |
| Skip far ahead at every hole, as a restore does | Every later record of a native writer or a transaction moves, so a consumer at the end reads weeks of them again. |
| The same, but a batch with a link keeps its offset | Once one record has moved, all behind it must, or they would be out of order. |
| Keep counts of records with each object | Containers know nothing of topics, and stored data has none. |
| **Count back from the next known offset, and skip ahead only if there is none** | Whoever accepts the loss reads each partition up to its next checkpoint. |

That needs a checkpoint behind a batch that does not say where it begins. So a listener saves one when it first counts such a batch, and then at most once a minute, however small the partition.

The gaps are added before readers may pass the loss. So a listener or a retention that has passed one asks the controller, and starts again if its view lacked a gap.
A checkpoint has the number of gaps that its listener knew of in a header, which needs no new format.

What is left: if offsets must skip ahead, a listener that had counted the partition before the damage can give the old ones for up to a second more. A consumer may then read a record twice.

## What clients see of a gap

A partition's end used to jump over the gap at once, with an empty batch there. librdkafka's position does not pass that, and kafka-go starts again.
Now the end stays at the last record, and a fetch inside the gap waits. Gaps that release 0.4.0 made keep their old end, since hosts of both releases must agree and an end must not go back.

Kafka Streams needs the opposite: it drops a store only if a fetch from its offset is out of range.

| choice | against it |
| --- | --- |
| Out of range for every consumer inside a gap | By the default `auto.offset.reset`, the others skip new records. |
| Only for topics whose names end in `-changelog` | Faust names its own so, and would wait for the record at the gap's end. |
| Only for Streams' restore consumer | It makes no fetch while its offset is past the end, which its administrator looks up. |
| **Both of Streams' clients, by their ids** | It depends on the suffixes that Streams gives them. Other programs with a local copy must still be emptied. |

## Two restores of one backup

No fetch can send a consumer back, so the later restore needs the higher offsets, and the two clusters know nothing of each other. The offset is now two for each microsecond since 1970, and 2^45 more for each earlier restore.
If that is not 2^44 beyond all that the backup knows, the clock is wrong, and the random distance is used as before. So a wrong clock can spoil only the order of two restores.

What is left: a topic that has been restored twice in a row is ahead of a later restore of the first original, for 200 days.
