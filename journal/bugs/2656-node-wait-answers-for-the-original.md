# Bug 2656: `node wait` for a copy answered for the original

An independent test found it. It said that the copy was whole while two of its three hosts had never run.
[Bug 2373](2373-copys-client-writes-to-the-original.md) has the cause, the fix and the tests.
