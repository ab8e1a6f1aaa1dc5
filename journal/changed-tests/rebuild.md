# Tests that changed with `anabranch rebuild`

| test | change |
| --- | --- |
| The log server's simulated rig | It calls `await_registry` before it starts a server, as the program does |
| The simulator's supervisors | Once the registry has been replaced, a log server may refuse it. Once the old one has returned, a host may find the storage newer |
| The `restore` storm | In a third of the runs that have lost no disk, the last site's registry is destroyed and rebuilt |
| The simulator's supervisor of hosts | It assumed one vanished mount in a run, and `rebuild` can have two storms. It still excuses a host only if the mount was away while that process ran |

All of these were undone when the rebuild was [taken out](../rebuild.md#taken-out-again).
