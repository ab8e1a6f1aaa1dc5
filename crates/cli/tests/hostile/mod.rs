//! Real clusters against one caller with few rights or none, while others go about their work.

mod bystander;
mod controller;
mod files;
mod gateway;
mod groups;
mod handshakes;
mod hosts;
mod strangers;
mod unowned_state;
