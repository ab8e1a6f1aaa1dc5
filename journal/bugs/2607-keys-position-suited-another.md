# Bug 2607: in a topic, one key's position was accepted for another

Found by an independent test. The position covered the key's whole partition, so a second key's read gave none of its events.

It now lacks one hash that its key decides, as [the account](../native-clients-and-topics.md) explains. The test is `a_read_of_one_key_gives_only_that_and_its_position_suits_no_other_reader`.
