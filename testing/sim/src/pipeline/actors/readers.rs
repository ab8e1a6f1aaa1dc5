//! Readers that follow a stream, that catch up with it, and that go from one cut to another.

use std::time::Duration;

use anabranch_client::{ReadOptions, Start};
use anabranch_model::{KeyRange, Result};

use super::super::tuning::millis;
use super::Actor;
use crate::Chance;

impl Actor {
    /// Each `next_batch` may be cancelled, and a second reader goes on from where the first stopped.
    pub(super) async fn follow(&mut self) -> Result<()> {
        let (stream, history) = (self.open_any().await?, self.play.history.clone());
        let shares: Vec<_> = KeyRange::ALL.divide(self.rng.pick(&[1, 1, 3])).collect();
        let mut options = ReadOptions {
            from: self.rng.pick(&[Start::Head, Start::Tail, Start::Tail]),
            keys: self.rng.pick(&shares),
            linger: millis(&mut self.rng, &[0, 100]),
            buffer_bytes: self.rng.pick(&[1, 16 << 20]),
            ..ReadOptions::default()
        };
        for _ in 0..2 {
            let mut reader = stream.reader(options.clone()).await?;
            let reading = history.begin_reading(reader.position());
            let longest =
                if self.play.is_calm() { Duration::from_millis(300) } else { Duration::from_secs(3) };
            let until = self.env.now() + longest.mul_f64(self.rng.f64());
            while let Some(left) = until.checked_duration_since(self.env.now()).filter(|it| !it.is_zero()) {
                let events = self.env.timeout(left, reader.next_batch()).await.transpose()?.flatten();
                history.note_read(reading, &events.unwrap_or_default(), reader.position());
                self.pause().await;
            }
            options.from = Start::At(reader.position());
        }
        Ok(())
    }

    pub(super) async fn read_between_cuts(&mut self) -> Result<()> {
        let history = self.play.history.clone();
        let mut streams = vec![self.open_any().await?, self.open_any().await?, self.open_any().await?];
        streams.sort_by_key(|stream| stream.id());
        streams.dedup_by_key(|stream| stream.id());
        let at = self.rng.usize(..streams.len());
        let from = match self.rng.one_in(3) {
            true => history.head(&streams[at]).await?,
            false => history.cut(&self.client, &streams).await?.positions.swap_remove(at),
        };
        self.pause().await;
        let until = history.cut(&self.client, &streams).await?.positions.swap_remove(at);
        history.read(&streams[at], from, until).await.map(drop)
    }
}
