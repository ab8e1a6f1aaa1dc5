# Bug 2668: two log servers of three return from a power cut, and serve nothing

This bug is **open**. An independent test found it. Nothing is lost, the keepers and the owners say whom they wait for, and `declare-lost` ends the wait.

The two cannot tell a power cut from a history in which one of them and the third went on, and that one was then put back to a snapshot. [Fit keepers](../fit-keepers.md) has the attempts, which the model refutes.
[Bug 1831](1831-two-of-three-servers-are-not-enough.md) is the other case in which two are not enough, and [the promises](../../docs/reference/promises.md#what-else-progress-needs) name both.
