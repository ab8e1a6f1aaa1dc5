# Bug 1035: an edited index exhausted memory

**How it showed.** By reading, after the fix of [bug 323](323-inconsistent-index.md). It needs an index whose checksum has been made to fit.

**Cause.** An index names ranges of objects, which every command spelt out. A restore likewise built a seed for any number of containers.

**Fix.** An index with over a million objects is damaged unless most of 16 evenly spaced ones exist. A fixed limit was rejected, since a standby can rightly have hundreds of millions. Containers have a fixed limit.

**Test.** `an_index_that_names_more_objects_than_memory_holds_is_called_damaged`.

**Cost.** Up to 16 more requests to read such a large index.
