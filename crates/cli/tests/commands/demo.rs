use std::time::Duration;

use anabranch_examples::Pace;

use crate::shell::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn the_demo_passes_its_audit() {
    let pace =
        Pace { commit_every: Duration::from_millis(250), commits_per_scene: 2, quiet_events_per_s: 200 };
    anabranch_examples::demo(BINARY.as_ref(), pace).await.unwrap();
}
