# Three versions of the protocol

## The problem

Release 0.5.0 rolls over 0.4.0, so it must speak protocol 21 to nodes and clients. A cluster of 0.3.0 must also still come straight to it while its clients keep running, and those speak 20. Until now a build spoke only its own version and the one before.

## Translating

| option | outcome |
| --- | --- |
| A chain, from 20 to 21 to today's, as stored formats have | Not built. A chain only reads. The rules from 20 also call functions of today's types, whose results would have to stay what 21 expects. |
| Two lists of rules, each to today's types | Not built. Every change would be declared twice. |
| The rules from 20 to 21, and then those since 21, in one plan | Chosen, as `Changes::and_later`. A later rule that names something which 20 lacked is passed over. A message is converted in one step. |

## Greeting

A server sends its hello before it has read the caller's, and a client of 0.3.0 refuses any version but 19, 20 and 21. So a hello that said 22 would have cut off every such client.

Greeting only after the caller's hello would have worked, but would have changed the timing of every connection. Instead a server names the middle one of its three versions, and two spare bits of its flags count the later ones. Older builds ignore those bits. The price is that a client of 0.2.0 is told of version 21, and not of 22, when it is refused.

A caller still offers only its own version and the one before, since no build of 0.5.0 has a reason to call a server of 0.3.0.
