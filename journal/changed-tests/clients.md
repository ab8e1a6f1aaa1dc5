# Older tests changed with counted parts, repeated requests and writers' recent numbers

| test | change | reason |
| --- | --- | --- |
| `a_debit_that_is_written_again_does_not_count_as_the_credit` | The second write succeeds, where it failed. The commit must still fail and store nothing. It also tries other events, and none | The commit now finds [the repeat](../bugs/630-count-takes-a-repeat.md) |
| `controller/tests/cluster/quotas.rs` and `sim/tests/pipeline/refusals.rs` | One raw commit in each gives the count 1, where it gave none | The controller [refuses it otherwise](../bugs/1120-old-client-commits-half.md). The assertions are the same |
| The audit's scripts and tables | A script's transfer names its parts. A table's commit by id gives its count | Both parts are in one stream, and a table's commit may come from a later client. Neither would commit otherwise |
| `a_repeated_reset_claims_no_old_position` | is now `a_repeated_reset_gets_the_first_answer`, and requires the whole answer to be the same after another reset | [The first answer is kept](../bugs/1121-repeat-gets-another-answer.md) |
| `another_openings_scattered_numbers_are_kept_unless_the_room_is_needed` | fills the container as before an upgrade is finalised. The assertions are the same | [Numbers otherwise give way before it is full](../bugs/714-a-stall-stops-named-writers.md) |
| The two unruly applications | are [rewritten](../unruly-applications.md), so a seed draws other misdeeds. They keep their kinds of misdeed, their numbers of events and their checks of outputs and counts. Rust has five starts at one seed where it had one start at three. They now end when the books are right, or fail after 200 s | They lacked sinks, starts and signals |

An independent review, by reading, found the first five rows as strict or stricter. The unruly applications try much more, but [had lost some checks](others-since-00947a36.md#tests).
