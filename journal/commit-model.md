# A model of commit, scale, carry and cut

The starting design had a scale of two records, sealed shadows along with their segments, and made commits wait for
scales. The architecture has one record, shadows that stay open, and commits that merge into epochs which are not yet
published. That is less waiting, and nothing had checked it. The models are `specs/src/commit/` and `specs/src/group.rs`.

## What they found

The protocol holds at these bounds, with two rules that the calls had left unsaid. Both were suspected while the models
were being written, and then confirmed by a counterexample.

1. **A transaction's advances must be checked in turn** (`AdvancesInTurn`, 8 steps). A member joins a shared transaction,
   hands in "0 to 1", rewinds, joins again and hands in "0 to 1". Each starts at the committed position, and the output
   is doubled. Each advance must start where the one before it left the position.
2. **A carried piece must account for exactly the receipt's length** (`CarryMatchesReceipt`, 13 steps). Shadows are never
   sealed, so an append can land after verifying. A merge of the shadow itself takes only the stated length. But
   background carrying copies the stray event, and the piece's length then includes it. So the commit must compare the
   piece's mark with the receipt, and refuse if it is further on.

Publishing carries more of the design than it seems to. Each of these breaks a promise without any failure:

| taken out | what happens | steps |
| --- | --- | --- |
| "committed" waits for its epoch to be published | the client's next write goes to the unsealed predecessor, ahead of its transaction | 18 |
| publishing waits for seals | one client writes to the successor, and then another to the predecessor | 7 |
| publishing waits for earlier epochs | the same, two epochs apart | 14 |
| a cut waits for its epoch to be published | a write made after the answer lands before the cut | 9 |

The five traps that an earlier model had found each have a test: a later order overtaking a lost merge, a commit that
skips an earlier transaction's positions, a join after the receipts, a cut measured again after a merge, and a scale and a carrying
commit that wait for each other. The last cannot arise as designed, since no commit waits for a scale that is waiting.

## Sizes

These were counted while a scale was one step. It has since become two, a plan and the seals, and the usual searches still hold.
A failover drops what was proposed but not durable, and all that the controller had gathered for its commits.

| scales | transactions | also | states |
| --- | --- | --- | --- |
| split | 1 | 2 failovers, lagging logs | 226,182 |
| merge | 1 | 2 failovers, lagging logs | 168,513 |
| none | 1 | 2 failovers, lagging logs, a write, a cut | 60,470 |
| split, merge | 1, of three events | | 576,922 |
| merge, split | 1 | | 426,457 |
| move one, merge | 1 | a write | 442,545 |
| split | 1 | a write, a cut | 393,968 |
| none | 2 | a cut | 6,288 |
| split | 2 | | 435,152 |
| split | 1 | timeouts, sweeps, false receipts, a controller failover | 57,518 |
| positions | 3 | 2 events, 3 joins, 2 hand-overs | 2,823,489 |

With the counterexamples for 24 rules, these took 10 s on 8 cores of a busy machine. The larger searches in
`specs/src/main.rs` also hold, in about 3 minutes for each model. They include a failover during two scales (30 million
states), a failover during a split, a write and a cut (25 million), and positions with four joins (87 million).

The model verifies every receipt. [Vouchers](wide-commits.md#no-round-of-verifying) came later, and are not in it.

Positions are a model of their own, because they meet the rest only in the one record that decides. Progress is checked as
"every unfinished state has a step that is no fault and no timeout". That is enough, since every such step uses up
something finite.
