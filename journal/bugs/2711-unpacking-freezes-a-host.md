# Bug 2711: small batches that unpack to 16 MB freeze a host

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2711-a-read-by-key-freezes-every-host.py) is expected to fail.

**How it shows.** A topic with hundreds of tiny batches that each unpack to 16 MB freezes a host for about 20 s at each read by key over HTTP. Revoke the writer's token, and delete the topic.

**Cause,** by reading. Batches are unpacked on the host's own threads, without yielding.

**A fix to try.** Unpack on a few threads of their own, and charge the time to the client.
