# One judge of what a request would take

Each guard used to sit in one call's handler, look only at the thing that was named, and go by the sizes that hosts had last reported. Bugs 440 to 445 came of that.

Every request with an id now passes `State::require_no_loss` unless it is forced, so a new call is judged by default. A deletion's whole chain is computed once, in `state/removal.rs`, for both that check and `apply`.

| question | choice | why not the other |
| --- | --- | --- |
| May a changelog be a source? | Yes, and its readers are guarded | Refusing it would break running stages, and stored groups would still need the guard |
| Does any group make a stream's deletion need force? | Not one that has stopped, keeps no state, and has read all of its only source | Its position means nothing without the stream, and force that is always needed is always given |
| What if unread events' age is unknown? | The request waits up to 12 s for running groups to pass its cut | A busy group is never at the tail, so refusing at once would make every first limit need force |
| Can a group's deletion be forced past its changelog's readers? | No | Deleting the readers first does the same, and names each |

The chain keeps the order of the recursion that it replaced, so old records give the same orders.
