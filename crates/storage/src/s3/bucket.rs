//! A bucket as long-term storage.

use std::ops::Range;

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use object_store::PutPayload;
use object_store::aws::AmazonS3Builder;

use super::S3;
use super::volume::{Volume, volume_of};
use crate::long_term::{check_name, delete_each, folder_of, sizes};
use crate::{Listing, LongTerm, VolumeId};

pub(crate) struct Bucket {
    s3: S3,
    volume: Volume,
}

impl Bucket {
    pub fn open(env: &Env, bucket: &str, prefix: &str) -> Result<Self> {
        let s3 = S3::new(env, AmazonS3Builder::from_env().with_bucket_name(bucket), prefix);
        s3.map(Self::new).map_err(|error| Error::Invalid(format!("cannot use s3://{bucket} ({error})")))
    }

    pub(super) fn new(s3: S3) -> Self {
        Self { volume: Volume::new(s3.env.now()), s3 }
    }

    /// No request to S3 can depend on another object. So one that reached another bucket is only found out afterwards.
    pub(super) async fn beside<T>(
        &self,
        witness: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        check_name(witness)?;
        self.volume.check_before(&self.s3, witness).await?;
        let answer = request.await?;
        self.volume.check_after(&self.s3, witness).await.map(|()| answer)
    }
}

#[async_trait]
impl LongTerm for Bucket {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        check_name(name)?;
        self.s3.put(name, PutPayload::from_iter(parts)).await
    }

    async fn put_beside(&self, witness: &str, name: &str, parts: Vec<Bytes>, _: &[Checksum]) -> Result<()> {
        self.beside(witness, self.put(name, parts)).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        check_name(name)?;
        self.s3.get(name, range).await
    }

    async fn require(&self, name: &str) -> Result<()> {
        check_name(name)?;
        self.s3.head(name).await.map(drop)
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        folder_of(prefix).map_or(Ok(()), check_name)?;
        Ok(sizes(self.s3.list(prefix).await?, prefix))
    }

    async fn list_page(&self, prefix: &str, token: Option<&str>) -> Result<(Listing, Option<String>)> {
        folder_of(prefix).map_or(Ok(()), check_name)?;
        let (files, next) = self.s3.list_page(prefix, token.map(Into::into)).await?;
        Ok((sizes(files, prefix), next))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        self.beside(witness, self.list(prefix)).await
    }

    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        check_name(name)?;
        volume_of(&self.s3, name).await.map(Some)
    }

    fn keep_to(&self, _: usize, volume: VolumeId) {
        self.volume.keep_to(volume);
    }

    async fn delete(&self, name: &str) -> Result<()> {
        check_name(name)?;
        self.s3.delete(name).await
    }

    /// After a failure each is tried alone, to find which are left and why.
    async fn delete_all(&self, names: &[String]) -> Vec<Result<()>> {
        match names.iter().all(|name| check_name(name).is_ok()) && self.s3.delete_together(names).await {
            true => vec![Ok(()); names.len()],
            false => delete_each(self, names).await,
        }
    }
}
