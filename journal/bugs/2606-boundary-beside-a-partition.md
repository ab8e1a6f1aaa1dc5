# Bug 2606: a position inside a batch was lost beside a boundary

Found by an independent test. A scale by hand put a boundary between a partition's hash and its marker's. Three reads of ten records then gave the same ten.

The controller now refuses a topic such a boundary. In a topic that has one from 0.4.0, the reader logs a warning, and a position in those segments still goes back to its batch's start. The test is `no_scale_parts_a_partitions_hash_from_its_markers`.
