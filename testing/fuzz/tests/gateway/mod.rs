//! The HTTP API's answers at moments that only a simulated cluster can hit every time.

mod late;
mod reads;
mod repeats;

const MILLISECOND: std::time::Duration = std::time::Duration::from_millis(1);
const SECOND: std::time::Duration = std::time::Duration::from_secs(1);
