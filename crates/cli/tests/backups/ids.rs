//! Clusters that come from one backup share no id of anything newer.

use anyhow::Result;

use crate::backups::rig::Desk;

#[test]
fn promoted_copies_of_a_location_give_out_different_ids() -> Result<()> {
    let desk = Desk::new(false)?;
    desk.first_site()?.run("anabranch backup --to standby; cp -r standby copy")?;
    let ids_from = |location| {
        let site = desk.waiting_site(1, location)?;
        let ids = [
            &format!(
                "anabranch restore {location} --in-place --registry $NEW_REGISTRY --json | jq -e .cluster"
            ),
            "echo 1001 | anabranch write payments --key new >&2; anabranch read payments --key new --json | jq -e .stored.id",
            "anabranch txn begin | tee txn",
            "anabranch txn commit $(cat txn) --writes 0 --json | jq -e .commit",
        ];
        let ids = ids.into_iter().map(|script| site.run(script)).collect::<Result<Vec<_>>>()?;
        assert_eq!(site.payments()?, 1001);
        anyhow::Ok(ids)
    };
    let (rehearsal, real) = (ids_from("copy")?, ids_from("standby")?);
    assert!(rehearsal.iter().zip(&real).all(|(a, b)| a != b), "{rehearsal:?} and {real:?}");
    Ok(())
}
