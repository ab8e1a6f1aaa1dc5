//! Real clusters against one caller with few rights or none, while others go about their work.

mod bystander;
mod controller;
mod files;
mod gateway;
mod groups;
mod handshakes;
mod hosts;
#[allow(dead_code, reason = "it is the security tests' own")]
#[path = "../security/raw.rs"]
mod raw;
#[allow(dead_code, reason = "it is the security tests' own")]
#[path = "../security/rig.rs"]
mod rig;
mod strangers;
mod unowned_state;
