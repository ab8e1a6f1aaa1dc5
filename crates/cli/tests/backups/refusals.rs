//! Damage and slips, each of which must be named before any cluster is created.

use std::fs;

use anyhow::Result;

use crate::backups::rig::Desk;

const RESTORE: &str = "anabranch restore backups --registry $NEW_REGISTRY --long-term $NEW_STORAGE";

#[test]
fn a_damaged_or_missing_object_is_named_and_the_next_backup_mends_it() -> Result<()> {
    let desk = Desk::new(false)?;
    let (old, new) = (desk.first_site()?, desk.waiting_site(1, "new")?);
    old.run("anabranch backup --to backups")?;
    let object = desk.an_object_in("backups")?;
    let (name, mut bytes) = (object.file_name().unwrap().to_str().unwrap(), fs::read(&object)?);
    bytes[100] ^= 1;
    fs::write(&object, bytes)?;
    old.refuses("anabranch backup verify backups", &format!("{name} is not intact"));
    new.refuses(RESTORE, &format!("{name} is not intact"));
    fs::remove_file(&object)?;
    old.refuses("anabranch backup verify backups", &format!("{name} is missing"));
    new.refuses(RESTORE, "backup 1 is incomplete");
    new.refuses("anabranch restore backups --in-place --registry $NEW_REGISTRY", "backup 1 is incomplete");

    old.run("anabranch backup --to backups; anabranch backup verify backups")?;
    assert!(new.run(RESTORE)?.contains("has been restored from backup 2"));
    assert_eq!(new.payments()?, 1000);
    Ok(())
}

#[test]
fn a_damaged_index_is_never_passed_over_for_an_older_backup() -> Result<()> {
    let desk = Desk::new(false)?;
    let (old, new) = (desk.first_site()?, desk.waiting_site(1, "new")?);
    old.run(
        "anabranch backup --to backups; echo 1001 | anabranch write payments; anabranch backup --to backups",
    )?;
    old.run("truncate -s -1 backups/backups/index-2-*")?;
    assert!(old.run("anabranch backup list backups")?.contains("is not intact"));
    old.refuses("anabranch backup prune backups --keep-last 1", "nothing has been pruned");
    new.refuses(RESTORE, "is not intact");
    new.refuses(&format!("{RESTORE} --number 3"), "no complete backup 3");
    new.run(&format!("{RESTORE} --number 1"))?;
    assert_eq!(new.payments()?, 1000);
    Ok(())
}

#[test]
fn the_wrong_location_registry_or_storage_is_refused() -> Result<()> {
    let desk = Desk::new(false)?;
    let (old, new) = (desk.first_site()?, desk.waiting_site(1, "new")?);
    new.refuses(RESTORE, "there is no folder backups");
    new.refuses(&format!("mkdir backups; {RESTORE}"), "holds no backups");
    old.run("anabranch backup --to backups")?;
    old.refuses(RESTORE, "the registry already holds cluster");
    new.refuses(
        &format!("NEW_STORAGE=elsewhere; {RESTORE} --wait 3s"),
        "a host to find the backup in its long-term storage",
    );
    new.refuses("anabranch status --wait 1s", "anabranch init");

    new.run(RESTORE)?;
    assert!(new.run(RESTORE)?.contains("had already been restored"));
    new.refuses("anabranch backup --to backups", "this location of backups belongs to cluster");
    Ok(())
}

#[test]
fn an_emptied_folder_is_known_by_any_spelling() -> Result<()> {
    let desk = Desk::new(false)?;
    let site = desk.first_site()?;
    site.run("mkdir -p other mount/2027; ln -s mount link; ln -s 2027 mount/current")?;
    site.run("anabranch backup --to mount/current; rm -r mount/*")?;
    for spelling in ["mount/current", "other/../mount/2027", "link/2027"] {
        site.refuses(&format!("anabranch backup --to {spelling}"), "emptied or unmounted");
    }
    Ok(())
}

#[test]
fn a_mistyped_address_is_not_taken_for_a_local_folder() -> Result<()> {
    let desk = Desk::new(false)?;
    let site = desk.first_site()?;
    for slip in
        ["s3:/bucket/p", "S3:bucket", "s3//bucket", "gs:/bucket", "file-store:a:1", "arn:aws:s3:::bucket"]
    {
        site.refuses(&format!("anabranch backup --to {slip}"), "is not a folder");
    }
    site.run("anabranch backup --to ./s3:/folder; anabranch backup --to 2027-01-08T18:00").map(drop)
}
