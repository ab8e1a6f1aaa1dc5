# Bug 2652: a keeper that started on a copy's disk took the original's logs back

An independent test found it: a read succeeded without 40 of 80 acknowledged events. It is **fixed**, with the cause, fix and tests of [bug 2651](2651-keeper-brings-a-copys-records-home.md).
