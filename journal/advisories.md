# The dependencies, checked against advisories

On 2027-01-09, `cargo audit` 0.22.1 checked the 390 packages of `Cargo.lock` against RustSec's database at its commit 4aa6f0f0, of 2027-01-01. It found no vulnerability. The Python package has no dependencies of its own, and the tools that build and test it were not checked.

It warned that two libraries are no longer maintained: `chrono` (RUSTSEC-2026-0543) and `humantime` (RUSTSEC-2026-0542). Both stay for now:

- `object_store` needs both, so replacing our five calls would remove neither.
- `humantime`'s grammar is what users have written in their settings files, and another library's differs.
- Both parse users' text only in `client/src/time_text.rs`, which the fuzz target `times` covers.
