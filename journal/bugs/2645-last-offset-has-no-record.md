# Bug 2645: state never loaded once a partition's last change was a deletion

An independent test deleted a key last. A pass removed the tombstone and left an empty batch, and Quix Streams and Faust then waited for ever for the record at the last offset.

A pass now keeps a partition's last record. Such a tombstone makes no further pass due, and goes in the pass after the partition's next record.
An empty batch that release 0.4.0 left at a partition's end stays until then too, since the end cannot go back.
`a_tombstone_that_ends_a_partition_brings_about_no_further_passes` shows it.
