# Bug 56: a flood of `OpenStream` takes gigabytes in the controller

## How it showed

One client opened a stream of 4,096 segments 30,000 times. The controller took about 1 GB, and was sometimes deposed.

## Cause

Each reply was a whole map, and was charged to no one. It was encoded when it was released, outside the time that is shared among clients. A charge also ended when a reply was queued, and not when it was sent.

## Fix

Every control call was gone through, in the leader and in the hosts that forward it.

| what nothing counted | now |
| --- | --- |
| The maps that answer `OpenStream`, `GetMap`, `CreateStream` and `Scale` | Every reply that must wait is encoded and charged when its call is handled (`Responder::prepare`), in its client's time. |
| Replies in a connection's queue, cuts included | A charge lasts until its reply has been written to the socket. |
| Calls that waited for a stream, and were then all answered without a look at the quota | They are held to the quota again. One that is over it hears that its outcome is unknown, and its client repeats it. |
| `GetStatus` and `GetUsage`, each of which asks the registry or every node | Each is charged 512 KiB while it runs, and a status also for its copy of the hosts' reports. |
| A host's own answers to `GetMap`, each of which copied and encoded the map | The host encodes a map once, and copies it for one call at a time, when that call's connection has room. |

A frozen host would now keep its clients' unsent replies charged. So a connection that holds charged replies, has over 256 KiB unsent, and takes nothing for 5 s is closed.

Rights were already checked before any call is handled. The controller has no hash table. The one that hosts keep of streams' names takes only ids that the controller has issued.

A request is still charged as it came, and can be some times larger once it is decoded. The calls that only an administrator of the cluster may make, but for `GetUsage`, are not charged for what they ask of other nodes.

## Tests

These count bytes or calls in the simulator, and each failed without the fix:

- `cargo test -p anabranch-controller --test controller floods`: four tests, one for each of the first four rows.
- `a_host_holds_few_replies_at_a_time_when_thousands_of_calls_wait_for_one_map`, in `control`.

`a_flood_of_openings_leaves_the_controller_bounded`, in `hostile`, is the case that showed the bug, with another client's commits beside it. It is no longer expected to fail. In one run the controller peaked at 145 MB, the slowest commit took 0.4 s, and there was no takeover.

## Cost

A reply that waits is copied once more. A client that opens a wide stream thousands of times at once is told to try again. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review ran a flood of `OpenStream` six times. The controller stayed under 320 MB, and another client's writes and commits waited for 2.3 s at most.
But twice the leader was found slow and replaced, which is [bug 100](100-busy-node-found-sick.md).
