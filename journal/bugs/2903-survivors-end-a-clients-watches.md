# Bug 2903: when most hosts freeze, a client can be left without a useful watch

It is **open**, loses nothing, and has no test that fails today. `clients_get_new_routes_though_their_gateway_and_their_first_watches_are_at_frozen_hosts` failed at seed 2 on two builds, with writes that waited 3.005 and 3.016 s. It passes again only because the simulator's draws have shifted.

Three hosts of five froze. In both traces the client had a watch at a survivor, which ended as the leader gave its verdicts, a few milliseconds before the containers moved. The client had no further watch at a survivor until a request to a frozen gateway timed out 2 s later. Why it left none was not established.

A survivor takes itself for cut off at that moment, so the first guess was to ask such a host once more. The test still failed with that, and it was dropped.
