# Small traps

A trial of release 0.3.0 as a new user, and a comparison of the code with the documents of the systems around it, found these. None lost data.

## A time in the wrong unit

One event dated in milliseconds was stored as of the year 58,000. Once it had expired, no group could start at a time, since an expired event might be later.

A time after the year 9999 is now refused where an event is made. A bound near the present, like Kafka's one hour, was not chosen: it depends on a clock, and some events are rightly dated ahead.
The host does not check, since it would refuse a whole append for one event, and stop a stage that copies a stored one. For that reason the store's own copies use `encode_copy`. So clients of 0.3.0 can still store such a time.

A unit that is too large gives a date in 1970, which tests and logical clocks use on purpose. So that is refused only in JSON's `time_us`, and only if it would be a date of this century.

## A long retention

Raising a limit never needed force. The trap was the first limit: a stopped group "will not catch up", so seven years was refused for one unread event. Any limit takes such a group's events in the end, so the line is a choice. It is 30 days of notice, during which the alert for a group without workers fires. A week's retention on a stream with a stopped group still needs force.

## A right to one stream

| option | cost |
| --- | --- |
| a field in `Grant` | Every program that builds one breaks. Tokens and backups need a migration, and an old client could only be shown the right as a prefix, which is wider than the truth |
| a mark at the prefix's end, which no name can have | **Chosen.** No format changes, and an earlier release gives nothing for it |

Every front end asks `Principal::may`, so the rule is in one place.

## Memory in a container

The default is the lesser of 4 GB and two thirds of the limit, since a host [has taken 14% more](other-workloads.md#what-is-left) than its `--memory`, and the HTTP API comes on top. It does not grow with a larger limit, which other processes may share.
`sysinfo` 0.38 reads only the root cgroup, and so misses a service's `MemoryMax`. Version 0.39 follows the process's own, and is why the command needs Rust 1.95. It raises the limit on open files as a side effect, which we undo.

## CSV

A row is stored as a JSON object of strings. Storing the row's own text would make the event depend on the delimiter and the quoting, and lose the names. Guessing numbers would turn card `007` into 7.
The key's column is required, which also catches a title above the header, and a file without one.

The parser is `csv-core`, the `csv` crate's own, because it can be fed the lines that `write` already decodes and counts. It accepts any quoting: an open quote takes the rest of the file, and two stray ones join two rows. So each field is quoted again and compared with its source.

## Hot keys

Counting on the hosts would cost every append. The command reads a sample instead. An equal amount from each segment would hide a hot one, so it finds a span of time with enough bytes, and reads the same fraction of each segment's part. The span is by the events' own times, so during a backfill the sample may be of older writes.

## Rules of outside systems

| rule | outcome |
| --- | --- |
| etcd's learners do not vote | Fixed earlier, as [bug 1722](bugs/1722-changed-etcd-members.md) |
| A bucket can be named by ARN | Refused already, and not taken for a folder |
| `object_store` derives STS's address from the region | A client that follows a bucket keeps its source of credentials. Not run against AWS |
| autofs reports a failed mount as "not found" | That is now an outage, and the host starts. Under an indirect map, creating the folder may be denied instead, which still stops the start. Not run against autofs |
| Directory buckets list only whole folders | They are asked for the folder, and the answer is filtered, which is slow for a large one. Run only against a fake |
| `EAI_AGAIN` is temporary | The last address is kept. The standard library hides that code, so lookups use `dns-lookup` |
| `fsync` may fail with `EROFS` | Excused only on a file system above the folder's own. ext4 gives the same error after a failure, when nothing is durable |
