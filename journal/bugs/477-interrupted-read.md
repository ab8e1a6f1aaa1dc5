# Bug 477: Ctrl-C in Python's `read` left the position past events that were never returned

## How it showed

An independent test of the interfaces found it. With a backlog, 77 of 80 interrupts lost events, as many as 7,742 at once.

## Cause

Python runs a signal's handler as soon as a native call returns, and drops the result if the handler raises.

## Fix

A read puts its events in a list that the package holds already. On any exception the package gives them back, and the reader goes back to before them. If another thread has read on meanwhile, they come with the next reads, and `position` is refused until then. Looking for signals inside the native call was rejected, since it only narrows the window.

## Tests

`test_a_read_that_is_interrupted_after_any_native_call_has_taken_nothing`.

## Cost

A list for each read. That was not measured.
