//! Takes a backup's cut, and fetches its catalog, which may need several replies.

use anabranch_client::Client;
use anabranch_model::{Error, Result};
use anabranch_wire::calls::control::{BackupCut, BeginBackupCut, BegunBackupCut, GetCatalogPart};

/// `None` if the leader has changed meanwhile.
pub async fn take(client: &Client) -> Result<Option<BackupCut>> {
    let BegunBackupCut { first_part, catalog_bytes, id } = client.query(&BeginBackupCut).await?;
    let mut catalog = Vec::from(first_part.catalog);
    while (catalog.len() as u64) < catalog_bytes {
        match client.query(&GetCatalogPart { id, offset: catalog.len() as u64 }).await {
            Err(Error::NotFound(_)) => return Ok(None),
            part => catalog.extend_from_slice(&part?),
        }
    }
    Ok(Some(BackupCut { cut: first_part.cut, catalog: catalog.into() }))
}
