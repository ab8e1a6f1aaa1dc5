# Older tests changed when `--resume` began to refuse what it cannot compare

| test | change | reason |
| --- | --- | --- |
| `a_named_writer_that_is_killed_and_run_again_stores_each_line_once` | Its last run, which begins in the middle of the earlier input, has `--unchecked`. Before it, a run that is off by one line must be refused | Without the flag the two runs look alike, and the wrong one used to succeed. The stream must hold the same lines as before |
| `each_of_several_long_inputs_under_one_name_is_checked` | It requires exit code 1 where it required a warning | The warning is gone |
| `an_input_that_has_changed_before_the_point_where_it_goes_on_is_refused` | It requires success where it required no warning | The same |

## An independent check

The first two are stricter. The third is as strict, since what gave the warning now fails the command.
