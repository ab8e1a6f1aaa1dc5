//! Where long-term storage is, as an operator writes it.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;

use crate::LongTerm;
use crate::directory::Directory;
use crate::file_store::FileStore;
use crate::s3::Bucket;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// A path, which must be the same folder on every host.
    Directory(PathBuf),
    /// `s3://bucket/prefix`. The `AWS_*` variables give the rest, such as `AWS_ENDPOINT_URL`.
    S3 { bucket: String, prefix: String },
    /// `file-store://a:1,b:2`. The order decides which instance has which object, so it must never change.
    FileStore(Vec<Address>),
}

impl Location {
    /// Nothing is dialled until the storage is used.
    pub fn connect(&self, env: &Env) -> Result<Arc<dyn LongTerm>> {
        Ok(match self {
            Self::Directory(path) => Arc::new(Directory::open(path)?),
            Self::S3 { bucket, prefix } => Arc::new(Bucket::open(env, bucket, prefix)?),
            Self::FileStore(instances) => Arc::new(FileStore::new(env, instances)),
        })
    }

    /// For a host, which takes writes while its storage is away, and so must start then too.
    pub async fn connect_despite_outage(&self, env: &Env) -> Result<Arc<dyn LongTerm>> {
        match self {
            Self::Directory(path) => Ok(Arc::new(Directory::open_despite_outage(env, path).await?)),
            Self::S3 { .. } | Self::FileStore(_) => self.connect(env),
        }
    }
}

/// What went to a local folder of such a name would be lost with its machine. Remote storage is written in too many ways
/// to list, so a relative path counts as a folder only if it begins with a plain name, or with `./`.
fn may_be_remote(text: &str) -> bool {
    if text.starts_with("./") || text.starts_with("../") {
        return false;
    }
    let (first, rest) = text.split_once('/').unwrap_or((text, ""));
    // A program that resolves paths turns `s3://bucket` into `/home/me/s3:/bucket`.
    let has_scheme = text.split('/').any(|name| name.ends_with(':') || name.starts_with("arn:"));
    has_scheme || rest.starts_with('/') || !is_plain_name(first)
}

/// It has nothing that sets off a scheme, a user or a port, nothing that a shell has left, and is no host's name.
fn is_plain_name(name: &str) -> bool {
    let has_mark = name.contains(['@', '\\', ';', '$', '%', '"', '\'']) || name.starts_with(['~', '[', ' ']);
    let has_colon = name.split_once(':').is_some_and(|(before, _)| !ends_with_an_hour(before));
    let has_domain = name
        .trim_end()
        .trim_matches('.')
        .rsplit_once('.')
        .is_some_and(|(_, domain)| domain.len() > 1 && domain.chars().all(char::is_alphabetic));
    !(has_mark || has_colon || has_domain || name.parse::<Ipv4Addr>().is_ok())
}

/// As `2027-01-08T18` does.
fn ends_with_an_hour(text: &str) -> bool {
    matches!(text.as_bytes(), [.., b'0'..=b'9', b'T' | b'_' | b' ', b'0'..=b'2', b'0'..=b'9'])
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None if !text.is_empty() && !may_be_remote(text) => Ok(Self::Directory(text.into())),
            Some(("s3", path)) if path.starts_with(|c| c != '/') => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            Some(("file-store", list)) => {
                list.split(',').map(|it| it.trim().parse()).collect::<Result<_>>().map(Self::FileStore)
            }
            _ => Err(Error::Invalid(format!(
                "{text:?} is not a folder, s3://bucket/prefix or file-store://host:port,host:port. If you mean a folder on \
                 this machine, begin it with ./"
            ))),
        }
    }
}

#[test]
fn nothing_that_looks_like_remote_storage_is_taken_for_a_folder() {
    let remote = [
        "arn:aws:s3:::payments/live",
        "arn:aws:s3:eu-west-1:123456789012:accesspoint/payments",
        "/home/me/arn:aws:s3:::payments",
        "/home/me/s3:/payments",
        "s3:payments",
        " s3:/payments",
        "s3;//payments",
        "s3a//payments",
        r"s3:\\payments",
        "'s3:/payments'",
        "gs://payments",
        "https//storage/payments",
        "payments.s3.amazonaws.com",
        "s3.eu-west-1.amazonaws.com/payments",
        "minio.internal./payments",
        "minio:9000/payments",
        "host01:80/payments",
        "10.0.0.5/payments",
        "[::1]:9000/payments",
        "nas:backups",
        "ops@nas/backups",
        "//nas/backups",
        r"\\nas\backups",
        "$BACKUPS/live",
        "%BACKUPS%",
        "~/backups",
    ];
    for text in remote {
        assert!(matches!(text.parse::<Location>(), Err(Error::Invalid(why)) if why.contains("./")), "{text}");
    }
    let folders = [
        "backups",
        "backups/a.example.com",
        ".backups",
        ".",
        "..",
        "/",
        "/mnt/nas.local//ops@home/18:00",
        "backup-0.4.0",
        "backups.d",
        "2027-01-08T18:00",
        "backup-2027-01-08_18:00:00/live",
        "./s3:/payments",
        "../backups.old",
    ];
    for text in folders {
        assert_eq!(text.parse(), Ok(Location::Directory(text.into())));
    }
}
