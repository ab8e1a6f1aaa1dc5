//! Every command in docs/operate/backups.md, as it is written there, in a secure cluster.

use std::process::Command;

use anabranch_processes::{Port, wait_for};
use anyhow::Result;

use crate::backups::rig::Desk;

const DOCUMENT: &str = include_str!("../../../../docs/operate/backups.md");
const ALERTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/standby-alerts.yml");

#[test]
fn a_site_is_backed_up_lost_promoted_and_moved_back_as_the_document_says() -> Result<()> {
    let blocks = DOCUMENT.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let [back_up, restore, resume, unlock, follow, promote, move_clients, go_back] =
        Vec::from_iter(blocks)[..]
    else {
        panic!("the document has other commands than this test runs")
    };
    let (desk, port) = (Desk::new(true)?, Port::reserve()?);
    let old = desk.first_site()?;
    old.run("anabranch token create ops --admin '*' > token; mv token ops.token; anabranch client quota --for ops streams=777")?;
    let stolen = old.run("anabranch token create thief --read '*' --json | tee stolen | jq -r .id")?;
    old.run("anabranch stream delete payments; anabranch stream create payments --segments 3")?;
    let write = |last: u32| {
        format!("seq {last} > outbox; anabranch write payments --writer till-7 --resume < outbox")
    };
    old.run(&write(1000))?;
    assert!(old.run(back_up)?.contains("is whole"));
    let rehearsal = desk.waiting_site(1, "rehearsal")?;
    rehearsal.run(&format!("{} --keep-tokens", restore.trim_end()))?;
    assert_eq!(rehearsal.payments()?, 1000);
    assert!(rehearsal.run("anabranch client show ops")?.contains("777"));
    drop(rehearsal);

    let early = old.run("anabranch cut payments")?;
    old.run(&write(2000))?;
    let mut standby = old.start(&follow.replace("0.0.0.0:7483", port.address().as_str()))?;
    let ask = |path| old.run(&format!("curl -fsk --noproxy '*' https://{}/{path}", port.address()));
    wait_for("the standby's first backup", || Ok(ask("readyz").ok()))?;
    assert!(ask("metrics")?.contains("\nanabranch_backup_lag_seconds "));
    assert!(Command::new("promtool").args(["check", "rules", ALERTS]).output()?.status.success());
    standby.kill()?;
    old.run(&write(3000))?;
    old.run(&format!("anabranch token revoke {stolen}"))?;
    let late = old.run("anabranch cut payments")?;

    let new = desk.waiting_site(4, "standby")?;
    let said = new.run(promote)?;
    let (cut, issued) =
        (said.lines().last().unwrap(), said.split_whitespace().find(|it| it.starts_with("anb_")));
    let with_token = |token: &str| format!("unset ANABRANCH_TOKEN_FILE; export ANABRANCH_TOKEN={token};");
    new.refuses("anabranch read payments", "anabranch token resume");
    let listed = new.run(&format!("{} REVOKED_ID={stolen}\n{resume}", with_token(issued.unwrap())))?;
    assert_eq!(listed.lines().filter(|it| it.ends_with("suspended")).count(), 2, "{listed}");
    new.refuses(&format!("{} anabranch read payments", with_token("$(jq -r .token stolen)")), "revoked");
    new.refuses(&write(3000), "anabranch writer unlock");
    new.run(unlock)?;
    assert_eq!(new.payments()?, 2000);
    assert_eq!(new.run(&format!("anabranch read payments --from {early} | wc -l"))?, "1000");
    new.refuses(&format!("anabranch read payments --from {late}"), "beyond the backup");
    let replayed = new.run(&format!("CUT={cut}\n{move_clients}"))?;
    assert_eq!(replayed.lines().filter(|it| it.parse::<u32>().is_ok()).count(), 1000);
    assert_eq!(new.payments()?, 3000);
    let old_cut = new.run(&format!("{} --json | jq -r .source_cut", promote.trim_end()))?;
    assert_eq!(old.run(&format!("anabranch read payments --from {old_cut} | wc -l"))?, "1000");
    drop(old);

    let (home, last) = (desk.waiting_site(3, "way-back")?, new.run("anabranch cut payments")?);
    let (last_backup, promotion) = go_back.split_once('\n').unwrap();
    new.run(last_backup)?;
    home.run(promotion)?;
    home.run(&write(3500))?;
    assert_eq!(home.payments()?, 3500);
    for (position, rest) in [(early, "2500"), (last, "500")] {
        assert_eq!(home.run(&format!("anabranch read payments --from {position} | wc -l"))?, rest);
    }
    Ok(())
}
