#![allow(clippy::disallowed_methods)]
use std::time::{Duration, Instant};
pub fn between_rounds() -> impl Fn() + Send + Sync {
    let role = std::env::args().nth(1).unwrap();
    let nap = Duration::from_micros(match role.as_str() {
        "host" => anabranch_platform::knob("NAP", 500),
        "log-server" => anabranch_platform::knob("LNAP", 0),
        _ => 0,
    });
    let last = std::sync::Mutex::new(Instant::now());
    move || {
        if nap.is_zero() {
            return;
        }
        let mut last = last.lock().unwrap();
        std::thread::sleep((*last + nap).saturating_duration_since(Instant::now()));
        *last = Instant::now();
    }
}
