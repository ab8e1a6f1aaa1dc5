//! A bucket as long-term storage.
//!
//! S3 has no folders. A *marker* beside the witness, which is put once, tells the volume by when that was.

use std::ops::Range;

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use object_store::PutPayload;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::S3;
use crate::long_term::{check_name, folder_of, missing, sizes};
use crate::{Listing, LongTerm, VolumeId};

const UNMARKED: VolumeId = VolumeId(0);

pub(crate) struct Bucket {
    s3: S3,
    /// The only one on which a witness counts.
    volume: Mutex<Option<VolumeId>>,
}

impl Bucket {
    pub fn open(env: &Env, bucket: &str, prefix: &str) -> Result<Self> {
        let s3 = S3::new(env, AmazonS3Builder::from_env().with_bucket_name(bucket), prefix);
        s3.map(Self::new).map_err(|error| Error::Invalid(format!("cannot use s3://{bucket} ({error})")))
    }

    pub(super) fn new(s3: S3) -> Self {
        Self { s3, volume: Mutex::default() }
    }

    async fn marked_volume(&self, witness: &str) -> Result<Option<VolumeId>> {
        match self.s3.head(&marker_beside(witness)).await {
            // A listing may give fractions of a second, and a header does not.
            Ok(marker) => {
                let put_at = marker.last_modified.format("%FT%T+00:00").to_string();
                Ok(Some(VolumeId(xxh3_64(put_at.as_bytes()))))
            }
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// No request to S3 can depend on another object. So one that reached another bucket is only found out afterwards.
    pub(super) async fn beside<T>(
        &self,
        witness: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let kept = *self.volume.lock();
        let require_kept = async || match kept {
            Some(kept) if self.marked_volume(witness).await?.unwrap_or(UNMARKED) != kept => {
                Err(missing(witness))
            }
            _ => Ok(()),
        };
        try_join(self.require(witness), require_kept()).await?;
        let answer = request.await?;
        require_kept().await.map(|()| answer)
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
        let folder = folder_of(prefix);
        folder.map_or(Ok(()), check_name)?;
        Ok(sizes(self.s3.list(folder.unwrap_or_default()).await?, prefix))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        self.beside(witness, self.list(prefix)).await
    }

    /// Storage that has no marker and takes no put must still be read.
    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        if let ((), Some(volume)) = try_join(self.require(name), self.marked_volume(name)).await? {
            return Ok(Some(volume));
        }
        self.put(&marker_beside(name), vec![Bytes::from_static(b"anabranch volume\n")]).await.ok();
        Ok(Some(self.marked_volume(name).await?.unwrap_or(UNMARKED)))
    }

    fn keep_to(&self, _: usize, volume: VolumeId) {
        *self.volume.lock() = Some(volume);
    }

    async fn delete(&self, name: &str) -> Result<()> {
        check_name(name)?;
        self.s3.delete(name).await
    }
}

fn marker_beside(witness: &str) -> String {
    folder_of(witness).map_or("volume".into(), |folder| format!("{folder}/volume"))
}
