//! Makes a cluster's certificates.

use std::fs;
use std::path::{Path, PathBuf};

use anabranch_model::{Error, Result};
use anabranch_platform::text;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use time::{Duration, OffsetDateTime};

use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, unusable, write_durably, write_private};

const CA_KEY_FILE: &str = "ca.key";
const PUBLIC: u32 = 0o666;
const CA_LIFETIME: Duration = Duration::days(3650);
/// The longest that every browser takes from a private authority.
const NODE_LIFETIME: Duration = Duration::days(825);
const LOOPBACK_NAMES: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

pub struct Authority {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Uses the authority in `folder`, having made one if there is none.
    pub fn open(folder: &Path) -> Result<Self> {
        let mut params = params("Anabranch cluster authority", &[], CA_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let (key_path, ca_path) = (folder.join(CA_KEY_FILE), folder.join(CA_FILE));
        let is_new = !ca_path.try_exists().map_err(unusable(&ca_path))?;
        if is_new {
            fs::create_dir_all(folder).map_err(unusable(folder))?;
            write_private(&key_path, &new_key().map_err(unusable(&key_path))?.serialize_pem())?;
        }
        let key = text::read_file(&key_path).map_err(unusable(&key_path))?;
        let key = KeyPair::from_pem(&key).map_err(|_| unusable(&key_path)("it holds no key"))?;
        // Earlier releases synced only the key, so a power cut may have emptied this.
        if is_new || fs::metadata(&ca_path).is_ok_and(|it| it.len() == 0) {
            let certificate = params.self_signed(&key).map_err(unusable(&ca_path))?;
            write_durably(&ca_path, &certificate.pem(), PUBLIC)?;
        }
        Ok(Self { folder: folder.into(), issuer: Issuer::new(params, key) })
    }

    /// Makes or renews a folder for the nodes of a machine that is reached by any of `names`, or by loopback.
    pub fn issue(&self, names: &[&str]) -> Result<PathBuf> {
        self.issue_for(names, NODE_LIFETIME)
    }

    pub(crate) fn issue_for(&self, names: &[&str], lifetime: Duration) -> Result<PathBuf> {
        let is_host = |name: &&&str| rustls::pki_types::ServerName::try_from(**name).is_ok();
        let name = names.first().filter(|_| names.iter().all(|name| is_host(&name)));
        let name =
            name.ok_or_else(|| Error::Invalid(format!("{names:?} are not host names or addresses")))?;
        let mut names = [names, &LOOPBACK_NAMES].concat();
        names.sort_unstable();
        names.dedup();
        let mut params = params(name, &names, lifetime)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;

        let folder = self.folder.join(name);
        let key = new_key().map_err(unusable(&folder))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(unusable(&folder))?;
        fs::create_dir_all(&folder).map_err(unusable(&folder))?;
        write_private(&folder.join(KEY_FILE), &key.serialize_pem())?;
        write_durably(&folder.join(CERTIFICATE_FILE), &certificate.pem(), PUBLIC)?;
        let ca_path = self.folder.join(CA_FILE);
        write_durably(
            &folder.join(CA_FILE),
            &text::read_file(&ca_path).map_err(unusable(&ca_path))?,
            PUBLIC,
        )?;
        Ok(folder)
    }
}

/// The library's default is P-384, with which a handshake takes many times as long.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(subject: &str, names: &[&str], lifetime: Duration) -> Result<CertificateParams> {
    let names: Vec<_> = names.iter().map(|name| (*name).to_owned()).collect();
    let mut params = CertificateParams::new(names).map_err(|error| Error::Invalid(error.to_string()))?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // Another machine's clock may be behind.
    params.not_before = OffsetDateTime::now_utc() - Duration::DAY;
    params.not_after = params.not_before + lifetime;
    Ok(params)
}

#[test]
fn certificates_that_a_power_cut_has_emptied_are_made_again_under_the_same_key() {
    let folder = tempfile::tempdir().unwrap();
    let issue = || Authority::open(folder.path()).unwrap().issue(&["node"]).unwrap();
    let (certs, read) = (issue(), |path: PathBuf| fs::read(path).unwrap());
    let key = read(folder.path().join(CA_KEY_FILE));
    for path in [folder.path().join(CA_FILE), certs.join(CA_FILE), certs.join(CERTIFICATE_FILE)] {
        fs::write(path, "").unwrap();
    }
    issue();
    assert!(read(folder.path().join(CA_KEY_FILE)) == key && !read(certs.join(CA_FILE)).is_empty());
}
