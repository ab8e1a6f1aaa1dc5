# Bug 21: a waiting removal, a quota and a put-off scale each undid a later change

## How it showed

- A host was undrained while its removal was waiting. The undrain succeeded, and the host was then drained again and removed.
- A quota was set to 10, and the answer was lost. Another administrator set it to 50. It ended at 10.
- A stream was scaled after its automatic scaling had been turned off.

## Cause

Each poll of a drain was a new request to drain. A client whose table of quotas was turned down could not tell whether it had lost to a copy of itself, and went round again. A scale that had been put off until the next commit was made without a look at the settings.

## Fix

- A drain is one request, and the wait is a call that only asks. It ends with an error if the node is no longer draining. A removal is refused unless the node is draining.
  Any copy of the request may finish what an earlier one began, until a later request about the node has been admitted. After that its answer is an unknown outcome that is final.
- The registry's record of quotas keeps which request replaced each of its last 256 revisions. So the answer to every copy is exact, even if the registry's own reply was lost.
- A put-off scale keeps the settings under which it was chosen, and is dropped if they have changed.

Promise 6 no longer has an exception for drains, and covers quotas.

## Tests

`cargo test -p anabranch-sim --test sim administration` runs `a_removal_that_is_waiting_does_not_undo_an_undrain`, `a_drain_whose_answer_is_lost_does_not_undo_an_undrain`,
`a_quota_is_not_set_again_over_one_that_has_replaced_it` and `a_stream_is_not_scaled_after_autoscaling_has_been_turned_off`.

## Cost

The protocol and the registry's record of quotas changed. Setting quotas takes one more read of the registry.

## What failed on the way

Having the client give up after any lost answer was considered for quotas. The client cannot see that the registry's reply to the host was lost, so that would have left a way to set them twice.

## Attempt to break it

An independent review raced 23 drains against undrains on real processes, while the registry, controllers and a host were frozen in turn. No undrain was undone. It only read the paths for removals, for quotas and for a leader that dies between two steps, and found no fault.

It found a sibling in retention. A truncation is put off while a reader group still needs the events. Raising the limit of age made it wait longer, but lifting the limit carried it out at once, and the group lost those events.
It now waits until the group has passed them, so a group that is abandoned keeps them. The test is `cargo test -p anabranch-controller --lib truncation_that_waits_for_a_group`.

By reading: a put-off scale can still follow a scale by hand while automatic scaling stays on, as any automatic scale may.

A second review only read that change, and found no fault. A limit of size never waits for a group, so replacing the limit of age by one of size, however large, still carries out a waiting truncation at once.
