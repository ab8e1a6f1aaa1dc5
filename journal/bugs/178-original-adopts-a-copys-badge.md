# Bug 178: an original can refuse its own storage after a copy has run there

This bug is **open**. The storm of copies found it at seed 7008816, and stopped there, with 8,834 fresh seeds passed.

The copy renewed the storage's badge three times, and lost power. Half a second later the original counted `foreign_badge_adopted`, and then found that one place lacked that badge. It stopped collecting, and its host refused the storage when it restarted. The run ended there, before its audit. No loss of events was seen.

The likely cause is that the copy had put its last badge in only some places, and that the original adopted it for all. That is from the run's log alone. It is also unexplained why this copy, which said that the storage was unclaimed, went on to renew the badge.

Expected to fail: `an_original_keeps_its_storage_after_it_has_met_a_copys_badge`. It depends on its seed's draws, so the fix needs a directed test.
