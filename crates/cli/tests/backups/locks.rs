//! What the command and the HTTP API make of the names that a restore has locked.

use anabranch_processes::{Plan, Role, wait_for};
use anyhow::Result;

use crate::backups::rig::Desk;

const RESTORE: &str = "anabranch restore backups --registry $NEW_REGISTRY --long-term $NEW_STORAGE --json";

#[test]
fn the_command_replays_a_locked_name_by_its_generation_and_only_then_forgets_it() -> Result<()> {
    let desk = Desk::new(false)?;
    let old = desk.first_site()?;
    let generation = old.run("anabranch writer open payments till-7")?;
    old.run("anabranch writer open payments idle; anabranch backup --to backups")?;
    let new = desk.waiting_site(1, "storage")?;
    new.run(&format!("{RESTORE} | jq -e '.names_locked and (.tokens_suspended or .token | not)'"))?;

    let replay = "seq 1500 | anabranch write payments --writer till-7 --resume";
    let forget = format!("anabranch writer forget payments till-7 --generation {generation}");
    for refused in [replay, &forget, "anabranch writer forget payments idle"] {
        new.refuses(refused, "anabranch writer unlock");
    }
    new.refuses("anabranch writer unlock payments till-8", "no writer named till-8");
    new.run(&format!("{replay} --generation {generation}; {forget}"))?;
    new.run("anabranch writer forget payments idle --force; anabranch writer open payments idle")?;
    new.run("seq 1501 1600 | anabranch write payments --writer till-7")?;
    assert_eq!(new.payments()?, 1600);
    Ok(())
}

#[test]
fn http_says_that_a_name_is_locked_and_has_each_cure() -> Result<()> {
    let desk = Desk::new(false)?;
    let old = desk.first_site()?;
    let [first, second] = ["a", "b"].map(|name| old.run(&format!("anabranch writer open payments {name}")));
    let (first, second) = (first?, second?);
    old.run("anabranch backup --to backups")?;
    let mut new = desk.site(|plan| Plan { skips_init: true, http: Some(Default::default()), ..plan })?;
    new.run("anabranch restore backups --registry $NEW_REGISTRY --long-term $NEW_STORAGE")?;

    let address = new.cluster.node(Role::Host, 0).http.clone().unwrap();
    let ask = |method, query: &str| {
        let url = format!("http://{address}/v1/streams/payments/writer{query}");
        new.run(&format!("curl -s --noproxy '*' -w %{{http_code}} -X {method} '{url}'")).unwrap()
    };
    let (a, b) = (format!("?writer=a&generation={first}"), format!("?writer=b&generation={second}"));
    for refusal in [ask("POST", "?writer=till-7"), ask("DELETE", &a)] {
        assert!(refusal.ends_with("409") && refusal.contains(r#""locked":true"#), "{refusal}");
    }
    assert!(ask("POST", &a).ends_with("200"));
    assert_eq!([ask("DELETE", &a), ask("DELETE", &format!("{b}&force=true"))], ["204"; 2]);
    assert_eq!(ask("POST", "/unlock?writer=till-7"), "204");
    assert!(ask("POST", "?writer=till-7").ends_with("200"));
    Ok(())
}

#[test]
fn a_standby_that_has_both_flags_is_promoted_with_no_decision() -> Result<()> {
    let desk = Desk::new(true)?;
    let old = desk.site(|plan| plan)?;
    old.run("anabranch token create ops --admin '*' > token; mv token ops.token")?;
    let write = |last: u32| format!("seq {last} | anabranch write payments --writer till-7 --resume");
    old.run(&format!("anabranch stream create payments; {}", write(1000)))?;
    old.run("printf '[backup]\\nnames-never-reused = true\\nkeep-tokens = true' > standby.toml")?;
    let mut standby = old.start("anabranch backup --follow --to standby --config standby.toml")?;
    let has_both =
        "anabranch backup list standby --json | jq -se 'last | .names_never_reused and .keep_tokens'";
    wait_for("a backup", || Ok(old.run(has_both).ok()))?;
    standby.kill()?;

    let new = desk.waiting_site(1, "standby")?;
    new.run("anabranch restore standby --in-place --registry $NEW_REGISTRY")?;
    new.run(&write(1500))?;
    assert_eq!(new.payments()?, 1500);
    Ok(())
}
