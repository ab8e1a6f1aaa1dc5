# Bug 2689: a topic named `_schemas` failed the last-resort backup

An independent test found that nothing was saved, since no plain stream may have that name. It has the fix and the test of [bug 2690](2690-last-resort-backup-has-no-topics.md). A stream that is refused is now a gap, and the others are saved.
