# Bug 2647: a cut-off host kept its consumers waiting

An independent test found it. A host lost the other nodes but not Kafka's clients. Its consumers made no progress for as long as that lasted.

**Cause.** The listener kept its last view, and gave answers that make no client look elsewhere.

**Fix.** A listener whose host finds most others silent, and that reaches no container within 2 s, closes its connections and takes none. See [kafka-late-requests](../kafka-late-requests.md).

**Test.** `a_host_that_is_cut_off_turns_its_clients_away_until_it_is_back`, and `a_listener_keeps_its_clients_through_short_stalls_and_the_loss_of_the_controllers_and_the_other_hosts` for the other side
