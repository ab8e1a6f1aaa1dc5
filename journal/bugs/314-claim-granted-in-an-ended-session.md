# 314: A claim of the storage can be granted, and have no effect

**Open, and it has no test yet.** It loses nothing, but objects stay held. Seed 71011458 of the `restore` storm found it.

The registry restarted at 84.7 s, the claim was made about a second later, and the leader granted it at 96.1 s. The host still held every old object at 240 s.

## The likely cause

This comes from reading the code, and has not been tested.

`claims::carry_out` notes the leader's session before the host's challenge, which takes 10 s. If the leader only then notices the registry's restart, it lowers the value for a session that has ended, and that is rightly ignored.
But it takes the claim to be done, and waits for another. It should try again if the session has changed.
