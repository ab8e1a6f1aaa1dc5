# Bug 2622: a listener's cache served values that compaction had erased

An independent test read a value from one listener's cache, and the rest of the topic from another, where the tombstone was gone. The cache was trimmed only by size.

A partition's cache is now emptied whenever its head shows another pass, and a view of a topic that has been idle for 5 s is renewed before it is used.
A consumer that is a little behind reads from the store once for each pass. `no_listener_serves_a_value_that_a_pass_has_erased` shows it.
