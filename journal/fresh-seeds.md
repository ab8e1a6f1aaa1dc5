# Fresh seeds

Seeds that no one had run before, of the simulator's storms and of those in which faults last.

The first runs found bugs [145](bugs/145-stuck-between-two-hosts.md), [146](bugs/146-only-a-sick-host-has-storage.md) and [148](bugs/148-two-members-without-a-witness.md), and a further case of [67](bugs/67-slow-failovers.md).
