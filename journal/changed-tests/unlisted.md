# Changed tests that no other file lists

An independent check found these by comparing the tests with those of 701e2a64. It leaves out those that only fill in a new field. No mutant has been removed.

| test | change | verdict |
| --- | --- | --- |
| the test in `http/src/json.rs` of an event that is written in pieces | It uses the new writer, and also parses the payload back | stricter |
| the set-up in `examples/src/balances.rs` | It gives each payment its balance, which the audit now checks | as strict |
| `python/tests/test_documents.py` | It also runs docs/state.md | stricter |
| the two tests of bug 113 in `log_pages.rs` | They are no longer expected to fail | stricter |
| `an_original_keeps_its_storage_after_it_has_met_a_copys_badge` | The same, for bug 178 | It is one seed of a storm whose draws have changed, so it may no longer reach the bug. `badge::tests::copies` has the directed tests |
| the simulator's pipeline workloads | One in four commits every 10 ms | The assertions are the same, but each older interval gets a quarter of the seeds where it had a third |
