# 292: One lost file store makes sound hosts look sick

**Fixed.** It was first seen [on 80 machines](../eighty-secure-hosts.md#the-release), and that run's record could not be judged.

One of 80 machines vanished at the peak, with its file store. From seven seconds later, host after host got the verdict that it could not reach long-term storage while others could. There were 14 such verdicts and 72 moves.
The moves overloaded their successors. Up to 305,000 writes waited at once, where 4,000 is usual, until the load ended.

An independent stress test repeated it with 60 hosts and 60 file stores on one machine.

## Cause

A host's probes ask the file stores in turn, two at a time, and it passes a doubt on to only three hosts. So hosts found the dead one at different times. The leader took the others' answers from *other* file stores as proof that the first were cut off.

## Fix

A report now names the place that its host doubts, and the suspected places that it reaches. Only hosts that have tried the same place are witnesses.
A place counts as reached once it has answered for 6 s. Otherwise, when it returns, the first host to notice would testify against the rest.

## Tests

`a_host_is_not_blamed_for_a_lost_file_store_that_the_others_have_yet_to_try` and `a_place_that_has_only_just_returned_is_not_said_to_be_reached`, with `a_host_that_alone_has_lost_one_or_all_of_many_file_stores_is_found_cut_off` as its control.

## Cost

With three or more file stores, a host that really is cut off gets its verdict a few seconds later. Each link's report is a byte longer. During an upgrade, a host of 0.2.0 still counts as a witness for every place.
