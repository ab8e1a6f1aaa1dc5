//! `anabranch certs`.

use std::path::PathBuf;

use anabranch_tls::Authority;
use anyhow::Result;
use clap::Args;

use crate::exit::after_change;
use crate::output::print;

#[derive(Args)]
#[command(after_help = "Run it again with the same folder to add a machine, or to renew one's certificate.")]
pub struct Settings {
    /// Gets ca.pem for clients, ca.key to lock away, and a folder for each machine to give as --certs
    folder: PathBuf,

    /// The names or addresses by which each machine is reached
    #[arg(default_value = "localhost", value_name = "NAME[,NAME]")]
    machines: Vec<String>,
}

pub fn run(settings: &Settings) -> Result<()> {
    let authority = Authority::open(&settings.folder)?;
    let mut folders = String::new();
    for names in &settings.machines {
        let issued =
            authority.issue(&names.split(',').map(str::trim).collect::<Vec<_>>()).map_err(Into::into);
        let folder = if folders.is_empty() { issued } else { after_change(issued) }?;
        folders += &format!("{}\n", folder.display());
    }
    // Printing comes last, since a closed pipe ends a command with success.
    after_change(print(folders.as_bytes()))
}
