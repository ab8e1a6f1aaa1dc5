# Bug 2648: a drain left consumers on the host

An independent test found it. Consumers went on fetching from a drained host, and waited a minute when it was unplugged.

**Cause.** Any listener served any partition, so a consumer had no reason to ask for metadata.

**Fix.** A listener whose host leaves the routes closes each connection once that is idle, and answers fetches with `NOT_LEADER_OR_FOLLOWER`. It still gives metadata, since it may be a client's only bootstrap server. The drain does not wait for it, since it hears within milliseconds.
The first fix closed them all at once. An independent test found that a drain then doubled records of producers that are not idempotent. `a_drain_drops_no_reply` covers that.

**Test.** `a_drained_host_sends_its_consumers_on_and_still_tells_new_clients_of_the_brokers`
