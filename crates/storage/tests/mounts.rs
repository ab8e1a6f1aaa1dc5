//! A folder whose mount hangs or fails.

use std::fs::{self, File};
use std::time::Duration;

use anabranch_model::Error;
use anabranch_platform::Env;
use anabranch_storage::Location;
use futures::FutureExt;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::task::{spawn_blocking, unconstrained};

/// To open a named pipe blocks until it has a writer.
#[tokio::test]
async fn calls_that_hang_leave_threads_for_other_work() {
    let (env, folder) = (Env::real(), tempfile::tempdir().unwrap());
    let store = Location::Directory(folder.path().into()).connect(&env).unwrap();
    let pipe = folder.path().join("hung");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    for _ in 0..600 {
        assert!(unconstrained(store.get("hung", 0..1)).now_or_never().is_none());
    }
    let other_work = env.timeout(Duration::from_secs(20), spawn_blocking(|| ())).await;

    // It stays open, for any thread that has found the pipe and not yet begun to wait.
    std::mem::forget(File::options().read(true).write(true).open(&pipe).unwrap());
    fs::remove_file(pipe).unwrap();
    assert!(other_work.is_some(), "the folder took every thread");
    store.put("later", vec!["stored".into()]).await.unwrap();
    assert_eq!(store.get("later", 0..6).await.unwrap(), "stored");
}

/// A link to itself fails every call, as a broken mount does.
#[tokio::test]
async fn a_folder_that_fails_at_the_start_is_used_once_it_is_back() {
    let (env, folder) = (Env::real(), tempfile::tempdir().unwrap());
    let mount = folder.path().join("mount");
    std::os::unix::fs::symlink(&mount, &mount).unwrap();
    let store = Location::Directory(mount.clone()).connect_despite_outage(&env).await.unwrap();
    assert!(matches!(store.get("object", 0..4).await, Err(Error::Unavailable(_))));
    assert!(matches!(store.list("").await, Err(Error::Unavailable(_))));

    fs::remove_file(&mount).unwrap();
    fs::create_dir(&mount).unwrap();
    fs::write(mount.join("object"), "kept").unwrap();
    assert_eq!(store.get("object", 0..4).await.unwrap(), "kept");
}

#[tokio::test]
async fn a_path_that_cannot_be_a_folder_is_no_outage() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for path in [file.path().into(), file.path().join("below")] {
        let opened = Location::Directory(path).connect_despite_outage(&Env::real()).await;
        assert!(matches!(opened, Err(Error::Invalid(_))));
    }
}

/// No folder can be made in `/proc`, which says "not found", as autofs does of a mount that has failed.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_folder_that_is_not_found_even_to_create_it_is_an_outage() {
    let location = Location::Directory("/proc/no-such-mount/objects".into());
    let store = location.connect_despite_outage(&Env::real()).await.unwrap();
    assert!(matches!(store.list("").await, Err(Error::Unavailable(_))));
}
