# Bug 1741: starts on a stale registry made log servers refuse the newest

This bug is **fixed**. It lost no events, but left an offline backup as the only way on.

A server that had been down through the lost time cannot tell that a registry is stale. Each start makes a mark there, and the server stored the sum of all marks. After enough starts that was more than the newest registry had.

A server now stores a sum only with a later mark of its own, or once a busy server has published it. Neither happens without an owner, and no owner runs without [the keepers](../keepers.md).

The test is `servers_that_have_started_again_and_again_on_a_stale_registry_accept_the_newest`. A disk remembers only 32 boots, so after more starts than that it is taken for another.
