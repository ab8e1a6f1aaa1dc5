# Bug 2962: a log server whose start the registry had lost made no objection

This bug is **fixed**. An independent test found it in the fix of [bug 2661](2661-newest-registry-is-refused.md), which it brought back. A server objected only if the registry had its boot. It now goes by its address and folder. It has no test of its own yet.
