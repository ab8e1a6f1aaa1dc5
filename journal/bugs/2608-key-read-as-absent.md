# Bug 2608: a key that librdkafka wrote read as absent

Found by an independent test. `latest` gave an old value for 38 keys of 40, and none for 30 of 40 others. The reader looked only in the partition that Java would choose, and librdkafka hashes otherwise.

It now reads every partition, which costs as many times more. See [the account](../native-clients-and-topics.md). The test is `a_read_of_one_key_finds_it_in_whichever_partitions_its_producers_chose`.
