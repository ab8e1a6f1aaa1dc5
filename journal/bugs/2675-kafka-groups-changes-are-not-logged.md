# Bug 2675: changes to Kafka's groups were not logged

An independent test found it. It broke X27: an administrator reset another client's offsets and deleted its group, and the access log had neither.

The listener logged only denials, and left the rest to calls that it makes with the client's token, of which groups need none. It now logs each deletion of a group or of offsets. It also logs a commit without a member, a removal of members, a fencing and the end of a transaction, when the caller is not the owner. An owner's commit without a member is how a consumer with assigned partitions works, and is not logged.

## A token to any stream deleted its client's groups

The same review listed this. Groups and transactional ids belong to a client, whose tokens can have different rights. Deleting a group now takes `read` to the topics of its offsets, and ending or fencing a transaction takes `write` to its topics.

## Tests

`changes_to_a_group_and_to_anothers_id_are_logged` and `a_token_to_another_topic_neither_deletes_its_clients_group_nor_ends_its_transaction`.
