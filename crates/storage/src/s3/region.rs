//! Follows a bucket to its region. One process may use buckets in several, as a restore does, and has one `AWS_REGION`.
//!
//! S3 refuses a request for the wrong region, and names the right one. That request fails, and later ones go there.

use std::sync::Arc;

use http::HeaderMap;
use object_store::Result;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use parking_lot::Mutex;

/// The region that S3 has last named, if it has.
#[derive(Clone, Debug, Default)]
pub struct NamedRegion(Arc<Mutex<Option<String>>>);

impl NamedRegion {
    pub fn note_refusal(&self, headers: &HeaderMap, in_body: Option<&str>) {
        let named = headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok()).or(in_body);
        // It may become part of a host's name.
        let is_plain =
            |it: &&str| !it.is_empty() && it.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-');
        if let Some(region) = named.filter(is_plain) {
            *self.0.lock() = Some(region.into());
        }
    }
}

pub struct RegionalClient {
    named: NamedRegion,
    built: Mutex<(AmazonS3Builder, AmazonS3)>,
}

impl RegionalClient {
    pub fn new(settings: AmazonS3Builder, named: &NamedRegion) -> Result<Self> {
        Ok(Self { named: named.clone(), built: Mutex::new((settings.clone(), settings.build()?)) })
    }

    pub fn get(&self) -> AmazonS3 {
        let (named, mut built) = (self.named.0.lock().clone(), self.built.lock());
        if let Some(region) = named
            && built.0.get_config_value(&AmazonS3ConfigKey::Region).as_ref() != Some(&region)
        {
            built.0 = built.0.clone().with_region(&region);
            match built.0.clone().build() {
                Ok(client) => built.1 = client,
                Err(error) => tracing::warn!(region, %error, "cannot follow a bucket to its region"),
            }
        }
        built.1.clone()
    }
}
