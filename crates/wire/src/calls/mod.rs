//! Every call between nodes, one file for each service.
//!
//! | number | service | served by |
//! | --- | --- | --- |
//! | 1 | [`registry`] | the embedded registry |
//! | 2 | [`log_server`] | log servers |
//! | 3 | [`file_store`] | the file store |
//! | 4 | [`events`] | hosts, for clients and for each other |
//! | 5 | [`control`] | the controller. Hosts pass these on, so clients never connect to it |
//! | 6 | [`orders`] | hosts, for the controller |
//! | 7 | [`standby`] | the controller that leads, for the others |
//! | 8 | [`tokens`] | hosts, for administrators |
//! | 9 | [`health`] | hosts and controllers, for each other |

pub mod control;
pub mod events;
pub mod file_store;
pub mod health;
pub mod log_server;
pub mod orders;
pub mod registry;
pub mod standby;
pub mod tokens;
