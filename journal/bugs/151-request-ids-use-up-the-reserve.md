# Bug 151: request ids that pile up on a full log use up the reserve

This is fixed. It stalled writes. It was a way to [bug 23](23-reserve.md) that its fix left.

## How it showed

An independent review of [bug 150](150-no-deletion-without-security.md) asked the leader for request ids while long-term storage was out and the log was full, without waiting for the answers. Hosts restarted meanwhile.
When storage returned, no write was acknowledged in ten minutes. It happens without that bug's fix too, and with security, where the caller had a node's certificate.

The budget was 2 MB. It took 28,000 ids with 400 restarts, 120,000 with ten, or 300,000 with one, and not every seed failed. Without a restart, 300,000 did no harm.
Restarting every node ended the stall in six runs of eight. Larger budgets and clients with tokens were not run.

## Cause

A full log turns away the calls that add to the controller's state, but not `NewRequestId`. Each adds a record to the open batch, and the next placement carries all of them into the reserve.
The records also count towards the expected size of the next snapshot, which may keep servers from asking for one. That part is from reading.

## A repair that failed

It was found after the code had been frozen for the last check. One repair was tried, and not merged: a full log took only eight ids into each batch, apart from an administrator's.
The test below and seven other cases then passed, but 50 ids a second with 1,200 restarts still stopped writes, even after every node was restarted. Five a second did not, with or without the fix of bug 150. Why it still failed was not traced.

## Fix

Request ids are [no longer logged](../reads-without-entries.md), and no other call's record is applied before it has room. So nothing that a client sends can pile up in the open batch.

## Tests

`a_full_cluster_recovers_though_very_many_request_ids_were_asked_for_before_hosts_restarted` and those of `log_space`, in `control`.
