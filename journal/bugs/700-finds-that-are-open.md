# Bugs 700 to 714: open finds in release 0.2.0

Independent tests of log disks (700 to 703), of the operator's tools (704 to 708) and of the clients (709 to 714) showed each twice or more on real processes, with a control.
Causes come from reading. None has a fix or a test yet.

| bug | how it showed | cause |
| --- | --- | --- |
| 704 | After `txn give-up`, no reader gets the 100 commits that were acknowledged while the piece waited | Cuts wait behind those commits, and only salvage can step over the marker |
| 705 | After that, a compacted stream stays unreadable though every key is written again | The marker matches every key, and has the greatest time |
| 707 | After a move, shares' positions cannot be joined if only some were saved again | Joining demands one cluster id |
| 708 | Giving up one object of a compacted stream ends its reads, its compaction and the cluster's backups | The placeholder records no loss |
| 709 | Six openings of a name each write 16,000 irregular numbers to two segments during a short stall, without a flush. All later batches are refused | A new opening's first append displaces no window in `marks/named.rs`, and eviction runs only after an append is stored |
| 711 | After 11 other openings, a replay is `uncounted`, or a 504, with no fault | The first `Fenced` answer puts all lanes in doubt |
| 713 | Python's `renew` and `abort` wait behind a pending commit | The object's lock is held through the commit |
| 714 | One stall stops 7 to 9 of 60 named writers for good | `require_room_to_grow` gives a final refusal for a shortage that passes |
