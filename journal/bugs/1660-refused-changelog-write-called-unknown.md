# Bug 1660: a refused write to a changelog was said to have an unknown outcome

## How it showed

A plain writer wrote to a group's changelog, and its connection broke before the host's refusal came. The repeat was refused too, but the error said that the event "may have taken effect". So an operator could not tell that the group's state was untouched.

## Cause

Only the host refused such a write. A client that has lost the answer to one copy takes no later refusal as the last word on it.

## Fix

The writer refuses the event itself, by the stream's name, before it accepts it. Hosts still refuse it, for other clients.

## Tests

`a_write_to_a_changelog_is_refused_and_not_in_doubt_though_answers_are_lost` breaks the connection at each moment of the write.
