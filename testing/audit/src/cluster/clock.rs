//! A node's wall clock, which libfaketime shifts by whatever a file says. Its monotonic clock stays true.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Result, ensure};

const LIBRARY: &str = "faketime/libfaketimeMT.so.1";

pub struct Clock {
    library: PathBuf,
    file: PathBuf,
}

impl Clock {
    pub fn library() -> Option<PathBuf> {
        let multiarch = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
        [&multiarch, "/usr/lib64", "/usr/lib"]
            .map(|folder| Path::new(folder).join(LIBRARY))
            .into_iter()
            .find(|path| path.exists())
    }

    /// Makes sure that shifting works, since otherwise the fault would do nothing and pass.
    pub fn new(library: PathBuf, file: PathBuf) -> Result<Self> {
        let clock = Self { library, file };
        clock.shift(-100_000)?;
        let shown = String::from_utf8(clock.govern(Command::new("date").arg("+%s")).output()?.stdout)?;
        ensure!(
            shown.trim().parse::<u64>()? + 50_000 < SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
            "libfaketime has no effect"
        );
        clock.shift(0)?;
        Ok(clock)
    }

    pub fn govern<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command
            .env("LD_PRELOAD", &self.library)
            .env("FAKETIME_TIMESTAMP_FILE", &self.file)
            .env("FAKETIME_CACHE_DURATION", "1")
            .env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            .env("FAKETIME_DISABLE_SHM", "1")
    }

    pub fn shift(&self, seconds: i64) -> Result<()> {
        let draft = self.file.with_extension("new");
        fs::write(&draft, format!("{seconds:+}\n"))?;
        Ok(fs::rename(draft, &self.file)?)
    }
}
