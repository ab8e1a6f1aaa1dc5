# The tests of which host a container goes to

[Stand-ins](../stand-ins.md) replaced three preferences, and so the tests of those. No one else has checked this yet.

| test | required | now |
| --- | --- | --- |
| `a_reserved_host_that_is_a_little_slow_still_takes_a_crashed_hosts_container`, `a_reserved_host_that_has_an_empty_container_of_another_still_takes_a_crashed_hosts` | that a crashed host's container goes to an idle reserved host | Deleted, with their two mutants. `a_lost_zone_is_one_record_and_gives_no_survivor_over_half_as_much_again` and `any_two_hosts_give_no_survivor_more_than_one_container` bound what a survivor gets. Nothing tests any more that a slow reserved host is not called a straggler, which is **weaker** |
| `stand_in_is_neither_slow_nor_beside_the_leader` | that a host is passed over if it answers orders 1.3 times as slowly as others, or shares the leader's machine | `a_container_goes_to_its_stand_in_unless_that_is_overloaded_or_a_straggler` |

`an_assignment_that_moves_nothing_is_no_news` now gives the assignment the version of the routes that it leaves unchanged, since the leader works that out.
