# Bug 2612: a late change of settings expired a topic's records

An independent test found it. It is [bug 2609](2609-late-deletion-takes-the-new-topic.md), with the same cause, fix and tests.
