# Tests that read the manual

The manual [moved](../manual.md), so the tests that read it changed with it. None checks less.

| test | change |
| --- | --- |
| those that run a page's examples, in Rust and Python | They read the page at its new path. |
| `runbook::blocks` | It looks in every page of `docs/operate`, and fails unless exactly one section has the heading. |
| `every_test_that_the_guarantees_name_exists` | It is now `every_test_that_is_named_for_a_promise_exists`, in `documents.rs`, and reads the same tables in `testing/README.md`. |
| `the_known_issues_name_just_the_tests_that_are_expected_to_fail` | The page, and so its links to the journal, are one folder deeper. |

The guide to replay lost its example of a named writer, which the guide to Python also runs.
