//! Lets libFuzzer choose the inputs of the target that `FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use anabranch_fuzz::{Dice, Target, target};

static TARGET: LazyLock<Target> =
    LazyLock::new(|| target(&std::env::var("FUZZ_TARGET").expect("FUZZ_TARGET names a target")));

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(Dice(input)));
