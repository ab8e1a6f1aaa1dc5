# Tests that changed with bugs 540 and 541

| test | change | why |
| --- | --- | --- |
| `a_zone_gets_a_second_copy_only_if_no_other_has_a_sound_server` | It is now `no_zone_of_three_gets_a_quorum_whichever_servers_answer` | It required two of three copies in one zone, which is [bug 540](../bugs/540-a-quorum-in-one-zone.md) |
| `an_entry_of_a_roll_that_the_registry_never_took_is_kept_or_dropped_for_good`, `the_entries_of_an_unfinished_roll_are_read_from_another_server_if_large_replies_of_one_are_lost` | The owner loses its writes to the registry, and not the whole link | A roll no longer begins without a read, so the old fault made no unfinished roll. The assertions are the same |
| `a_declaration_says_nothing_of_what_the_server_stores_later` | It waits until the returned server is a member before it appends | It assumed that the takeover's first survey would reach that server. After this change it did not, so the server stored nothing, and there was nothing to wait for |
| The storms' `Auditor::all_copies` | It counts an open ledger's members only up to a minority in each of three zones | With a zone's servers lost for good it required a quorum in another, which is bug 540. It now fails such a ledger if the third zone has a server left |
| The storms' drainer | Once a log server is lost for good, it undrains through the registry first | No controller leads while the only quorum needs a drained server, which is the cost of [bug 541](../bugs/541-only-copies-on-drained-servers.md) |
| `a_lookup_whose_pages_are_rewritten_under_it_still_finds_its_number` | The log is slow and busy, and a lookup begins every 5 ms | Its race came by the luck of one seed. The assertions are the same |
| `a_commit_that_won_its_race_with_an_abort_keeps_its_changes` | One more round drops a commit that is known to have landed | Likewise. The earlier rounds are as they were |

An independent check, by reading, judged the first stricter, and the other tests as strict. The two changes to the storms follow the product, but each gives something up:

- The auditor is stricter while every zone has a server, and **weaker** once a zone has none. It then accepts two members, and still accepts three with a quorum in one zone.
- The drainer is **weaker**. It undrains directly after any loss for good, and while it connects, even if the other servers make a quorum. So a storm would miss a needless stall in that state.

The auditor has since been narrowed: it fails any open ledger with a quorum in one zone of three.
