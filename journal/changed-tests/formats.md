# Tests changed for schemas

- `the_fingerprint_that_a_failure_shows_is_good_only_with_the_next_version` required a new version for every change of a format. A version may now change until it is released. `a_refresh_accepts_a_change_until_the_version_is_released` replaces it, with a test that pins the released schemas' hashes.

## An independent check

The replacement is as strict for released versions. It is weaker on purpose for a version that is not released.
