# Tests that changed when 0.4.0 was frozen

A server now speaks three versions of the protocol, and greets with the middle one. [The journal](../three-protocols.md) says why.

An independent check found each as strict as before, once the standby's test ran before finalising too.

| test | change |
| --- | --- |
| those of `commands/versions.rs` | The newest version that is refused is still 19, which is now three behind. The host's hello must name the middle version, and count one later. |
| `an_intact_datagram_of_another_version_is_rejected_as_that` | It still offers the newest version that is not spoken. |
| `a_restore_refuses_waiting_nodes_of_the_last_release_and_leaves_their_records_readable` | The roll call must have the last release's version again, since that release's nodes can run beside this one's. |
| those of `python/tests/test_released.py` | They open 0.4.0's site too. Its cluster needs no stop, and its backups keep their version until `--finalise`. |
| `nodes_of_0_3_and_clients_of_earlier_ones_are_refused` | It was renamed. |
| `a_client_of_the_last_release_does_all_its_work_in_its_own_protocol` | It poses as 0.4.0, and a new test keeps the run as 0.3.0. |
| those of writers' generations | `resume_writer` and `forget_writer_generation` now take the generation with its stream, and have replaced their twins. |
