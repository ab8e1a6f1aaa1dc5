//! What an operator chooses.

use anabranch_model::{Address, Machine, NodeName, Zone};

const MIN_DEFAULT_BUDGET_BYTES: u64 = 256_000_000;
const MAX_DEFAULT_BUDGET_BYTES: u64 = 16_000_000_000;

#[derive(Clone, Debug)]
pub struct Settings {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    /// Where other nodes reach the server.
    pub address: Address,
    /// An operator's word that the server has stopped on this host, and that the folder is as it then was.
    pub moved_from: Option<String>,
    /// The most that its folder may hold.
    pub budget_bytes: u64,
    /// Nobody chose the budget, so it is raised to the least that the journal's files need.
    pub is_budget_default: bool,
    /// The size of a new journal's files, or `None` to suit the budget. It does not limit an entry's size.
    pub file_bytes: Option<u64>,
    /// It does not start unless the budget has room for this many. Under four, truncation might free nothing.
    pub least_files: u64,
}

impl Settings {
    /// With fewer, the reserve has too few whole files to be given back while long-term storage is out.
    pub const LEAST_FILES: u64 = 8;

    /// Its files suit the budget.
    pub fn new(name: NodeName, machine: Machine, address: Address, budget_bytes: u64) -> Self {
        Self {
            name,
            machine,
            zone: None,
            address,
            moved_from: None,
            budget_bytes,
            is_budget_default: false,
            file_bytes: None,
            least_files: Self::LEAST_FILES,
        }
    }

    /// A quarter of what the folder could grow to, which leaves room for the machine's other roles.
    pub fn default_budget_bytes(available_bytes: u64) -> u64 {
        (available_bytes / 4).clamp(MIN_DEFAULT_BUDGET_BYTES, MAX_DEFAULT_BUDGET_BYTES)
    }
}
