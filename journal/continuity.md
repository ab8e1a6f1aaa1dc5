# Knowing that the cluster has kept running

## The problem

A copy of a cluster could delete the original's objects ([bug 74](bugs/74-copy-of-a-running-cluster.md)), because the right to delete followed from what was on disk. The only thing that a copy lacks is the original's memory.
So hosts delete only objects that were made since `unbroken_since`, a leader's epoch that is never stored. It has to outlast rolling restarts, and must not reach a copy through a node that comes to use the copy's registry.

## The rules

A model has the original's controller and one of three log servers stray to a copy's registry. It passes in 103,292 states. Each weaker rule fails there, and has a mutant that the simulator's `strays::` tests catch.

| weaker rule | how the copy comes to believe itself unbroken |
| --- | --- |
| one log server's value is enough | that server strays |
| a controller never forgets | it strays, and tells the copy's servers |
| it checks the registry, and then lists the servers | it strays between the two |
| it asks under its old boot | it strays, forgets, and learns the value again from the original's servers |

## Choices in building it

- **A nonce in a record of its own,** and not a newly registered boot as in the model. Every node follows the list of boots, and keeps only eight for each name, so new ones would have pushed out the controller's real one. A log server reads the nonce once.
- **The value goes to hosts in a call of its own.** Assignments and orders name only their leader, and a host drops the value when that differs. An assignment is the same for all hosts, but a host may be told only if it was listed before the last check of the registry.
  Sending assignments again would also cost bytes that grow with the square of the hosts.
- **The first leader starts at zero,** since no container has begun and so no object is older. Nothing is lower, so a cluster without a break asks no one anything. With the first leader's own epoch, controllers would have asked the log servers for ever.
- **The registry is checked only when a node has started, the value falls, or the process has seen another incarnation.** The last is needed for progress: a controller that noticed a restart only when the log servers next restarted would turn two harmless events into a break.
- **While the value is above zero, each controller asks each log server every 5 s.** That is how a standby learns of a claim. For 80 servers it comes to 48 small calls a second in all, and no request to the registry.
- **A leader that runs through a break takes its own log over again.** The model has no such case. A snapshot may know the objects of the leader's own epoch, so that epoch no longer counts, and new objects would be held for as long as it led.
  It waits with that while two log servers are silent, since the takeover might then wait too.
- **A claim that another cluster opposes is cancelled.** Left in place, it would take effect whenever that cluster was next down.

## What the storms found

A claim at first needed a majority of all the listed log servers to answer. Seed 212 of `pipeline` lost two servers of four for good, and its claim never counted, so its objects stayed.
A claim now also counts while it names every listed boot and two of those answer. A copy cannot have a leader without starting log servers, and each of those replaces a listed boot.
Counting a majority of only those that answer was rejected, since two strays could then outvote one server of a copy.
