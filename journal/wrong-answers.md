# Wrong answers without any fault

Independent checks found these by using the product in ordinary ways. [verified-uploads](verified-uploads.md) has bugs 154 and 155.

| bug | what happened | a test |
| --- | --- | --- |
| 153 | HTTP answered 200 and dropped an event whose number had been passed over | `a_number_that_any_interface_passed_over_is_stored_once_over_http` |
| 156 | Going from two shares to three skipped 171 events of 1,000 | `a_position_that_lacks_some_of_a_readers_keys_is_refused` |
| 157 | A missing object was called a missing segment, with a 404 | `a_missing_object_is_named_and_is_not_taken_for_a_missing_segment` |
| 158 | `write --raw` dropped an empty event | `raw_and_zero_keep_every_byte_and_an_empty_raw_input_is_an_event` |
| 159 | A stage's `start` was ignored if its group existed | `a_group_takes_its_own_start_or_the_head_again_and_refuses_any_other` |
| 160 | A byte order mark became part of a key, and CRLF of each payload | `lines_give_the_same_events_however_they_were_saved` |
| 161 | `--resume` with a new first line lost that line and repeated another | `an_input_that_has_changed_before_the_point_where_it_goes_on_is_refused` |

## Numbers over HTTP

The gateway skipped all up to the highest number that anyone had flushed. Counting only HTTP's own flushes would have met the letter of the guarantee, at the price of more state, and would still have acknowledged events that it dropped.
The store already knows exactly which numbers are used, so the special rule was deleted.

## Shares

A position names its keys, so no format had to change. A reader used to take whatever its position and its share had in common. It now requires the position to cover the share.
That also refuses a share's position without its `share`, which used to read that share alone. It cannot be told from a change to one share, which skipped 491 events.

## A stage's start

A warning alone would leave a replay undone. Refusing every `start` for a group that exists would break each program that passes one at every restart. Comparing it with the committed position cannot tell a restart from a replay, since both lie behind.
So a group remembers what it was made with. The head is never refused: it is the default, and an older test spells it out for a group that was made at the tail. A group from the last release remembers nothing, and only warns.

## Text

`encoding_rs_io` drops a mark and decodes UTF-16, and leaves other bytes alone. A strict UTF-8 decoder would have refused Latin-1 lines, which were stored exactly before.
UTF-16 without a mark, a lone CR and quoted keys are still stored as they are, since telling those would be a guess.
The decoder waits for three bytes, which hung an older test that writes one letter and waits for it. So input that begins with an ASCII byte goes around it.
[An independent check](review-wrong-answers.md) then replaced this with a strict decoder.

## Resuming

| option | why it was chosen or not |
| --- | --- |
| A checksum in a local file | It is lost with the machine, which is when one resumes. |
| Read the stream, and look for the skipped events | It takes as long as the stream is, needs the right to read, and retention or another writer's equal events deceive it. |
| A hash of each event in the containers | Every terminal's append would pay for it. |
| **A digest of the input, kept with the name and recorded before each batch** | Chosen. It takes at most 200 bytes for a name that uses it. |

A digest that is recorded after a batch would miss the events that were on their way at a crash. The price of recording it first is that lines which were announced and never stored may not change either,
and that each batch of up to 16 MiB waits for two more writes to a log.
In a debug build on a busy machine, 500,000 lines of 100 bytes took 2.1 to 2.6 s with a name and 1.5 to 3.7 s without, in three runs each. The same was not timed against the last release.
