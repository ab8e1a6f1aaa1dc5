//! For tests of open bugs whose outcome depends on the machine's speed. Any other such test has `#[should_panic]`.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::Result;

/// Runs `test`, which may pass, or fail with a message that contains `saying`. Any other failure is a real one.
pub fn known_bug(number: u32, saying: &str, test: impl FnOnce() -> Result<()>) -> Result<()> {
    let said = match catch_unwind(AssertUnwindSafe(test)) {
        Ok(Ok(())) => return Ok(()),
        Ok(Err(error)) => format!("{error:#}"),
        Err(panic) => match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
        },
    };
    anyhow::ensure!(said.contains(saying), "this is not known bug {number}: {said}");
    println!("known bug {number} showed, as expected: {said}");
    Ok(())
}
