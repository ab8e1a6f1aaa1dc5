# A change of a file's time is always an overwrite

`later_writes_do_not_hide_those_that_an_old_copy_lacks` required that a file whose time had changed between a server's writes be sampled. Since [bug 1455](../bugs/1455-interrupted-overwrite.md) it requires that the file be refused.
The samples that it requires after the server's own writes are the same.

An independent review, by reading, found it **stricter**.

The audit's flipped bits now leave a file's time as it was, as a failing disk does. Otherwise a running server would stop at once, and would never have to read the damage.
