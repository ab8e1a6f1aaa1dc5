# Older tests that changed with rolling upgrades and renewed credentials

| test | change | why |
| --- | --- | --- |
| `a_malformed_or_oversized_frame_or_a_wrong_version_gets_a_clear_error_and_harms_nothing` | Its wrong version is two ahead, and was one | Its hello sets every flag, and one of those now says that it speaks the version before too. `another_version_is_refused_before_any_call_is_carried_out` still refuses one ahead without the flag |
| the protocol's `formats_have_not_changed_without_their_versions` | It samples the hello of each side with a fixed version and release | The two now differ, and hold the release |
| the registry's test of the same name | It takes the kinds of record from the product's list | It had two of them twice |
| `the_holder_of_a_ticket_cannot_change_any_part_of_it`, and the table of rights in `security` | They have cases for the new field and the new calls | |

Other tests changed only to fill in a new field, or to take a TLS configuration from its cell.
