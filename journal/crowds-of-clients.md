# Crowds of clients

## The problem

With 12,000 terminals and 3,000 workers on three hosts, trouble fed itself. Clients that were late cost more and dialled more, the handshakes made the hosts later, and the clients' own threads filled.

## The changes

| change | why |
| --- | --- |
| The first writer fetches the ticket, and the probe follows it at once | Each step waited for another event, so a client relayed at least three. |
| A client keeps its seed if it draws another seed as its gateway | With three hosts, two clients in three did a second handshake. |
| Traffic is heavy by a leaky bucket | Sixteen calls in any one second made a terminal heavy for good, and it then dialled the owner in the next trouble. |
| Only one late write to a container is checked on | Each had four timers, and its own enquiry. |
| A host skips the handshake of a caller that has gone | A queue of over a second held only those. |
