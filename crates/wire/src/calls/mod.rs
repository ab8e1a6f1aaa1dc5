//! Every call between nodes, one file for each service.
//!
//! | number | service | served by |
//! | --- | --- | --- |
//! | 1 | [`registry`] | the embedded registry |
//! | 2 | [`log_server`] | log servers |
//! | 3 | `file_store` | the file store |

pub mod log_server;
pub mod registry;
