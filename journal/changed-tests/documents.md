# Tests that changed with the documents

| test | change | why |
| --- | --- | --- |
| `the_known_issues_name_just_the_tests_that_are_expected_to_fail` | It reads docs/known-issues.md, and still requires the two sets of names to be equal. | The rows moved there from the README. |
| the doctest in examples/src/lib.rs | It compiles docs/rust.md. | The Rust stage moved there unchanged. |
| `test_the_examples_run` | It also runs the README and docs/replay.md. | They have Python examples. |
