# Older tests changed with sinks' starts

| test | change | reason |
| --- | --- | --- |
| `group_that_recorded_no_start_has_none_until_it_is_reset` | expects no start after its reset into the stream, and the head after a second reset to there | It required the cause of [bug 570](../bugs/570-undone-reset-moved-a-sinks-start.md), that any reset sets the start |

An independent review, by reading, found it as strict.
