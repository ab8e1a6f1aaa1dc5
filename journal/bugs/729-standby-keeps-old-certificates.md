# 729: A standby never took up renewed certificates

**Fixed.** Independent tests of rights and of the store's surroundings found it.

## How it showed

After a change of authority, or once its old certificate had expired, a standby saved nothing from the hosts' next restart on. It neither exited nor had a metric of its certificate.

## Cause

Only nodes followed their files. Commands loaded them once, in several places.

## Fix

Every command loads `--certs` in one place, which keeps them renewed. A standby reports the same two metrics of certificates as a node.

## Tests

`a_standby_goes_on_through_a_change_of_authority_and_a_restart_of_its_host`

## Cost

One thread in each command that has `--certs`.
