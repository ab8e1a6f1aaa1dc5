# Bug 541: drained or removed servers get the only copies

An independent test of the ledger's copies found it, on real processes, in two ways.

## How it showed

Two of five servers were "drained, and can be stopped". The other three were cut off for four seconds, and 20 events were acknowledged on the drained two alone.
In the second case the host had lost etcd too. Its roll to the drained servers waited, `node remove` did not see it, and once it landed the sound servers dropped their copies.

## Cause

Drained servers were used to make up a quorum. And a drain looks only at the ledgers in the registry, while an owner counted a new ledger's members before the registry had it.

## Fix

A draining server is no candidate. That is not enough, since an owner without the registry does not hear of a drain. So a new member counts only once it is *admitted*: the log's record names it, and a later read finds it not draining.
A drain sets its flag and then reads the logs' records, so one of the two always sees the other. A roll begins only after the registry has answered a read, or else a roll that could not end would stop a log whose old members are sound.

Logs can now lack a quorum for want of a drained server, and the controller with them. So `node undrain log-server --direct` needs only the registry, and a takeover that waits names it.

## What failed on the way

Two designs were rejected unbuilt. Making the roll's write conditional on the members' records needs a new call of the embedded registry. Naming the candidates in an earlier write doubles the registry's writes when many logs roll.

## Tests

`cargo test -p anabranch-sim --test sim log_upkeep::placement::`, and the mutants `drained-servers-count` and `members-count-before-admission`.

## Cost

One read of the registry for each new member of a ledger. A takeover's first acknowledgement waits for it. A roll that keeps less than a quorum of its members acknowledges nothing until the registry has answered its write.
With three servers of which one is drained, the failure of another stops writes until it returns or an operator undrains the first.
