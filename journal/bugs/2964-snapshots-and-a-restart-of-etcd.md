# Bug 2964: a restart of etcd hides snapshots from a running host

It is open. [Bug 2963](2963-snapshots-that-no-witness-sees.md) has the account.
