# The simulated transactional producer names itself as a thread of Streams

A Produce reply in a transaction no longer has an offset, except for Streams and Connect ([bug 2635](../bugs/2635-two-records-are-told-one-offset.md)).
`Transactor`, in testing/sim/src/kafka, now has such a client id. So every test that asserts its offsets is unchanged, and still checks the lower bound. A new test checks what other clients are told.
