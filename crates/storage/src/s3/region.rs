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
            // New credentials would be sought from that region's STS, which a private network may not reach.
            built.0 = built.0.clone().with_region(&region).with_credentials(built.1.credentials().clone());
            match built.0.clone().build() {
                Ok(client) => built.1 = client,
                Err(error) => tracing::warn!(region, %error, "cannot follow a bucket to its region"),
            }
        }
        built.1.clone()
    }
}

#[tokio::test]
async fn a_client_keeps_its_source_of_credentials_in_another_region() {
    let settings = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1").with_bucket_name("bucket");
    let settings = settings.with_access_key_id("dummy").with_secret_access_key("dummy");
    let s3 = super::S3::new(&anabranch_platform::Env::real(), settings, "").unwrap();
    let first = s3.client.get();
    s3.client.named.note_refusal(&HeaderMap::new(), Some("eu-north-1"));
    assert!(Arc::ptr_eq(s3.client.get().credentials(), first.credentials()));
    assert_eq!(s3.client.built.lock().0.get_config_value(&AmazonS3ConfigKey::Region).unwrap(), "eu-north-1");
}
