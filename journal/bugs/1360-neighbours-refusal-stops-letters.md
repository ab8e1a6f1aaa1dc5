# Bug 1360: another thread's "not found" stopped dead letters, and then the stage

## How it showed

An independent test of [bug 1122's fix](1122-outage-makes-letters-by-other-ways.md) found it, with no fault. A thread asked five times a second whether an optional stream existed. A bad event got no letter, and its stage ended as not getting on. A thread that started and stopped stages did the same. Release 0.2.0 makes the letter.

## Cause

That fix noted every refusal for the whole client, since any task may be working for the block.

## Fix

[Only the stage's own word makes a letter](../only-the-programs-calls.md), so other tasks' requests no longer matter. The test that was expected to fail now passes.
The rest of this file is about the first fix, which that has replaced.

## The first fix

A sound store's answer to one request, such as a missing stream or right, counts against a block only if the block made the request, or if its error quotes the answer. Outages and damage still count for the whole client.
In Python a block's requests are those made in its context, and after such an answer its error goes on, as in Rust.

Ignoring other tasks' answers altogether would be simpler. But a Rust block that opens its stream in a spawned task, and passes the error on, would then make a letter of every event.

## Tests

`a_bad_event_makes_a_letter_though_another_task_finds_a_stream_missing` and `test_a_missing_stream_whose_error_is_hidden_stops_only_the_letter_of_the_block_that_asked`. `a_missing_stream_makes_no_letter_if_the_block_meets_it_or_fails_with_it` is their control.

## Cost

If another task finds a stream missing for the block, and the block's error does not show that, the event becomes a letter, as in 0.2.0. Such a program makes the same calls as one with a bad event and a curious neighbour, so no rule can serve both.
`a_missing_stream_makes_no_letter_though_another_task_meets_it_and_its_error_is_hidden` is expected to fail.
