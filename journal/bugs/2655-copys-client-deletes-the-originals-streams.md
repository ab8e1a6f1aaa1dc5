# Bug 2655: a copy's clients deleted the original's streams

An independent test found it. Clients that were waiting for a copy stayed with the original, and deleted 6 to 24 of its 24 streams.
[Bug 2373](2373-copys-client-writes-to-the-original.md) has the cause, the fix and the tests.
