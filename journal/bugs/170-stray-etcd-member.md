# Bug 170: nodes moved in silence to another etcd cluster

This is fixed.

## How it showed

An independent check rebuilt one of three members from a snapshot, alone, as an operator might by mistake. It then restarted a sound member.
Nodes wrote to the stray, and in five runs of five every log server then refused the real etcd as stale. With an empty stray, all log servers exited and `status` showed an empty cluster.

## Cause

A request went to one address after another, and the first answer counted. Nothing asked who had given it.

## Fix

Each connection begins with etcd's list of members, and is never dialled again behind the client's back. So no request, and above all no write, reaches a member that has not been identified.
The registry is the etcd cluster that **most of the addresses in `--registry`** belong to ([identity](../../crates/registry/src/etcd/identity.rs)). An address belongs to a cluster that advertises it, or as whose member it has answered.
A process that has used one cluster id never accepts another.

| option | why not |
| --- | --- |
| Keep to the first cluster id that answers | A node that starts may hear the stray first |
| Store etcd's cluster id in the cluster's record | An empty stray has no record. A planned move by snapshot changes the id, and would need a new command |
| Store it on the log servers' disks | Hosts and controllers have no disk |
| Wait until most addresses answer with one cluster id | `--force-new-cluster` keeps the id, and a node that reaches only one member could not start |
| Accept any cluster that is large enough, if no other answers | One mistyped address would lead to another team's etcd whenever the right one starts later |

## Cost, and what is left

A node that names members by other names than they advertise must hear from most of them once as it starts. A list in which half the addresses have left the cluster no longer starts a node, and the error says so.

If most of the addresses are answered by one stray cluster, a node that starts takes that for the registry. It is then a stale or an empty registry, which the log servers refuse.

## Tests

`cargo test -p anabranch-cli --test cli registry::strays::` has an empty stray and a forced one, each met by a running process and a starting one while only the stray answers.
