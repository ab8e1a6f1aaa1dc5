# Bug 2952: each abort doubled librdkafka's pause

An independent test found it in an unreleased fix. [That fix's account](2614-aborted-batch-replaces-a-committed-one.md) has its cause and its cure.
