# Bug 2703: consumers on a slow link stop the others

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2703-a-slow-link-stops-other-consumers.py) is expected to fail.

So can consumers on a slow link, for 25 s at a time. It has the cause of [bug 2702](2702-slow-consumers-stall-the-others.md).
