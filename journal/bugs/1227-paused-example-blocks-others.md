# Bug 1227: a paused worker of the PostgreSQL example blocked all others

## How it showed

An independent test of deployments paused a worker in its first transaction. Another had applied nothing after 60 s.

## Cause

The example set its idle timeout only after that transaction, which holds a lock.

## Fix

It sets the timeout first.

## Tests

`test_even_a_workers_first_transaction_times_out_if_the_worker_is_paused`.

## Cost

None.
