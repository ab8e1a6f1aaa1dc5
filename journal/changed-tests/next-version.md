# Older tests changed when release 0.2.0's formats were frozen

An independent check gave these verdicts, from reading.

| test | change | verdict |
| --- | --- | --- |
| `cli/tests/commands/versions.rs`, and the datagrams' test of versions | The refused version is two back, and not one | as strict, since this build speaks the version before its own |
| The frozen fingerprints | They cover 0.2.0's schemas too | stricter |
| The host's tests of migrations | They pass through 0.2.0's format | as strict |
