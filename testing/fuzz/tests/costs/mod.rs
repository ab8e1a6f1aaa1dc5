//! What cheap requests cost a simulated cluster and its HTTP API, in bytes and in work that are counted and not timed.

mod allocator;
mod calls;
mod http;
