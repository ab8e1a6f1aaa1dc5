# Bug 2650: a consumer that started during a short freeze waited five minutes

An independent test found it. A few librdkafka consumers in a hundred never joined their group, if their coordinator froze for a second as they started.

**Cause.** The thawed listener left itself out of a Metadata reply without topics. librdkafka discarded that broker, with the request for its subscription's topics.

**Fix.** A listener always lists itself, and every reply lists a broker that has gone within 6 s. An administrator that calls every broker can fail for that long, as in Kafka.

**Test.** `a_broker_that_has_just_gone_is_listed_in_every_reply`, and that of bug 2648
