//! Gives a backup the formats in which containers keep their events.

pub use anabranch_container::backup::seed::{ContainerSeed, SeedContext};
pub use anabranch_container_state::backup::{BackupObject, Uploader, cluster_folder, open_file, seal_file};
pub use anabranch_container_state::backup::{Copied, NewObject, StreamCopy, Wanted};
pub use anabranch_container_state::{SavedWriter, SavedWriters, visible_stream};
