# An audit that cannot see inside

**Problem.** The simulator and the fault tests were written with the servers in view, so they may share the servers'
assumptions. [crates/audit](../crates/audit) was written from the public documents alone.

**What is true?** One way is to model the store, and search for an order that explains the record. But the store tells
each event's segment and offset, so a final read from the head *is* the order. Each promise is then one pass over the
record, and a violation names its event. The final read is not trusted: it is held to every acknowledgement, and to what
every earlier reader saw.

**Killing a client.** Dropping a writer does not stop it, so that would test nothing. Each life of an actor has its own
runtime instead, and dropping that ends tasks and sockets as a kill would. A call is recorded when it is dropped, as
unknown if it had no answer. Some actors are never killed and have no deadlines, since a fresh client would hide a hung one.

**Cleaning up.** Named namespaces outlive a run that is killed. So a run first enters network and mount namespaces with no
name, and makes its nodes' namespaces and disks inside those.

**Staying inside the fault model.** It allows losing another disk once repair is done, but nothing public says when that is.
So one run takes data only from one fixed minority, and repair itself goes unchecked here.

**Results.** `run --seed 100 --faults 60 --clusters 4` ran 240 faults, twelve of each kind, over 2.4 million stored events,
with no violation. The log was throttled at 265 of 1,630 looks. As a control, a whole cluster was put back to an older
copy of all its data: `check --hosts` then found 28,152 acknowledged events missing.

**A false alarm.** The first attempt at that run stopped on seed 101: a frozen file store never came back. The run had been
left in the background, and the store died in the second in which its shell ended. A frozen process left like that, with no
audit involved, died of SIGHUP. Nodes now have process groups of their own, and the wait that hid the death now reports it.

**A finding.** Five more clusters (seeds 200 to 204, 300 faults) broke `OneOutcome` once, on seed 200. A commit was answered
"committed", everything was killed within the second, and a quarter of a second after a new controller led, the outcome was
not yet decided. Nine seconds later it was "committed" again. No event was harmed. The guarantees say that asking again gives the same answer.
