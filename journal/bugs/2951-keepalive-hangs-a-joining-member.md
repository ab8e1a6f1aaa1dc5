# Bug 2951: keepalive hung a member that was waiting to join

An independent test found it in an unreleased fix. [That fix's account](../kafka-late-requests.md#what-it-costs) has its cause and its cure. Only real processes show it, so it has no test in `make test`.
