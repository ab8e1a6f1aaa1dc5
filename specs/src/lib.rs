//! Models of Anabranch's protocols. They share no code with the servers. See `README.md`.

pub mod check;
pub mod commit;
pub mod early_reads;
pub mod group;
pub mod keepers;
pub mod ledger;
pub mod overlap;
pub mod requests;
mod set;
pub mod state;

pub use set::Set;

/// A search is mostly the copying of states.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An action's guard: `require(…)?` abandons a step that is not enabled.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
