# Bug 1331: a use that was being opened during a backup was called forgotten

**How it showed.** An independent test of restores took a backup while a till was opening its name, just after another had opened its own. The restored cluster called the first till's generation forgotten, so its events were not replayed. Among twelve busy tills, 7 restores in 65 lost a use.

**Cause.** The client chose the generation, from the revision that it had read one call earlier. Meanwhile the backup was told that every generation below a higher revision had been issued.

**Fix.** The primary container chooses the generation as it registers it. Refusing a stale choice was rejected, since busy names would starve each other.

A name that is opened by a client of 0.2.0, or through one of its hosts, still got the client's choice, since that request looks just like a registration with a further container. [Release 0.4.0](../upgrade-with-a-stop.md) refuses those clients and hosts.

**Test.** `a_use_that_was_being_opened_during_the_backup_is_not_called_forgotten`. The model of one till had missed it.

**Cost.** One byte in a request.
