# Bug 2611: a DeleteTopics that waited in a frozen host took the new topic

An independent test found it. It is [bug 2609](2609-late-deletion-takes-the-new-topic.md), with the same cause, fix and tests.
