# Bug 126: standbys saw the leader only through the first seven hosts

## How it showed

In the simulator, with ten hosts. The first seven by name were down, as when a rack is lost, and the other three served.

- The leader was then cut off from those three. It was never replaced, and there was no progress in ten minutes, though both standbys reached everything.
- Nor was a leader that had lost the registry, whose log fills the log servers in time.
- If it was cut off only from the standbys, the leader changed 13 times in two minutes.

With all ten up, there was no progress either if only the eighth reached the log servers and the leader did not reach that one. Progress needs only one host and one controller.

## Cause

All standbys take the same seven witnesses, so that two cannot each find a majority. They also asked only those where any one host's word is enough.

## Fix

Majorities are still of the seven. Any other question goes to the remaining hosts too, draining ones included, if the witnesses have not settled it after a head start ([witnesses](../../crates/controller/src/election/witnesses.rs)).
While the leader says that it lacks hosts, or an owner for some container, a standby has the remaining hosts probe it. One that reaches the standby and not the leader is then a reason to claim, as a witness would be.
A leader that is silent toward all seven may still serve through the others, so it is spared as one is that answers a few witnesses.

## Tests

The four in `cargo test --workspace --test sim large_clusters`. Each failed at both of its seeds. The sparing of a silent leader has no test of its own.

## Cost

A standby that has had no answer for 25 ms, from the leader or through a witness, calls every host. While a leader lacks an owner, every host probes it. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read it together with the heartbeat and the handover of bug 67, reran its tests, and found no fault. It ran no new case.
