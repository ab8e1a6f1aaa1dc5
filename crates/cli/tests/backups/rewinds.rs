//! A reader with a backlog has seen events that the backup lacks.

use anabranch_processes::{Plan, Role};
use anyhow::Result;

use crate::backups::rig::Desk;

#[test]
fn a_position_beyond_the_backup_is_rewound_by_a_command_or_over_http_and_keeps_its_backlog() -> Result<()> {
    let desk = Desk::new(false)?;
    let old = desk.site(|plan| plan)?;
    let write = |numbers| {
        format!("seq {numbers} | jq -c '{{key: tostring, data: tostring}}' | anabranch write payments --json")
    };
    let half = |end| format!("anabranch position divide $(anabranch cut payments) 2 | {end} -n 1");
    old.run(&format!("anabranch stream create payments --segments 3; {}", write("100")))?;
    let behind = old.run(&half("tac | tail"))?;
    old.run(&format!("{}; anabranch backup --to backups", write("101 200")))?;
    let backlog = old.run(&format!("anabranch read payments --share 0/2 --from {behind} | sort"))?;
    assert!(!backlog.is_empty());
    old.run(&write("201 300"))?;
    let position = old.run(&format!("anabranch position join {behind} $({})", half("tail")))?;

    let mut new = desk.site(|plan| Plan {
        skips_init: true,
        long_term: Some(desk.path("storage")),
        http: Some(Default::default()),
        ..plan
    })?;
    new.run("anabranch restore backups --registry $NEW_REGISTRY --long-term $NEW_STORAGE")?;
    new.refuses(&format!("anabranch read payments --from {position}"), "anabranch position rewind");
    let read = format!("anabranch read payments --from $(anabranch position rewind {position}) | sort");
    assert_eq!(new.run(&read)?, backlog);

    let host = new.cluster.node(Role::Host, 0).http.clone().expect("every node serves HTTP");
    let get = format!("curl -sS --noproxy '*' 'http://{host}/v1/streams/payments/events?from={position}'");
    assert!(new.run(&get)?.contains("rewind=true"));
    assert_eq!(new.run(&format!("{get}'&rewind=true' | jq -r '.events[].data' | sort"))?, backlog);
    Ok(())
}
