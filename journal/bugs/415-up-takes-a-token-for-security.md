# Bug 415: `up` took any token as proof that a folder is secure

**How it showed.** In an independent test of upgrades and restores, it demanded `--secure` for a folder that 0.2.0 had run securely only once. Following that advice stored a replay of 100 events twice.

**Cause.** Earlier releases did not record their security, and tokens outlast it.

**Fix.** The refusal asks how the folder was last started. `--change-security` then keeps all names, since the upgrade is not finalised.

**A fix that failed.** Judging by the nodes' logs and the certificate's time opened a secure folder. [Bug 1040](1040-up-opens-a-secure-folder.md) has the test and the cost.
