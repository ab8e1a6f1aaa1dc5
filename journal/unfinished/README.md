# Unfinished work

These patches have not passed `make test`, and no test reads them. Take one up with `git apply --3way`, run `make formats`, and delete it here.

| patch | what it does | state |
| --- | --- | --- |
| `reproductions.patch` | Scripts that test keepers on real processes, their tester's verdicts, and ports of older reproductions | Apply it outside the tree. Nobody has checked the ports of `copies/1` and `suspected/38` |
