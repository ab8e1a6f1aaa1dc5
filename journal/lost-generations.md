# Writers' generations that a restore has lost

**The problem.** A name can be forgotten and used again after a backup. The restored cluster then has an earlier use, or none, and gets requests of generations that it never issued.

**The rule.** A generation means only itself. A request of any but the name's current one is refused, and changes nothing. Only opening a name begins a use.

The refusal says only what the cluster knows (`model/writer_generation.rs`):

| the generation | the name | the answer |
| --- | --- | --- |
| ended in this history | any | Forgotten: replay nothing. |
| was lost | is free | Lost: open the name, save the new generation, and replay. |
| was lost, or may have been | is in use | It names that use, which must first be finished and forgotten. |
| is not in a backup of 0.2.0 | is free | It cannot be known: go by the backup's time. |

| earlier design | how it failed |
| --- | --- |
| A higher generation is lost, and a lower one is over | Numbers of different histories have no order: bugs [410](bugs/410-second-use-of-a-name-is-skipped.md) and [411](bugs/411-restored-cluster-forgets-a-lost-generation.md). |
| A lost generation's first request gives it an *heir*, which it means from then on | A late copy or a forget looks like a first request, so it began a use. That brought back [the tombstones](writer-generations.md) that generations had done away with: bugs [1041](bugs/1041-forgotten-generation-returns.md), [1042](bugs/1042-forget-ends-a-lost-use.md) and [1044](bugs/1044-replayed-use-is-adopted-again.md). |

**Test.** `sim/tests/restores/generation_model.rs` draws orders of uses, forgets, backups, restores of any history, interrupted replays and late requests. It compares every answer, and the stream after every step, with a model.

**Cost.** A writer must open its name again to replay a lost use, as in 0.2.0, and save the new generation. Heirs, their quota and the request that made them are gone. There is one new error.

**What the rule cannot cover.** An opening that gives no generation does not say which use it means. That was [bug 407](bugs/407-restore-revives-a-forgotten-writer.md), so [a restore now locks each name](locked-after-a-restore.md).
