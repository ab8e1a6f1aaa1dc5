//! Named writers that give one number several keys. Whichever is stored, each number must be stored exactly once.

use anabranch_client::{Result, ScalePlan, Sequence, Stream};

use super::Claims;
use crate::load::actor::{Actor, Life, Temper};
use crate::record::Claimant::{self, RacingKeys, SpacedNumbers, UnflushedNumbers, UnusedNumbers};

pub struct Renumberer {
    case: Claimant,
    claims: Claims,
}

impl Renumberer {
    pub fn all(prefix: &str, temper: Temper) -> impl Iterator<Item = Self> {
        [RacingKeys, UnflushedNumbers, SpacedNumbers].into_iter().map(move |case| Self {
            case,
            claims: Claims::new(format!("{prefix}-{temper:?}-{case:?}").to_lowercase()),
        })
    }
}

/// One opening of a name. Its keys depend on `shift`, and every event holds the tag.
struct Opening<'a> {
    name: &'a str,
    tag: &'a str,
    numbers: &'a [u64],
    shift: u64,
}

impl Opening<'_> {
    async fn write(&self, stream: &Stream, flushes: bool) -> Result<u64> {
        let (mut writer, mut acks) = (stream.named_writer(self.name).await?, Vec::new());
        for &number in self.numbers {
            acks.push(writer.write(Sequence(number), (number + self.shift).to_le_bytes(), self.tag).await?);
        }
        futures::future::try_join_all(acks).await?;
        if flushes {
            writer.flush().await?;
        }
        Ok(writer.counts().stored)
    }
}

impl Actor for Renumberer {
    fn name(&self) -> String {
        format!("renumberer with {:?}", self.case)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, case, claims) = (life.now(), self.case, &mut self.claims);
        claims.read_back(life).await?;
        let one = life.client.stream(&claims.name).await?;
        let other = life.shared.connect(life.temper).await?.stream(&claims.name).await?;
        let (events, [name, between]) = (life.rng.u64(1..40), [(); 2].map(|()| claims.new_tag()));
        let numbers: Vec<_> =
            (1..=events).map(|it| if case == SpacedNumbers { it * 10 } else { it }).collect();
        let opening = |shift| Opening { name: &name, tag: &name, numbers: &numbers, shift };
        // This stands if the actor is killed, or a write fails.
        claims.add(&name, case, 0..=events, format!("{events} numbers were written with several keys"));

        let (first, second) = (opening(0), opening(1));
        let mut stored = Vec::new();
        if case == RacingKeys {
            let (first, second) = tokio::join!(first.write(&one, true), second.write(&other, true));
            stored.extend([first, second]);
        } else if case == UnflushedNumbers && life.rng.bool() {
            // Some of its events may still be on their way when the next opening writes.
            let span = std::time::Duration::from_millis(life.rng.u64(..60));
            tokio::time::timeout(span, first.write(&one, false)).await.ok();
        } else {
            stored.push(first.write(&one, case == SpacedNumbers).await);
        }
        if life.one_in(4) {
            other.scale(ScalePlan::To(life.rng.u32(1..7))).await.ok();
        }
        stored.push(Ok(opening(2).write(&other, true).await?));
        let words =
            format!("{events} numbers were written with several keys, and {stored:?} counted as stored");
        claims.add(&name, case, events..=events, words);

        if case == SpacedNumbers {
            let numbers: Vec<_> = numbers.iter().map(|number| number - 5).collect();
            let stored =
                Opening { name: &name, tag: &between, numbers: &numbers, shift: 0 }.write(&one, true).await?;
            let words = format!("of {events} numbers between those, {stored} were counted as stored");
            claims.add(&between, UnusedNumbers, events..=events, words);
        }
        life.progressed(began);
        life.pause(0..300).await;
        Ok(())
    }
}
