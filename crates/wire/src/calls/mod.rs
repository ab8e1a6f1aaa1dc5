//! Every call between nodes, one file for each service.
//!
//! | number | service | served by |
//! | --- | --- | --- |
//! | 1 | [`registry`] | the embedded registry |
//! | 2 | [`log_server`], with [`keepers`] | log servers |
//! | 3 | [`file_store`] | the file store |
//! | 4 | [`events`] | hosts, for clients and for each other |
//! | 5 | [`control`] | the controller. Hosts pass these on, so clients never connect to it |
//! | 6 | [`orders`] | hosts, for the controller |
//! | 7 | [`standby`] | the controller that leads, for the others |
//! | 8 | [`tokens`] | hosts, for administrators |
//! | 9 | [`health`] | hosts and controllers, for each other |
//! | 12 | [`releases`] | hosts, for operators |
//! | 20 | [`backup`] | hosts, for backups |

pub(crate) mod administrative;
pub mod backup;
mod chains;
pub mod control;
pub mod events;
pub mod file_store;
pub mod health;
pub mod keepers;
mod listeners;
pub mod log_server;
pub mod orders;
pub mod registry;
pub mod releases;
pub mod standby;
pub mod tokens;

use crate::rpc::{CallVisitor, Service};

/// Shows `visitor` every call of every service.
pub fn visit_all(visitor: &mut impl CallVisitor) {
    registry::RegistryCall::visit_calls(visitor);
    health::HealthCall::visit_calls(visitor);
    log_server::LogServerCall::visit_calls(visitor);
    file_store::FileStoreCall::visit_calls(visitor);
    events::EventsCall::visit_calls(visitor);
    control::ControlCall::visit_calls(visitor);
    orders::OrdersCall::visit_calls(visitor);
    standby::StandbyCall::visit_calls(visitor);
    tokens::TokensCall::visit_calls(visitor);
    releases::ReleasesCall::visit_calls(visitor);
    backup::BackupCall::visit_calls(visitor);
}
