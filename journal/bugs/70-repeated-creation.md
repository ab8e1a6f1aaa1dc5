# Bug 70: over HTTP, a repeated creation said "try again" for good

## How it showed

A stream was created under a request id, and deleted. Each repeat of the creation got 504, which the guide says to try again. Once the id had expired it got 504 too, so a caller who obeyed never stopped.

## Cause

The status followed the error's kind alone. Both errors are of the unknown kind, though no repeat can change them.

## Fix

A creation that has taken effect is answered with 201 each time, as is promised of every try with one id. A 404 would have said that nothing happened. Any 504 that no repeat can settle has `"final": true` in its body.

## Tests

`cargo test -p anabranch-cli --test cli late_calls` runs `a_request_whose_id_has_expired_is_told_that_no_repeat_will_help` and `a_request_with_an_id_undoes_nothing_however_late_another_host_handles_it`.
The latter used to require the 504. It now requires the first answer, and that the stream stays deleted.

## Cost

An error's body has one more field.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the change and the routes, and found nothing. It holds the changed test to be as strict as it was: that requires one exact answer, and now also that the stream stays deleted.

A later review repeated a creation, a change of settings, a scale and a deletion through another host, on real processes, while the stream was gone, after its name was taken again, and after the ids had expired.
Every 504 was final, and the new stream was not scaled or deleted.
