# Tests changed because a position must cover its reader's keys

- The salvage helpers in `forgotten_since_backup` and `truncated_since_backup` read one segment, and now name its keys, as `anabranch salvage` does. They showed that the new refusal had broken that command.
- `a_position_of_thousands_of_places_counts_as_many_readers` and `places_in_a_container_that_does_not_exist_are_not_all_tried_ten_times_a_second` sent positions with gaps, which are now refused. They send as many places without gaps, and keep their assertions.

## An independent check

They are as strict, and nothing is unlisted.
