//! Where long-term storage is, as an operator writes it.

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

/// What went to a local folder of such a name would be lost with its machine. Any folder can be given after `./`.
fn is_mistyped_address(text: &str) -> bool {
    let text = text.trim_start().to_ascii_lowercase();
    ["s3:", "s3//", "file-store:", "file-store//"].iter().any(|start| text.starts_with(start))
        || text.split_once('/').is_some_and(|(first, _)| first.ends_with(':'))
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None if !text.is_empty() && !is_mistyped_address(text) => Ok(Self::Directory(text.into())),
            Some(("s3", path)) if path.starts_with(|c| c != '/') => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            Some(("file-store", list)) => {
                list.split(',').map(|it| it.trim().parse()).collect::<Result<_>>().map(Self::FileStore)
            }
            _ => Err(Error::Invalid(format!(
                "{text:?} is not a folder, s3://bucket/prefix or file-store://host:port,host:port"
            ))),
        }
    }
}
