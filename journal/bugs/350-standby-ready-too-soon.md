# 350: A standby said that it was ready before its first backup

**Fixed.** It broke O14 of [the promises](../../docs/reference/promises.md), and lost nothing.

The test of the backup runbook failed once on a busy machine. It killed the standby as soon as `/readyz` gave 200, and the promotion then found no complete backup.

The routes that the standby shares with the registry and the file store marked the node as ready when they were built. The standby replaced that report with its own only after it had opened its location, which syncs every folder up to the root.
Other threads answered `ready` meanwhile. On a quiet disk that is over before a probe can arrive, which is why the test had passed. With each sync delayed by 0.6 s (`strace -e inject=fsync:delay_enter=600000`) it showed at once.
The embedded registry likewise said `ready` while it still loaded its keys.

The routes now mark nothing, so every role is unready until it reports otherwise. Hosts, controllers and log servers already worked that way.
`no_node_is_ready_until_its_role_says_so` is the test.
