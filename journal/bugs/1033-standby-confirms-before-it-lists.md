# Bug 1033: a standby confirmed backups between the loss of a file and its next listing

**How it showed.** It was left by the fix of [bug 502](502-standby-builds-on-a-lost-attachment.md). At least one backup after each loss could not be restored.

**Cause.** The listing came after a backup was confirmed.

**Fix.** It now comes before the backup, which waits up to a second for it. Once a needed file is known to be lost, the lag counts from 1970 until a whole backup exists, so the alert fires.

Listings still get a tenth of the time. Where one takes over a tenth of the interval, some backups go without. No fix can avoid that and keep the interval: a backup that names a million files cannot look at them all each second. [Bug 1392](1392-standby-and-slow-listings.md) narrows this.

**Test.** `a_standby_that_can_list_its_location_quickly_confirms_no_backup_that_needs_a_lost_file`.

**Cost.** A backup begins one listing later.
