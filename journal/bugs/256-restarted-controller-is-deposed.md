# Bug 256: a controller that takes over just after its restart is deposed

## How it showed

In a rolling upgrade under load, the controllers were restarted about half a second apart. In three rolls of four, one that had just restarted began to take over, and another logged that it "is sick: it fell silent toward most of the nodes that watch it".
The other then took the lead from it, and once it took the lead back. Writes that needed the leader waited up to 447 ms. Nothing was lost.

## Cause

It has not been traced. Each accused controller had been the leader when it was stopped, about a second before. So the hosts' complaints of its silence were probably about its earlier process.

## Fix

There is none yet, and no test. Complaints should name the boot that they are about. The runbook's upgrade restarts the leader last, and so should not meet it.
