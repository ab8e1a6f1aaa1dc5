# Bug 39: a worker that waited for a throttled store lost one transaction after another

## How it showed

With small logs and slow storage, room came back in steps that were further apart than a transaction's timeout. A worker with a backlog lost six transactions in a row.

## Cause

A transaction was renewed only at the start of a write, and not while the worker waited in a flush or for room.

## Fix

A worker renews its transaction for as long as it waits in a write or a flush, a commit's flush included (`worker/renewal.rs`). It does not while a commit waits for other participants, so one that has hung still times the transaction out.

A worker also flushes whenever its transaction has grown to twice what the store was last seen to take, from 4 MiB on (`worker/growth.rs`). So it hears of throttling before it has read too much.

## Tests

`cargo test --workspace --test client throttled_store` and `cargo test --workspace --test client slow_storage_backlog`.

## Cost

Two calls to the controller for each half of the timeout that a worker waits. A worker whose transactions are over 4 MiB flushes a few times more in its first one, and when its load doubles. What that costs in speed was not measured.

## What failed on the way

Renewing alone failed `a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again`. Its first transaction had grown too large, and was no longer cut short by a timeout, so nothing was committed for 56 s. The flush on growth is for that.

`a_worker_whose_backlog_cannot_be_stored_within_one_transactions_time_takes_it_in_several` required that a transaction time out. It now has an operator abort each one at the same age, and a new test beside it requires that none is lost otherwise.

## Attempt to break it

An independent review read the renewals and the flush on growth, ran their tests, and found nothing. It checked the changed test in `little_room.rs`: the workload, seed and limits are the same,
and it still requires both that some transaction is lost and that the whole backlog is committed. Its new neighbour requires that none is lost otherwise.

A later review ran the throttled backlog with a timeout of 25 s in place of 60, and no transaction was lost. With 5 s, which is less than the interval between commits, seven timed out, and the backlog was still committed.
