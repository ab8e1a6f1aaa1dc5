# Bug 2619: one topic's setting stopped a whole mirror

Found by an independent test. Its creation was refused for one of those names, or for an empty `cleanup.policy`. An empty policy now keeps everything. The rest is as for [bug 2618](2618-mirror-could-change-no-setting.md).
