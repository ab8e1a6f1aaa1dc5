# Bug 2917: kafkajs lost records when a leader moved

An independent test found it. After a scale or a drain, a send to several partitions succeeded with some of its records missing.

**Cause.** Told that another broker leads, kafkajs sends again only to the brokers that have not answered yet. The fault is the client's, but leaders move here at every scale.

**Fix.** Any listener stores the batches of a client that gives no name and uses kafkajs's version of Produce. Going by its ApiVersions failed, since it sends that to only one broker. Doing so for all would have kept every producer at its old leader for minutes, and two writers of one partition slow each other. kafkajs pays that until its metadata expires. It can still drop a batch whose host has died, as it can with Kafka.

**Test.** `a_listener_that_does_not_lead_stores_the_batches_of_a_client_that_could_lose_them`
