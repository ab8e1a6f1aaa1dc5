# Bug 2723: a repair was refused on a full log

It is open. An independent test found it, on real processes. It has no test yet.

**How it shows.** With storage away and the logs full, writers refilled a wiped log server before its repair, which was then refused until storage returned. It was seen once.

**Cause,** by reading. It has not been traced.

**A fix to try.** Let a repair use the reserve.
