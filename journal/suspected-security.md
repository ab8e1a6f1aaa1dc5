# Suspected security holes, and what became of each

An independent review listed what it had only read of, what the documents admitted, and what it had not reached. This takes each in turn.
"By reading" means that no test shows it.

## Real, and fixed

| suspicion | bug, whose file names the tests |
| --- | --- |
| A flood of TLS handshakes gets a node found sick | [57](bugs/57-unknown-tokens-cost-much.md) |
| One handshake does, with made-up certificates. No review had suspected that | [131](bugs/131-one-handshake-freezes-a-node.md) |
| A detour's voucher can be had for false keys | [83](bugs/83-voucher-for-other-keys.md) |
| The recovery from a stolen folder leaves the thief's tokens valid | [58](bugs/58-revocation-needs-the-registry.md) |
| A host that is cut off from the registry honours revoked tokens, and one that is cut off from the controller keeps its master keys | [58](bugs/58-revocation-needs-the-registry.md) |
| Any local account can read the master keys | [48](bugs/48-files-open-to-all.md) |
| A stage is put in a squatter's group | [49](bugs/49-squatted-group.md) |
| One client fills a relay's lane | [59](bugs/59-one-client-fills-a-relay.md) |
| One reader uses up a stream's cuts under way, or holds up its retention | [90](bugs/90-one-client-uses-up-anothers-room.md) |
| A stream's second administrator uses up a group owner's quotas | [90](bugs/90-one-client-uses-up-anothers-room.md) |
| Very many idle TLS connections take more than a host's memory | [92](bugs/92-idle-tls-connections.md) |

## Cannot happen

- **A late copy of `rotate-key` aborts transactions again.** It has a request id, like every administrative call. `rotated_key_voids_undecided_receipts_once_and_outlives_the_leader` repeats one under a new leader. No fuzzer sends it.
- **A forked Python process uses a nonce again.** What the child inherits raises `ForkedError`, and a new client gets a new ticket, and so a new key. See `test_a_forked_child_must_connect_again_and_leaves_its_parent_unharmed`.
- **A token gets into etcd.** It takes only certificates. See `nodes_speak_mutual_tls_to_etcd_and_a_token_gets_nothing_from_it`.
- **The Python package gets round a check.** Hosts and the controller make every check, and no client does. See `test_a_token_has_only_its_rights`.
- **A token reaches S3.** By reading: only hosts do, with credentials from their own environment, and no call names an object. A secure cluster has not been run on S3.
- **A flood of cuts makes retention drop events early.** By reading: the head moves only to a cut that is old enough, or far enough behind. Thinning the cuts can only make it move later.
- **A detour gets round bug 83's rule by bypassing the log.** By reading: only a shadow's first part is ever held for an object.
- **Forged datagrams lose or repeat a write.** One that does not decrypt changes nothing. A write that they crowd out is sent again by a connection, and its writer's mark stops a repeat.

## Limits that stay

- **A host that reaches no host, no controller and no registry** cannot hear of a revocation. No message can get there, and a timeout would stop appends whenever the registry is down. `token revoke` fails, and names it.
- **A copy of a running process's memory** uses nonces again. Nothing in the copy differs from the original, so it cannot tell.
- **Whoever can read a disk as the node's account, or as root, has the events and the keys.** No promise says otherwise.
- **A group's name can be taken first.** The loser is refused, with the owner's name. An administrator ends it with `token revoke` and `client free --groups`.
- **No quota limits events or a host's CPU time.** A throttled log is shared evenly, so a heavy client delays others, and loses them nothing.

## Not settled

- **A flood of `OpenStream` on a machine that is short of CPU.** With a load average of 220 on 32 cores, the audit's `hostile-client` scenario had the leader replaced four times during that flood, at seed 329224. No event was lost or repeated.
  The flood is part of the cause. That is [bug 100](bugs/100-busy-node-found-sick.md).
- **A million shadows in one container.** A client's quota allows that many, if the host has 2 GB and the log servers 4 GB. Each snapshot then encodes some 50 MB, and each sweep goes through them all, on the thread that serves.
  The pause has not been measured, and may get the host replaced. A lower quota of `shadows` bounds it.
- **TLS connections that stall.** That is [bug 105](bugs/105-stalled-tls-connections.md). What they keep is now counted.
- **Dependencies** were [checked against a database of advisories](advisories.md) only later.
