# Bug 2280: slow disks hold writers to the narrowest window

**Fixed.** It lost nothing. `zone-at-peak` showed it, on a disk with spells of 100 ms syncs in which writes took 2 s.

A late log made its container count as behind, which held writers to the window for transactions. The same lateness shrank that window to 256 KB, which is 2.5 MB/s at such a round trip.

The window now binds writers only while their host is short of processor time. See [the decision](../overload-measured.md). `a_late_log_does_not_make_its_host_busy` tests the signal. The gain has not been measured.
