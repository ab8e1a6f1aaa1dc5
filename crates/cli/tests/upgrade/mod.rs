//! Today's build opens a cluster's files as release 0.1.0 wrote them. `formats/fixtures/0.1.0` has them, and their story.

mod checks;
mod crashes;
mod deployed;
mod fixture;
mod old_clients;
mod refusals;
mod storage;
mod up;
