# Bug 1303: some appends still need a controller

**Open.** Nothing is lost. An independent test of the interfaces saw the first case, and the others were found by reading, in the repair of [bug 1301](1301-appends-need-a-controller-after-a-scale.md).

| an append waits for a controller if | because |
| --- | --- |
| it comes over HTTP to a host that has not opened its stream for that token | only the leader turns a name into a stream. A new client cannot open a stream either |
| the controllers stopped when only some of a merge's segments were sealed | the others may still take events for the merged segment's keys |
| retention has emptied and forgotten a segment that its idle writer knows | that segment's successors went with it |

The first could be mended by asking every container for the name, and tracing from the stream's first segments. Any caller could then make a host call all the others, so that needs a limit. It has not been tried.
A container knows a stream's name, but not whether it is a topic. A topic that was opened as a plain stream would have its records stored in the wrong form, so containers must first be told that, for the streams of earlier releases too.

`an_append_needs_no_controller_at_a_host_that_has_not_seen_its_stream` is expected to fail.
