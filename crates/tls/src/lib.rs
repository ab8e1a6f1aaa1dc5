//! TLS for clients and among nodes.
//!
//! A cluster has an `Authority` of its own. Whoever holds a certificate from it is a node ([`NodeCerts`]). A client
//! has no certificate: it checks the host's, and then sends its token as the first bytes inside TLS ([`Credentials`]).
//!
//! The cluster's own connections use TLS 1.3, with the fast [`record_layer`]. HTTPS and etcd may need TLS 1.2, so rustls
//! handles their records.

mod accepted;
#[cfg(any(test, feature = "authority"))]
mod authority;
mod credentials;
mod node;
mod record_layer;
mod records;
mod renewal;
mod short_chains;
mod stream;

#[cfg(any(test, feature = "authority"))]
pub use authority::Authority;
pub use credentials::{CA_VARIABLE, Credentials, TOKEN_VARIABLE};
pub use node::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, NodeCerts};

use std::fmt::Display;
use std::path::Path;

use anabranch_model::{Error, Result};
use anabranch_platform::whole_file;

/// Writes a file that only its owner can read, unless it has been opened to others since it was first written.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    write_durably(path, text, 0o600)
}

fn write_durably(path: &Path, text: &str, mode: u32) -> Result<()> {
    let written = whole_file::replace(path, text.as_bytes(), mode);
    written.and_then(|()| whole_file::sync_folders_above(path)).map_err(unusable(path))
}

fn unusable<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Error::Invalid(format!("cannot use {}: {error}", path.display()))
}
