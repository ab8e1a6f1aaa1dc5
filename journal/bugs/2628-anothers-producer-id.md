# Bug 2628: a writer could make another client's records vanish

An independent test read a producer's id from a topic, and wrote ten records under it as another client. The producer's next ten were called duplicates, and were acknowledged without being stored.

A secure cluster now knows a producer [by its client and its id together](../kafka-producers.md#whose-id-it-is), once its upgrade is finalised.
`a_client_cannot_use_up_the_sequence_numbers_of_anothers_producer` shows it.
