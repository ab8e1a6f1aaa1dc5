# Older tests that bugs 504 and 505 changed

| test | change | why |
| --- | --- | --- |
| `a_backup_that_is_pruned_while_it_is_verified_is_not_called_damaged` | It now requires an error, and is named `…_is_called_neither_whole_nor_damaged`. | It required the verdict "whole" for a backup that no longer existed, which is bug 505. |
| `a_restore_that_was_given_up_leaves_no_token_working_that_the_next_ones_backup_lacks` | After the first try, it requires no token in the registry, where it required two. | A try that is given up imports nothing. Its final checks are the same. |
| `a_promotion_that_is_run_again_leaves_no_token_working_that_a_try_in_between_brought` | The try in between is a real restore from another location, which must get as far as waiting for the host. In a second case it is stopped once its token is in the registry, and the promotion must then be refused. | It imitated one by importing tokens, which such a try no longer does. Its final check is the same. |

No limit or seed has changed.

An independent check, by reading, judged the first two as strict, and the third stricter. The first accepts only `NotFound`, so a report of damage still fails it.
In the second, the new count does the work, since no token is left to revoke. The third now covers a try that stops after its import. [Two mutants](others-since-0.2.0.md#mutants) changed with them.
