//! Two processes that write the same numbers under one name at once, and a third that uses those numbers again.

use anabranch_client::{Result, Sequence, Stream, WriteCounts};

use super::Claims;
use crate::load::actor::{Actor, Life};
use crate::record::Claimant;

pub struct Namesakes(pub Claims);

impl Actor for Namesakes {
    fn name(&self) -> String {
        "namesakes".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let claims = &mut self.0;
        claims.read_back(life).await?;
        let one = life.client.stream(&claims.name).await?;
        let other = life.shared.connect(life.temper).await?.stream(&claims.name).await?;
        let (began, events) = (life.now(), life.rng.u64(1..60));
        let [name, first, second, third] = [(); 4].map(|()| claims.new_tag());
        let (first_counts, second_counts) = tokio::try_join!(
            write(&one, &name, &first, events, 0),
            write(&other, &name, &second, events, 0)
        )?;
        for (tag, counts) in [(first, first_counts), (second, second_counts)] {
            let words = format!("one of two writers of {events} events counted {counts:?}");
            // The range is empty if the two counts disagree.
            let stored = counts.stored..=events.saturating_sub(counts.skipped);
            claims.add(&tag, Claimant::SharedName, stored, words);
        }
        let counts = write(&one, &name, &third, events, 1).await?;
        let words = format!("{events} used numbers were written with other keys, and counted as {counts:?}");
        claims.add(&third, Claimant::UsedNumbers, 0..=0, words);
        life.progressed(began);
        life.pause(0..300).await;
        Ok(())
    }
}

async fn write(stream: &Stream, name: &str, tag: &str, events: u64, key_shift: u64) -> Result<WriteCounts> {
    let mut writer = stream.named_writer(name).await?;
    for number in 1..=events {
        writer.write(Sequence(number), (number + key_shift).to_le_bytes(), tag).await?;
        if fastrand::bool() {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
    writer.flush().await?;
    Ok(writer.counts())
}
