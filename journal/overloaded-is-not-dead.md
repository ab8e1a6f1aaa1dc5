# An overloaded host is not a dead one

## The problem

On 80 machines at Fenwick's load, failover made an overload spread. A swamped host was declared down, its containers and their clients' retries went to another host, and that one was declared down 5 to 7 s later. Containers moved 88 times,
leaders were deposed 14 times, and three hosts ran out of their 20,000 descriptors. Most verdicts were true, in that the host did not answer. Moving was no cure.

It shows on one machine too. Twelve hosts had 8,000 packets a second each, and the leader's machine was choked to 1,000 for 4 s. That made 10 moves, where two would do. The first new owner was found slow one second after it got the container, and lost its own as well.

[Earlier rules](health.md) excused a node for the CPU time that its replies to probes reported. But a full packet queue uses none of the process's CPU time, and lets no reply through.

## How a node is known to be overloaded

Only the last option was built. The others were ruled out on paper.

| option | |
| --- | --- |
| Longer timeouts | Every real freeze pays, and a queue can stay full for longer than any timeout |
| Stop moving a container whose new owners keep falling silent | It takes two or three hosts down before it acts, and cannot tell that a new owner has really died |
| Read the kernel's counts of dropped packets | The queue may be in a hypervisor or a switch |
| Fast datagram probes from the observers | They must pass the full queue, and they add to it |
| Nodes send heartbeats all the time | 800 more packets a second for the leader's machine, which is the one with least room |
| **A node in trouble sends beacons, and says whether its load is new** | A host that is flooded with requests sends about as many answers as it can take in, so its outbound queue still has room. A node that is well sends nothing |

A flooded node and a slow machine give the same delays and the same CPU time ([bug 100](bugs/100-busy-node-found-sick.md)). They differ in whether the node has ever carried that load promptly, so each node keeps that *proven* load itself.
The number of containers is part of the load, since a host that was 90% full takes in only a tenth more when it is given twice the work. That is what stops an overload from being passed on.

A host that fails under a load which its peers carry is still found sick. Otherwise a machine that has lost its cores would keep its container from the moment that the evening began.

## Confirmation

Bugs [144](bugs/144-late-messages-move-containers.md) and [147](bugs/147-lossy-host-found-late.md) were one threshold seen from both sides. The count of complaints now only raises a suspicion. The verdict needs late answers to be more common on the suspect's links than on the others, by more than chance explains.
In a large cluster the usual probes give that evidence at once: by calculation, three late answers are enough among 80 hosts. Only clusters of up to six probe faster, so the cost at scale is nothing.

The faster probes go over the same connection, one at a time. Datagrams would give independent samples, but would need a key and an open port, and would not slow down on a congested link.

`is_common_end` and the observers' record of usual CPU time were deleted. The allowance for hiccups and the background stayed. A pause of 200 ms is no chance event, so confirmation would convict it, and only its not recurring shows that a move is not worth while.

## What went wrong on the way

Each was found by a test in `testing/sim/tests/pipeline/health/overload.rs`.

| first version | what happened | the rule now |
| --- | --- | --- |
| A host is down if a witness answers the leader promptly | The witness was on the leader's own choked machine. Four sound hosts were declared down at once | A quorum of log servers must be prompt too |
| A witness on the leader's machine is known by its machine's name | The simulator names each node's machine after the node, and so does the default of `--machine` | The same |
| The suspect gets a new connection after one prompt answer from a witness | A sound host was declared down just as a choke ended, probably since the new connection's first packet had been dropped | Eight prompt answers come before that connection, and eight during it |
| A choked leader may give verdicts, since the reports that reach it are true | It heard only the host beside it, and the two of them found two log servers silent | Verdicts need reports from half of the hosts |
| Overloaded hosts are given containers last of all | Three containers went to the one host that was not yet overloaded | The number of guests comes first |
| An overload ends when the load has fallen | The backlog kept the host late, and it was found slow 3 s afterwards | It lasts half as long again, unless the host has been prompt |
| A node is under pressure if all its observers find it late | A new owner was found slow 0.1 s before it said that it was overloaded, and passed on two containers | Most observers are enough, as for a verdict. Complaints that a general overload explains are forgotten |
| A node's word holds for a time that follows its quickest observer's delay | The leader's quickest observer was on its own machine. Three lost beacons probably ended its excuse, and it was deposed at four times the capacity | An overloaded node gives the delay that most observers find |

The first machines in those tests were overloaded before any fault, since the simulator's logs all lie on the first three servers. The tests now check that no packet is dropped under the usual load.

## What each rule gains

Each row is a simulated test, with the rule switched off and then on.

| rule | scenario | without | with |
| --- | --- | --- | --- |
| A node's word that it is overloaded | the leader's calls overload it for 15 s | 6 changes of leader | none |
| the same | one container's load surges | 4 moves, and a change of leader | none |
| the same | a host dies, and the others are 90% full | 3 moves, and a change of leader | the one move |
| Confirming that a host is down | the only controller is choked for 10 s | 2 to 8 moves | none |
| Confirming that the leader is silent | a standby is choked | a change of leader in 4 seeds of 6 | none |
| Grace after needless changes | each controller stops for 0.5 s in every 6, for a minute | 19 or 20 changes | 3 at most |

## On real processes

With 4,000 packets a second for each of twelve machines, and the leader's choked for 4 s, the first run failed. Clients' retries left six hosts overloaded, which is one short of most. Two other hosts and two log servers were found slow, though they were no later than those six probably were.
Eight seconds later, when successors were ready at last, both containers went to one host that also ran etcd. Their takeovers took 8 and 9 s, and latency was not normal again while the load lasted.

Two rules came of that. A node is slow only if it is far later than a delay which more hosts have than could be relieved. And a move for slowness is called off once the host looks well, and never goes to an overloaded host.

On 80 machines, before those two rules, the peak no longer collapsed. It had 4 moves and 2 changes of leader, with no fault. No host's verdict caused those changes, and the first leader logged nothing for 1.8 s before its end.
So its thread had probably stalled. The wait that an overloaded cluster is given applied only to hosts' verdicts on the leader, and now applies to a standby's own too.

## Work that grew with the square of the hosts

The leader went through every observer for each report, and sorted every link for each report that had a late one. Both are now done once in a tick. Each host compared every host with every other for each assignment.
A host whose links were overdue reported up to 50 times a second, even when its own overload was the cause. None of these gains was measured alone.

## What is left

- **At ten times its packet capacity, the simulated cluster does not recover.** Nothing moves during the 8 s of load or the 10 s after it. But the stage's output never catches up, and an earlier build moved containers from 25 s after the load. The cause is not traced. At four times, most of the packets were terminals' writes by connection.
- An assignment lists all hosts and goes to all of them, so its bytes still grow with the square. It is sent only when the placement changes.
- A new owner that is slow for a reason of its own, from within 2 s of the takeover, is taken for overloaded. It keeps both containers until the guest can go home.
- An overloaded host that has not heard of a new leader sends its beacons to the old one, and may be declared down.
- An owner still rolls its log away from a log server that is only overloaded, which adds to the load of the next.
- A client on a node's own machine shares that node's line for being accepted.
- A host that freezes while it is overloaded is replaced up to 2 s later than one that is not.
