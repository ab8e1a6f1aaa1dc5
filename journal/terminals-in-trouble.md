# Terminals in trouble

Whatever a terminal does about an error, 40,000 do at once. Two runs had shown both sides of that. Terminals were too slow to leave a home that was cut off, and stalled for 3.09 s.
And on an overloaded machine they opened 900 connections a second, and stalled for 15 s.

## A home that is cut off

A terminal asks another host for routes after half a second of errors. But its home took over a second to give each error, since it waited anew for the owner each time.

| option | trouble |
| --- | --- |
| Ask at the first error | thousands of connections in every takeover |
| The host finds out that it is cut off, and turns terminals away | if it is the others that are frozen, it sends terminals to them |
| **After one silence, the relay fails that owner's appends at once, until it answers a ping** | none found. The host need not know whose fault it is |

The longest stall in the simulator went from 2.06 s to 1.69, and on five machines from 3.09 to 1.95.

## The storm

The first brakes came from reading the code for whatever multiplies traffic:

- A slow or throttled append no longer makes a terminal ask anyone. Its home notices a lost owner.
- The connection for second opinions is kept, and changed after 2, 4 and 8 answers, since that host may be cut off too. Homes are left after 2, 4 and 8 s of errors.
- Each unanswered probe doubles the pause before the next. A terminal had sent 18 a second for each container, against its usual 7.5 events in all, and now sends 4.

With two of three log servers frozen for 12 s, a terminal then made 11 connections in place of 20.

**The wrong guess** was that giving up on a silent home needed no brake, since it happens once a second at most. Then 80 hosts were put on 22 machines, whose networks
could not carry them. A round trip came to take over a second, so no new connection was answered within a client's patience, and each failure made another.
Now each further host that falls silent doubles a client's patience, up to 8 s. It is as it was after 5 s of calm, or as soon as the routes show a real failure. Only two second opinions are out at a time.

| 35 s of that overload, one run each | connections a second, for each 1,667 terminals | unacknowledged at 25 and 35 s | ack p99 | longest stall |
| --- | --- | --- | --- | --- |
| the first brakes (38bbaae) | 2,020 | 400,000, 1,024,000 | 24 s | 48 s |
| and stretched patience | 840 | 256,000, 267,000 | 8 s | 37 s |

Both runs verified every event, with no takeover. The brake stops the backlog from growing, but the overload remains, and 840 is still many. Some of those are workers', which have a socket to each host.
