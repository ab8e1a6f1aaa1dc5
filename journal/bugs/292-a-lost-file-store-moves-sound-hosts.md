# 292: One lost file store makes sound hosts look sick

**Open, with no test.** It was seen once, [on 80 machines](../eighty-secure-hosts.md#the-release), and that run's record could not be judged.

One of 80 machines vanished at the peak, with its file store. From seven seconds later, host after host got the verdict that it could not reach long-term storage while others could. There were 14 such verdicts and 72 moves.
The moves overloaded their successors. Up to 305,000 writes waited at once, where 4,000 is usual, until the load ended.

The cause is inferred from the order of the verdicts, which mostly followed the hosts' numbers. A host's probes ask the file stores in turn, two at a time, so hosts find the dead one at different times. The first to do so look cut off, since most others still report that storage is well.

A fix to try: have each report name the file store that failed, and give a verdict only if others have lately reached that same one.
