//! A folder that comes with a container's image, and so is on an overlay file system.

use std::path::Path;
use std::process::Command;

use anabranch_platform::{Disk, RealDisk};

const TEST: &str = "a_folder_that_came_with_an_image_has_the_same_identity_at_its_second_start";
const INSIDE: &str = "OVERLAID_FOLDER";
const MOUNT: &str = "mount -t tmpfs layers \"$0\" && cd \"$0\" && mkdir -p lower/data upper work merged \
                     && mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work,userxattr merged \
                     && sleep 0.1 && exec \"$@\"";

/// What follows runs in namespaces of its own, where `merged/data` is only in the lower layer.
fn on_an_overlay() -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", MOUNT, env!("CARGO_TARGET_TMPDIR")]);
    command
}

async fn start_in(folder: &Path, file: &str) -> u64 {
    let disk = RealDisk::lock(folder).unwrap();
    disk.allocate(file, 4096).await.unwrap();
    disk.identity().await.unwrap()
}

#[tokio::test]
async fn a_folder_that_came_with_an_image_has_the_same_identity_at_its_second_start() {
    if let Some(folder) = std::env::var_os(INSIDE) {
        assert_eq!(start_in(folder.as_ref(), "first").await, start_in(folder.as_ref(), "second").await);
    } else if on_an_overlay().arg("true").status().is_ok_and(|it| it.success()) {
        let program = std::env::current_exe().unwrap();
        let inside = on_an_overlay().arg(program).arg(TEST).env(INSIDE, "merged/data").output().unwrap();
        assert!(String::from_utf8_lossy(&inside.stdout).contains("ok. 1 passed"), "{inside:?}");
    } else {
        eprintln!("skipped: this user cannot mount an overlay");
    }
}
