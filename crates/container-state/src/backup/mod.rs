//! What a backup keeps of a container's events. `copy` lays them out as the container's own objects would be, and
//! `objects` names those.

mod copy;
mod objects;

use anabranch_model::Error;

pub use self::copy::{Copied, NewObject, StreamCopy, Wanted};
pub use self::objects::{BackupObject, Uploader, cluster_folder, open_file, seal_file};

pub fn has_gone_back() -> Error {
    Error::Invalid(
        "the cluster lacks events that its last backup here has, as after a start from old disks; keep that backup, \
         and give the next another location"
            .into(),
    )
}
