# Bug 2401: a host that started before the upgrade refused HTTP requests for good

Fixed. It stopped clients, and lost nothing.

A new host that finds an old cluster exits, and its unit starts it again each second. In between it serves HTTP, and it answered with the registry's error: 400, `refused`.
That tells a client to mend its request. Both HTTP clients of an [upgrade of the real 0.3.0](../upgrading-the-real-release.md) gave up, though the operator then went back to the old program. Native clients went on.

The fault is the host's, so it now answers 503, `not_applied`, with the same words. That also covers a host that is too old for a later cluster.
The test is `a_host_that_starts_before_the_upgrade_tells_http_clients_to_try_again`.
