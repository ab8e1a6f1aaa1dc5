# Bug 175: recovery from full packet queues is slow, or does not come

**Open in part.** No run has shown a loss. Each open case has a test that is expected to fail.

| open case | what happens | cause |
| --- | --- | --- |
| A machine is choked for 4 s, where the limits are 5,000 packets a second with a controller and 2,500 without | From 5 s afterwards the p99 of writes is 29 to 43 ms, and 218 ms in one seed of six, where 25 ms is allowed | Not traced. It is alike whichever machine was choked, so it is probably steady queueing of bursts, and no after-effect |
| The same with 3,500 and 2,500 | The p99 is 32 to 410 ms | The first three machines hold every log, and were overloaded before the choke |

| mended case | cause | rule now |
| --- | --- | --- |
| Six simulated hosts never recovered from ten times their capacity, and changed their leader at four times | Probably that late writes drew enquiries, and then went by connections | [Clients are told which containers are late](../slow-hosts.md), and keep to datagrams there. The change of leader was not traced, and went with that |
| A choked standby deposed the leader | A call that joined a silent connection just before its timeout failed at once, which passed for a closed port | Only a new connection shows that. A standby whose own network is slow also gives the leader six last chances |
| A flooded host no longer counted as overloaded after 30 s, if one observer could not reach it | It forgot that observer | No observer is forgotten while another finds the node late |
