# Bug 410: after a restore, a name's second lost use was skipped

## How it showed

An independent test of upgrades and restores used a name twice after the backup. Each replay gave its generation, was told that it was forgotten, and opened the name afresh. The second joined the first, and was skipped.

## Cause

The first fix of bug 407 took a higher generation for lost, and a lower one for over. But numbers of different histories have no order. That also caused [bug 411](411-restored-cluster-forgets-a-lost-generation.md), and made the answer for another restored cluster's generation a matter of chance.

## Fix

That comparison is gone. A container knows the *gaps* that restores have left in its ids, and so which generations are its own (`model/writer_generation.rs`). Any other is lost.

A lost generation gets an *heir*, once: a new generation, which it means from then on (`host/state/marks/named/heirs.rs`). Resuming and forgetting both go by that. So a replay needs no new generation and can be repeated, and "forgotten" again means that nothing is to be replayed. While the name has another use, a lost generation is refused. Gaps and heirs pass through later backups.

A backup says how many generations each container had issued, so none that was forgotten before it returns. One of 0.2.0 does not. There a lost generation is refused while the name is in use, and is otherwise called forgotten, as that release does.

Giving a lost generation its own number again was rejected, since backups and late calls rely on generations that rise. So was keeping it beside the current one, since opening the name would not find it.

## Tests

`sim/tests/restores/generations.rs`, and `a_generation_is_lost_whether_its_history_counted_higher_or_lower_than_this_one`.

## Cost

The protocol, snapshots, backups and the registry have new fields. An heir takes about 50 bytes until its stream is deleted, and a client may have 64 for each name that it may have. A refused resumption takes one more call. 0.2.0's program cannot back up a cluster that this release has restored.
