# Bug 411: a restored cluster forgets a generation that it never issued

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** Forgetting a lost generation ended the current one, whose replay was then stored twice.

**Cause,** from reading. `client/src/append/registration.rs` refuses only generations from the next one on, and a restore raises that.
