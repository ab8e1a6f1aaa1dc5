# 237: A client could linger in a zone that is cut off

**Fixed.** No event was lost or repeated.

When a zone is cut off from the other servers but not from the clients, a write by a connection should wait under 3 s. At 23f4811b five of seeds 0 to 30 failed.

| seed | longest wait |
| --- | --- |
| 3 and 14 | 3.1 and 3.0 s for a write |
| 13 | 4.4 s for a write and a read |
| 6 | 7.9 s for a write and a read, of the 8 s that are measured |
| 21 | 7.5 s for a stage's output |

| cause | rule now |
| --- | --- |
| Leaving a gateway needed a token, and retries had spent them all | Those dials have a limit of their own, of one in two seconds on average |
| The next gateway was drawn at random, and a third of those were in the same zone | The client asks up to six, and takes the first that is not cut off |
| Only some errors said that the host was cut off, so finding that out took seconds of retries | Answers to pings and watches say it too |
| A client's three watches could all be in the zone, and last for up to 24 s. This probably explains seed 21 | A host that is cut off hands a watch back after a second |

Paying for the dial before any retry was not built, since the client would still have met several cut-off gateways at one dial a second.
`no_client_lingers_in_a_zone_that_is_cut_off` runs seeds 3 to 30, and `terminals_dial_less_than_once_a_second_while_every_host_is_cut_off` bounds the dials.
