# Bug 1213: a freed client's follower got the heir's state

## How it showed

An independent test of the operator's tools followed a changelog with a freed client's new token. It still got each value 30 s after another client had inherited the group. That was a hole in the fix of [bug 446](446-freed-group-is-not-passed-on.md).

## Cause

A host checked a subscription only when it arrived.

## Fix

A subscription or a search holds a `HeldRight`, and confirms it before each reply, at the host that the client called. That does nothing unless the stream is a changelog, since no other right ends before its token does. The controller already checks a waiting call again when it wakes.

## Tests

`a_freed_clients_subscriptions_get_none_of_the_heirs_state_once_new_ones_are_denied`, at the owner and through two relays. No test holds a search open across a hand-over.

## Cost

A client's subscription to a changelog costs a lookup in memory for each delivery, and its host asks for the name once in 10 s while there are deliveries. If neither the container nor a controller answers, the reader subscribes again.
