# Bug 415: `up` took any token as proof that a folder is secure

**How it showed.** In an independent test of upgrades and restores, it demanded `--secure` for a folder that 0.2.0 had run securely only once. Following that advice stored a replay of 100 events twice.

**Cause.** Earlier releases did not record their security, and tokens outlast it.

**Fix.** Each secure start issues the nodes' certificate anew. If their logs show two starts since then, the last was not secure (`cli/commands/up_security.rs`). The registry has no such evidence.

If the logs or the file's time are gone, a folder with tokens still counts as secure, so that a forgotten flag does not open it. The message now asks how it was last started. `--change-security` then keeps all names, since the upgrade is not finalised.

**Test.** `a_folder_is_not_secure_if_its_nodes_have_started_again_without_a_new_certificate`.

**Cost.** `up` reads three logs at the start of a folder that has certificates.
