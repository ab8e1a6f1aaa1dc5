# Tying each format to its version

**The problem.** Every format had a version, and nothing made anyone raise it. The protocol's stayed at 1 through many changes, so two builds
shook hands and then failed with a decoder's message. The encoding names no fields, so they might as well have misread each other. An independent check found it.

**The choice.** A test hashes a description of each format, and compares the hash with one that stands beside the version, in
[formats.rs](../crates/model/src/formats.rs). The hash covers the version, and a failure prints only the next version's hash.

| option | why not |
| --- | --- |
| Golden bytes of sample values | Someone must write a sample for every new variant, and forgetting is the failure that we had |
| A hash of the source files | Every comment would need a new version |
| The hash as the version | It needs no upkeep, but an error could not say which side is older, and a change would not show in review |
| `serde-reflection` | By its documentation it keys types by their bare names, and we have two `Piece`s, two `Get`s, and generic types such as `Extent` and `Result` with several parameters. It also needs each nested enum listed by hand. It was not tried |
| A derived schema | It would add a derive to over 200 types, and has none for other crates' types |
| **A tracing decoder of our own** | Chosen. It is about 250 lines, used only by tests, and follows every variant unaided |

The names of fields and variants are hashed, though they are not encoded. So a renaming costs a version that it does not strictly need. Without
them, exchanging two numbers in a struct would pass. A type that derives `Deserialize` and is in no format fails its crate's test, which is
how a new service or record is noticed.

**What it cannot see** is a change of meaning that leaves the layout alone, such as milliseconds becoming microseconds. Rename the field, and it can.
Layouts that are written by hand are covered only as far as their samples go.

**Refusing stored data.** Each log entry had its version, but a host met it only in the replay, after it had fenced the log and opened a
ledger. The registry now notes the versions of all stored formats beside the cluster's id, which every node asks for first.
The protocol's version is not among them, since a build with a new protocol can still read a stopped cluster's data.

**Later,** the hashes beside the versions gave way to schemas in files, since each change of a hash rebuilt every crate and conflicted with every other branch.
A renaming no longer costs a version of its own. See [migration](migration.md).
