//! Scales streams by hand, and creates and deletes one while others use it.

use anabranch_client::{ScalePlan, Stream};
use anabranch_model::{Error, KeyRange, Result, StreamMap};

use super::super::workload::DOOMED;
use super::Actor;
use crate::Chance;

impl Actor {
    pub(super) async fn scale(&mut self) -> Result<()> {
        let stream = match self.draw_changelog().await? {
            Some(changelog) => changelog,
            None => self.open_any().await?,
        };
        let mut map = stream.map().await?;
        for _ in 0..self.rng.pick(&[1, 1, 3]) {
            let plan = self.draw_plan(&map);
            map = match stream.scale(plan.clone()).await {
                // Another scale came first.
                Err(Error::Invalid(_)) if stream.describe().await?.summary.epoch > map.epoch => return Ok(()),
                scaled => scaled?,
            };
            if let ScalePlan::Replace { seal, .. } = plan {
                assert!(
                    map.segments.iter().all(|it| !seal.contains(&it.id)),
                    "{seal:?} are still in {map:?}"
                );
            }
        }
        Ok(())
    }

    async fn draw_changelog(&mut self) -> Result<Option<Stream>> {
        if !self.play.workload.has_state || self.rng.bool() {
            return Ok(None);
        }
        let names =
            Vec::from_iter(self.client.groups().await?.into_iter().filter_map(|group| group.changelog));
        let Some(name) = self.rng.choice(names) else { return Ok(None) };
        self.client.stream(name.as_str()).await.map(Some)
    }

    fn draw_plan(&mut self, map: &StreamMap) -> ScalePlan {
        let most_segments = self.play.workload.most_segments;
        if self.rng.bool() || map.segments.len() > most_segments as usize {
            return ScalePlan::To(self.rng.u32(1..=most_segments));
        }
        let first = self.rng.usize(..map.segments.len());
        let sealed = &map.segments[first..=self.rng.usize(first..map.segments.len())];
        let keys = sealed.iter().map(|it| Some(it.range)).reduce(|all, next| all?.join(next?)).flatten();
        let ranges: Vec<KeyRange> = keys.expect("neighbours meet").divide(self.rng.u32(1..=3)).collect();
        ScalePlan::Replace { seal: sealed.iter().map(|it| it.id).collect(), ranges }
    }

    pub(super) async fn create_and_delete(&mut self) -> Result<()> {
        let settings = self.play.workload.draw_settings(DOOMED, &mut self.rng);
        let stream = match self.client.create_stream(DOOMED, self.rng.u32(1..=3), settings).await {
            Err(Error::StreamExists(_)) => self.open(DOOMED).await?,
            created => created?,
        };
        if !self.play.is_calm() {
            self.rest().await;
            self.rest().await;
        }
        stream.delete().await
    }
}
