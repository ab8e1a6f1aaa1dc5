# Bug 1245: no alert covers a damaged object or a read-only cluster

An independent test with Prometheus found it, on real processes.

## How it showed

Readers were refused a damaged object, or all writers a read-only cluster. After 80 s no rule of `deploy/alerts.yml` was even pending.

## Cause

Nothing tied the causes of problems to the rules. No rule named `read_only`, `cannot_read`, `cannot_delete` or `zone_needed`.

## Fix

The first two page, and the others raise tickets. Operators must load the new rules.

## Test

`every_cause_of_a_problem_has_an_alert`, which also covers any cause that is added later.

## Cost

By reading, Prometheus evaluates four more rules, over a metric that it had already. An object that cannot be read for 30 s now pages someone.
