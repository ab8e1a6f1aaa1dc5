//! Takes tokens and quotas out of a registry for a backup, and puts them into another.

use std::collections::BTreeMap;

use anabranch_model::{Error, Result, TokenId};
use anabranch_platform::Env;
use anabranch_wire::calls::backup::AccessRecords;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::{TokenRecord, Tokens};
use crate::quotas::QuotaRecord;
use crate::{Record, Registry, migration};

const CONCURRENT_IMPORTS: usize = 256;

impl Tokens {
    pub async fn export_with_quotas(registry: &Registry) -> Result<AccessRecords> {
        let mut records = AccessRecords::new();
        for folder in [TokenRecord::FOLDER, QuotaRecord::FOLDER] {
            let entries = registry.backend.list(folder).await?.entries;
            records
                .extend(entries.into_iter().map(|(key, it)| (key, it.value)).filter(|it| !it.1.is_empty()));
        }
        Ok(records)
    }

    /// Revokes each token that a `later` export has as revoked. If that `is_whole`, a token that it lacks has ended too.
    pub fn with_revocations(
        env: &Env,
        mut records: AccessRecords,
        later: AccessRecords,
        is_whole: bool,
    ) -> Result<AccessRecords> {
        let later = BTreeMap::from_iter(later);
        for (key, value) in records.iter_mut().filter(|(key, _)| key.starts_with(TokenRecord::FOLDER)) {
            let found = later.get(key).map(|it| migration::decode::<TokenRecord>(it)).transpose()?;
            if found.map_or(is_whole, |it| it.description.revoked) {
                let mut token: TokenRecord = migration::decode(value)?;
                token.description.revoked = true;
                *value = migration::encode(env.level(), &token)?.into();
            }
        }
        Ok(records)
    }

    /// Waits for the registry for as long as it takes. It does nothing once that has a cluster.
    pub async fn import_with_quotas(
        registry: &Registry,
        records: AccessRecords,
        suspends: bool,
    ) -> Result<()> {
        if registry.find_cluster().await?.is_some() {
            return Ok(());
        }
        let imports = stream::iter(records).map(|(key, value)| import(registry, key, value, suspends));
        imports.buffer_unordered(CONCURRENT_IMPORTS).try_collect().await
    }

    pub fn not_suspended_among(records: &AccessRecords) -> Result<Vec<TokenId>> {
        let tokens = records.iter().filter(|(key, _)| key.starts_with(TokenRecord::FOLDER));
        let tokens: Vec<TokenRecord> =
            tokens.map(|(_, value)| migration::decode(value)).collect::<Result<_>>()?;
        Ok(tokens.iter().filter(|it| !it.description.suspended).map(|it| it.hash.id()).collect())
    }
}

async fn import(registry: &Registry, key: String, value: Bytes, suspends: bool) -> Result<()> {
    match (key.strip_prefix(TokenRecord::FOLDER), key.strip_prefix(QuotaRecord::FOLDER)) {
        (Some(_), _) => {
            let mut token: TokenRecord = migration::decode(&value)?;
            token.description.suspended |= suspends;
            match token.belongs_at(&key[TokenRecord::FOLDER.len()..]) {
                true => registry.put(&token.hash.id(), &token).await,
                false => Ok(()),
            }
        }
        (_, Some(key)) => registry.put(key, &migration::decode::<QuotaRecord>(&value)?).await,
        _ => Err(Error::Damaged(format!("a backup has {key:?} among its tokens and quotas"))),
    }
}
