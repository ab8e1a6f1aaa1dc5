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
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anabranch_model::{Error, Result};

/// Writes a file that only its owner can read.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(unusable(path))
}

fn unusable<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Error::Invalid(format!("cannot use {}: {error}", path.display()))
}
