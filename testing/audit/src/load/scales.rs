//! Splits and merges every stream's segments, all the time.

use anabranch_client::{KeyRange, Result, ScalePlan, Segment};

use super::actor::{Actor, Life};
use crate::event::Topic;
use crate::record::{Answer, Request};

const MOST_SEGMENTS: usize = 12;

pub struct Scaler;

impl Actor for Scaler {
    fn name(&self) -> String {
        "scaler".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        loop {
            life.pause(0..800 * life.slowdown().isqrt()).await;
            let topic = Topic::ALL[life.rng.usize(..Topic::ALL.len())];
            let stream = life.stream(topic);
            let plan = draw_plan(&mut life.rng, &stream.map().await?.segments);
            let (began, asking) = (life.now(), life.ask(Request::Scale(topic)));
            asking.answer(stream.scale(plan).await, |_| Answer::Done)?;
            life.progressed(began);
        }
    }
}

/// Half the plans redivide a few neighbours, so that old and new boundaries do not line up.
fn draw_plan(rng: &mut fastrand::Rng, segments: &[Segment]) -> ScalePlan {
    if rng.bool() || segments.len() >= MOST_SEGMENTS {
        return ScalePlan::To(rng.u32(1..MOST_SEGMENTS as u32));
    }
    let first = rng.usize(..segments.len());
    let sealed = &segments[first..segments.len().min(first + rng.usize(1..4))];
    let whole = sealed
        .iter()
        .map(|segment| segment.range)
        .reduce(|a, b| KeyRange::join(a, b).expect("they are neighbours"));
    let ranges = whole.expect("there is one at least").divide(rng.u32(1..5)).collect();
    ScalePlan::Replace { seal: sealed.iter().map(|segment| segment.id).collect(), ranges }
}
