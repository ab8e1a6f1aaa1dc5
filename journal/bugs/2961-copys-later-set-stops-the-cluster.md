# Bug 2961: the disk of a copy in which no host had run replaced the keepers

An independent test found it in the fix of [bug 2651](2651-keeper-brings-a-copys-records-home.md). The files had the same owners as the registry, so they were used, and their later set then needed every server to answer.
Such files are now refused unless the published set names the disk. The test is a row of `a_keepers_files_are_used_ignored_or_refused_as_the_table_says`.

It is **left** if the server starts on that disk before the keepers have dropped it. No event is lost then, but a set that names a server which this cluster never had would stop takeovers. See [One history](../one-history.md).
