# 291: A takeover waits 5 s for a frozen member of etcd

**Fixed.** It was a stall, and lost nothing.

`zone-loss.toml` stalled for 4.6 to 6.8 s in five runs of five on a quiet machine. The first suspects were etcd's election and the fork guard's `SURVIVORS_WAIT`. But in a short run with logs, etcd had a leader again, and other logs had rolled, five seconds before the new controller led.

A takeover asks both the log servers and its own registry client whether a witness's incarnation still lasts. With etcd an incarnation is one process's connection, so its own client can only say no. Yet that first asked every member, and waited out the request's timeout for the frozen one.
If the log server's first answer was late, as it is while that server is finding another member, the takeover could not ask again until then.

The other members are now asked only if the connection to one of them is among the incarnations in question. The test is `a_frozen_member_is_not_awaited_for_the_incarnations_of_another_process`.

In the same short runs, a tenth of the workers had their commits answered 1 to 4 s after the rest. That is not traced. Their retry budgets may have run out while no controller led.
