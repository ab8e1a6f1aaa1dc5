# Ports for the programs of `make test-kafka`

| test | change | why |
| --- | --- | --- |
| `free_port` in `testing/kafka/test_connect.py`, which the tests of Connect, MirrorMaker and the migration use | It draws from 26000 to 26999, and no longer asks the kernel. No check or limit has changed. | The kernel's ports also go to outgoing connections. On a busy machine, MirrorMaker found its port taken by the time that it had started. |
