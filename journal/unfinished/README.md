# Unfinished work

These patches have not passed `make test`, and no test reads them. Take one up with `git apply --3way`, run `make formats`, and delete it here. Each of the first two begins with its commits' messages.

| patch | what it does | state |
| --- | --- | --- |
| `keepers.patch` | A majority of a few log servers keeps each log's record, so that no copy of the registry can make a log go back (bugs 1740, 1741, 1600, 1051 and 1260) | Two storms fail, and it has had no test of the command, Python or the audit. An independent test found a loss, bug 1830, which it now fixes, and a stall, bug 1831, which it does not. Bug 1601 remains. Its `journal/keepers.md` says what is left |
| `etcd-members.patch` | A node keeps to its own etcd, and the verdicts on zones and drains are true (bugs 1720 to 1724) | Nobody has tried to break it. It and the first patch edit the same parts of the status, and `etcd-members-on-keepers.patch` is the same change merged with an earlier version of that patch |
| `signal-timeout.patch`, `metrics-lag.patch` | The signal forms of bug 1800, and bug 1802 | Never compiled |
| `reproductions.patch` | Scripts that test keepers on real processes, their tester's verdicts, and ports of older reproductions | Apply it outside the tree. Nobody has checked the ports of `copies/1` and `suspected/38` |
