//! Follows a node's folder of certificates, so that a renewal needs no restart.
//!
//! Only new connections use the new files, so a renewal closes none and costs clients nothing. The files are taken only when
//! they have stopped changing, and only if the node would still be trusted with them. Otherwise it keeps the old ones, and says why.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anabranch_model::Result;
use anabranch_platform::{Metric, Reading};
use parking_lot::RwLock;
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};

use crate::credentials::{certificates, provider, roots};
use crate::short_chains::require_short;
use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, NodeCerts, unusable};

/// How often the files are read. They are small, and a watch would miss a link that is swapped higher up.
const READ_INTERVAL: Duration = Duration::from_secs(2);
/// A key and its certificate are written one after the other, so a change counts once it has stood for this long.
const SETTLE_TIME: Duration = Duration::from_millis(250);

const EXPIRY: Metric = Metric::new(
    "certificate_expiry_timestamp_seconds",
    "When the certificate that is in use expires, in seconds since 1970",
);
const FAILING: Metric = Metric::new(
    "certificate_renewal_failing",
    "1 while the files in --certs have changed, and cannot be used",
);

/// Its clones all see a replacement.
pub(crate) struct Renewable<T>(Arc<RwLock<Arc<T>>>);

impl<T> Renewable<T> {
    pub fn get(&self) -> Arc<T> {
        self.0.read().clone()
    }

    pub fn replace_with(&self, other: &Self) {
        *self.0.write() = other.get();
    }
}

impl<T> From<Arc<T>> for Renewable<T> {
    fn from(value: Arc<T>) -> Self {
        Self(Arc::new(RwLock::new(value)))
    }
}

impl<T> Clone for Renewable<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// A node's own certificate, and those of the authorities that it trusts.
pub(crate) struct Certificates {
    pub chain: Vec<CertificateDer<'static>>,
    pub roots: Arc<RootCertStore>,
    authorities: Vec<CertificateDer<'static>>,
}

impl Certificates {
    pub fn load(folder: &Path) -> Result<Self> {
        let (roots, authorities) = (roots(&folder.join(CA_FILE))?, certificates(&folder.join(CA_FILE))?);
        Ok(Self { chain: certificates(&folder.join(CERTIFICATE_FILE))?, roots, authorities })
    }

    pub fn names(&self, host: &str) -> bool {
        let parsed = ParsedCertificate::try_from(&self.chain[0]).ok().zip(ServerName::try_from(host).ok());
        parsed.is_some_and(|(certificate, name)| {
            rustls::client::verify_server_name(&certificate, &name).is_ok()
        })
    }

    /// A node shows its certificate both when it calls and when it answers.
    fn require_trusted_by(&self, other: &Self) -> Result<(), rustls::Error> {
        let (own, rest, now) = (&self.chain[0], &self.chain[1..], UnixTime::now());
        require_short(rest)?;
        let algorithms = provider().signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&own.try_into()?, &other.roots, rest, now, algorithms)?;
        let callers = WebPkiClientVerifier::builder_with_provider(other.roots.clone(), provider()).build();
        callers.expect("there is a root").verify_client_cert(own, rest, now).map(drop)
    }
}

fn expiries(certificates: &[CertificateDer]) -> impl Iterator<Item = u64> {
    certificates.iter().filter_map(|it| not_after(it).ok())
}

/// See RFC 5280, section 4.1. Rustls takes only certificates of version 3, in which the validity is the fifth field.
fn not_after(certificate: &[u8]) -> yasna::ASN1Result<u64> {
    let field = |sequence: &[u8], index: usize| {
        let fields = yasna::parse_der(sequence, |it| it.collect_sequence_of(|field| field.read_der()))?;
        fields.into_iter().nth(index).ok_or(yasna::ASN1Error::new(yasna::ASN1ErrorKind::Eof))
    };
    let end = yasna::parse_der(&field(&field(&field(certificate, 0)?, 4)?, 1)?, |time| {
        match time.lookahead_tag()? == yasna::tags::TAG_UTCTIME {
            true => time.read_utctime().map(|it| *it.datetime()),
            false => time.read_generalized_time().map(|it| *it.datetime()),
        }
    })?;
    Ok(end.unix_timestamp().max(0) as u64)
}

impl NodeCerts {
    /// Takes up changed files for as long as the process runs. `host` is the name by which others reach the node.
    ///
    /// It has a thread of its own, so that a disk that stalls holds up nothing else.
    #[expect(clippy::disallowed_methods, reason = "the files are real")]
    pub fn keep_renewed(&self, host: Option<String>) -> std::io::Result<()> {
        let certs = self.clone();
        let follow = move || {
            let read =
                || [CA_FILE, CERTIFICATE_FILE, KEY_FILE].map(|it| std::fs::read(certs.folder.join(it)).ok());
            let (mut taken, mut reported) = (None, None);
            loop {
                std::thread::sleep(READ_INTERVAL);
                let files = Some(read());
                if files == taken {
                    continue;
                }
                std::thread::sleep(SETTLE_TIME);
                if files != Some(read()) {
                    continue;
                }
                // What has failed is tried again, since a certificate may only be waiting for its first day.
                let error = certs.renew(host.as_deref()).err();
                if let Some(error) = error.as_ref().filter(|_| error != reported) {
                    tracing::error!(%error, "keeping the old certificates, since the new ones cannot be used");
                }
                (taken, reported) = (files.filter(|_| error.is_none()), error);
            }
        };
        std::thread::Builder::new().name("certificates".into()).spawn(follow).map(drop)
    }

    /// Takes up the folder's files now, or changes nothing.
    pub fn renew(&self, host: Option<&str>) -> Result<()> {
        let renewed = Self::load(&self.folder).and_then(|new| self.adopt(&new, host));
        self.is_renewal_failing.store(renewed.is_err(), Relaxed);
        // Whoever has seen this line must find the metric cleared.
        if renewed? {
            tracing::info!(folder = ?self.folder, "the certificates have been renewed");
        }
        Ok(())
    }

    /// Gives whether that is a change.
    fn adopt(&self, renewed: &Self, host: Option<&str>) -> Result<bool> {
        let (old, new, path) =
            (self.certificates.get(), renewed.certificates.get(), self.folder.join(CERTIFICATE_FILE));
        if (&old.chain, &old.authorities) == (&new.chain, &new.authorities) {
            return Ok(false);
        }
        let untrusted = |error| unusable(&path)(format!("{CA_FILE} does not vouch for it ({error})"));
        new.require_trusted_by(&new).map_err(untrusted)?;
        if let Some(host) = host.filter(|host| !new.names(host)) {
            return Err(unusable(&path)(format!(
                "it does not name {host}, where other nodes reach this one"
            )));
        }
        if new.require_trusted_by(&old).is_err() && old.require_trusted_by(&new).is_err() {
            return Err(unusable(&path)(format!(
                "it is from another authority. Add that to every machine's {CA_FILE} first, or restart the node"
            )));
        }
        self.replace_with(renewed);
        Ok(true)
    }

    pub(crate) fn certificate_readings(&self) -> Vec<Reading> {
        let Certificates { chain, authorities, .. } = &*self.certificates.get();
        let ends = [(CERTIFICATE_FILE, expiries(chain).min()), (CA_FILE, expiries(authorities).min())];
        let ends = ends.into_iter().filter_map(|(file, end)| Some(EXPIRY.is(end?).of("file", file)));
        ends.chain([FAILING.is(self.is_renewal_failing.load(Relaxed))]).collect()
    }
}

#[cfg(test)]
mod tests;
