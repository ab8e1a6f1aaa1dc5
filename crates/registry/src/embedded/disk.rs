//! The store of a real registry: one redb file, written away from the runtime's thread.
//!
//! So heartbeats and reads go on during an fsync, and a slow disk is not taken for a dead registry.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_model::formats::REGISTRY_FILE;
use anabranch_model::{Error, Result, codec};
use async_trait::async_trait;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Rows, Store};

const FILE: &str = "registry.redb";
const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("rows");
const CACHE_BYTES: usize = 16 << 20;

pub struct DiskStore {
    folder: PathBuf,
    database: Arc<Database>,
}

impl DiskStore {
    /// Creates the folder if need be, and keeps other processes out of it.
    pub fn open(folder: &Path) -> Result<Self> {
        let unusable = |error: redb::Error| {
            Error::Invalid(format!("cannot use the data folder {}: {error}", folder.display()))
        };
        fs::create_dir_all(folder).map_err(|error| unusable(error.into()))?;
        let database = match Database::builder().set_cache_size(CACHE_BYTES).create(folder.join(FILE)) {
            Err(DatabaseError::DatabaseAlreadyOpen) => Err(Error::Invalid(format!(
                "the data folder {} is in use by another registry; stop that one, or choose another folder",
                folder.display()
            ))),
            opened => opened.map_err(|error| unusable(error.into())),
        }?;
        write(&database, &Rows::new()).and_then(|()| sync_names(folder, File::sync_all)).map_err(unusable)?;
        Ok(Self { folder: folder.into(), database: Arc::new(database) })
    }

    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let database = self.database.clone();
        let done =
            tokio::task::spawn_blocking(move || work(&database)).await.expect("the store does not panic");
        done.map_err(|error| Error::Damaged(format!("the registry in {}: {error}", self.folder.display())))
    }
}

#[async_trait]
impl Store for DiskStore {
    async fn load(&self) -> Result<Rows> {
        let rows = self.off_thread(read).await?;
        rows.into_iter().map(|(key, row)| Ok((key, codec::decode_versioned(REGISTRY_FILE, &row)?))).collect()
    }

    async fn save(&self, changes: Rows) -> Result<()> {
        self.off_thread(move |database| write(database, &changes)).await
    }
}

fn read(database: &Database) -> Result<Vec<(String, Vec<u8>)>, redb::Error> {
    let table = database.begin_read()?.open_table(TABLE)?;
    table.iter()?.map(|row| Ok(row.map(|(key, row)| (key.value().into(), row.value().into()))?)).collect()
}

fn write(database: &Database, changes: &Rows) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(TABLE)?;
    for (key, row) in changes {
        table.insert(key.as_str(), codec::encode_versioned(REGISTRY_FILE.version, row).as_slice())?;
    }
    drop(table);
    Ok(transaction.commit()?)
}

/// A new file survives a power cut only if its name is synced too, and that of each folder above it that may be new.
fn sync_names(folder: &Path, mut sync: impl FnMut(&File) -> io::Result<()>) -> Result<(), redb::Error> {
    let folder = folder.canonicalize()?;
    sync(&File::open(&folder)?)?;
    for parent in folder.ancestors().skip(1).filter_map(|parent| File::open(parent).ok()) {
        // A read-only file system above the folder has nothing to sync, and may say so with an error.
        sync(&parent).or_else(|error| match error.kind() {
            io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn every_folder_that_was_created_for_the_registry_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let (folder, mut synced) = (root.path().join("x/y/registry"), Vec::new());
        fs::create_dir_all(&folder).unwrap();
        sync_names(&folder, |file| file.metadata().map(|it| synced.push(it.ino()))).unwrap();
        for folder in folder.ancestors().take(4) {
            assert!(
                synced.contains(&folder.metadata().unwrap().ino()),
                "{} was not synced",
                folder.display()
            );
        }
    }
}
