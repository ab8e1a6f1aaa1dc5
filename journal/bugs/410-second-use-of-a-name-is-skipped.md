# Bug 410: after a restore, a name's second lost use was skipped

## How it showed

An independent test of upgrades and restores used a name twice after the backup. Each replay gave its generation, was told that it was forgotten, and opened the name afresh. The second joined the first, and was skipped.

## Cause

The first fix of bug 407 took a higher generation for lost, and a lower one for over. But numbers of different histories have no order. That also caused [bug 411](411-restored-cluster-forgets-a-lost-generation.md), and made the answer for another restored cluster's generation a matter of chance.

## Fix

That comparison is gone. A container knows the *gaps* that restores have left in its ids, and so which generations are its own (`model/writer_generation.rs`). Any other is lost.

A lost generation was at first given an *heir*, which stood for it. That had holes, and [it is now refused](../lost-generations.md).

A backup says how many generations each container had issued, so none that was forgotten before it is called lost. One of 0.2.0 does not. Gaps pass through later backups.

Giving a lost generation its own number again was rejected, since backups and late calls rely on generations that rise. So was keeping it beside the current one, since opening the name would not find it.

## Tests

`sim/tests/restores/generations.rs`, and `a_generation_is_lost_whether_its_history_counted_higher_or_lower_than_this_one`.

## Cost

The protocol, snapshots, backups and the registry have new fields. A refused resumption takes one more call. 0.2.0's program cannot back up a cluster that this release has restored.
