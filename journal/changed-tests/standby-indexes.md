# A test that read a file which was still being written

`test_a_standby_goes_on_at_the_releases_location_through_restarts_and_each_stage_is_restored` failed once, with `FileNotFoundError`. It counted a temporary file as one of three new indexes, and the standby renamed that before the test read it.
It now waits for three whole indexes. Its assertions are the same.

**Checked, by a model that did not write the change: as strict, or stricter.** The old wait could end after two whole indexes. A file that is still temporary when the wait begins counts as the first of the three, which the test already allows for, since it judges the second.
