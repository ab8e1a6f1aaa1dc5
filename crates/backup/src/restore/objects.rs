//! Copies a backup's objects into a new cluster's long-term storage, and verifies each on its way.

use anabranch_host::backup::cluster_folder;
use anabranch_model::{ClusterId, Error, Result};
use anabranch_storage::Listing;
use futures::{StreamExt, TryStreamExt, stream};

use crate::index::Backup;
use crate::needs::{Fault, Needed, require_faultless};
use crate::progress::Progress;
use crate::target::Target;
use crate::tuning::CONCURRENT_OBJECTS;

/// `listing` is of the backup's folder. What an earlier try has copied is left as it is.
pub async fn copy(
    (target, backup, listing): (&Target, &Backup, &Listing),
    (storage, cluster): (&Target, ClusterId),
    progress: &Progress,
) -> Result<()> {
    let (old_folder, new_folder) = (backup.folder(), cluster_folder(cluster));
    let copied = storage.list(&new_folder).await?;
    let sized =
        Vec::from_iter(backup.objects().into_iter().map(|it| (it, listing[&format!("{old_folder}{it}")])));
    progress.begin("copying objects", sized.iter().map(|(_, bytes)| bytes).sum());
    let copy = |(object, bytes)| {
        let (target, storage, progress) = (target.clone(), storage.clone(), progress.clone());
        let (old_folder, name) = (old_folder.clone(), format!("{new_folder}{object}"));
        let (index, is_listed) = (backup.name, copied.get(&name) == Some(&bytes));
        target.env.clone().spawn(async move {
            if !(is_listed && storage.has(&name).await?) {
                let file = Needed::Object(object);
                match file.read(&target, &old_folder).await {
                    Err(Error::Damaged(what)) => {
                        require_faultless(&target, index, vec![Fault { file, what }]).await?
                    }
                    read => storage.put(&name, read?).await?,
                }
            }
            progress.advance(bytes as usize);
            Ok(())
        })
    };
    stream::iter(sized).map(copy).buffer_unordered(CONCURRENT_OBJECTS).try_collect().await
}
