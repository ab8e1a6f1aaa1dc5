# Bug 1241: the removal of a dead log server waits for another dead one

An independent test of the ledger found it, on real processes.

## How it showed

With zones of one, one and two log servers, the last zone was lost. `node remove log-server` of one of its servers waited for logs "to be copied or truncated", and a quiet log never is.

## Cause

The census wanted a copy on each remaining machine, including that of the other dead server.

## Fix

If the server that leaves does not answer, its going takes no copy away. The census then wants copies only on the machines that answer, and never fewer than a quorum.
The drain of a server that answers still waits for the others to return, since stopping it would cost a copy.

## Test

`only_the_drain_of_a_server_that_answers_waits_for_copies_on_one_that_does_not`, and the mutant `live-drain-excuses-dead-servers`.

## Cost

Each look at a drain sends one more request to every log server, from the leader alone.
