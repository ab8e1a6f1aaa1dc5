# Accepting a loss

A piece or an object that is gone for good leaves a gap. No reader may pass it unawares, but the sound events after it must stay readable.

| option | verdict |
| --- | --- |
| Start readers at a cut after the gap | There may be none before the next sound commit |
| Give each reader a position just past the gap | A stage has not committed up to the gap when it fails there, so a reset would skip sound events |
| An option of readers, workers and sinks | Every program must change, and the option also hides the next loss |
| Let compaction drop a gap unasked | A key that was not written again would keep an old value in silence |
| Accept all losses before a cut | An object before that cut which is damaged later would be skipped too |
| **The controller records exact stretches, at an operator's word** | Chosen |

`anabranch stream accept-loss` reads the stream to find the stretches, so it takes as long as a full read. A subscription asks for them only when it meets damage, and a search by time asks once, or twice if there is a base.
Since that is in the subscription, one rule serves readers, workers, sinks, HTTP and the compactor. Containers and objects do not change.

A stretch of a damaged object reaches to the end of its extent, since nothing else shows where an event begins.
