# Tests changed for Kafka's groups, security and compacted topics

| test | change | why |
| --- | --- | --- |
| `a_secure_cluster_has_no_listener` | It is now `..._that_cannot_check_tokens`, with the same check of a listener that is given no tokens. | A secure cluster has a listener. `kafka::security` has its tests. |
| `a_host_with_certificates_opens_no_way_in_without_a_token` | Replaced by `a_host_with_certificates_serves_kcat_only_under_tls_and_with_a_token_that_has_the_right`. | It expected the host not to start. The new one tries plain text, TLS alone, a bad token and a token without the right. |
| `up_says_where_kafkas_clients_connect...` | It no longer expects `--kafka` with `--secure` to be refused. | The same. |
| `what_would_misread_a_topic_is_refused`, `topics_are_created_configured_and_deleted_in_every_version` | They no longer expect compaction to be refused. | It is served, and `kafka::compaction` has its tests. |
| `a_client_that_is_too_new...` | Its unserved call is ShareFetch. | JoinGroup is served. |
| the simulator's `produce` | It gives -1 for `DUPLICATE_SEQUENCE_NUMBER`, where it panicked. | That is the answer to a retry of a batch that has been compacted away. Its other callers check the offsets, which -1 fails. |
| `test_debezium_...`, `test_mirrormaker_...` | Their producers are idempotent. | As first written they expected no repeats from Connect's producers, which turn idempotence off. |
| `names_and_addresses_follow_their_rules` | A name of 201 characters parses, and fails `require_plain`. One of 250 is refused. | A topic can have 249. Creating any other stream still needs the old rule. |
| five mutants of compaction | They edit `compactor/sieve.rs`. | The same rules moved there. |

## Verdicts

A model that wrote none of this code read the changes. It ran neither the tests nor their mutants.

| test | verdict |
| --- | --- |
| `a_secure_cluster_has_no_listener...`, `up_says_where_...`, `what_would_misread_...`, `topics_are_created_...`, `a_client_that_is_too_new...` | As strict. Each drops or replaces only the refusal of something that is now served and tested. |
| `a_host_with_certificates_...` | Stricter. It tries four ways in, and checks that none stored anything. |
| the simulator's `produce` | **Slightly weaker.** Not every caller checks the offsets: the test of a full window in `producers.rs` and many that only fill a topic drop them. A wrong `DUPLICATE_SEQUENCE_NUMBER` no longer fails there at once. Only the storm of compaction should allow it. |
| `test_debezium_...`, `test_mirrormaker_...` | The first versions were wrong to expect no repeats, and the assertions are unchanged. **But nothing now runs Connect or MirrorMaker with their default producers.** A run that allows repeats and no loss is missing. |
| `names_and_addresses_follow_their_rules` | As strict, with `kafka::calls`, which checks that no other stream can have such a name. |
| five mutants of compaction | As strict. Each breaks the same rule. |
| not listed above: `test_franz_gos_own_tests_pass` | It leaves out `TestConsumeRegex`, which expects `__consumer_offsets`. [The guide](../../testing/README.md#kafkas-programs) says so. |
