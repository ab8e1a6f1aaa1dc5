//! Reads streams to a cut, and notes all of it in the history.

use anabranch_client::{Client, ReadOptions, Start, Stream};
use anabranch_model::{Position, Result};

use super::history::{History, Reading, TakenCut};
use super::{Deployment, Truth};

impl History {
    pub async fn cut(&self, client: &Client, streams: &[Stream]) -> Result<TakenCut> {
        let asked = self.now();
        let cut = client.cut(&Vec::from_iter(streams)).await?;
        Ok(self.note_cut(Some(asked), cut.positions))
    }

    pub async fn head(&self, stream: &Stream) -> Result<Position> {
        let head = stream.head().await?;
        self.note_cut(None, vec![head.clone()]);
        Ok(head)
    }

    /// The reading is held to end at `until`, wherever the reader says that it is.
    pub async fn read(&self, stream: &Stream, from: Position, until: Position) -> Result<Reading> {
        let reading = self.begin_reading(from.clone());
        let options = ReadOptions { from: Start::At(from), until: Some(until.clone()), ..Default::default() };
        let mut reader = stream.reader(options).await?;
        while let Some(events) = reader.next_batch().await? {
            self.note_read(reading, &events, reader.position());
        }
        self.note_read(reading, &[], until);
        Ok(self.reading(reading))
    }

    /// All that `streams` have before `cut`, which is of the same streams.
    pub async fn truth_at(&self, streams: &[Stream], cut: TakenCut) -> Result<Truth> {
        let mut readings = Vec::new();
        for (stream, until) in streams.iter().zip(&cut.positions) {
            readings.push(self.read(stream, self.head(stream).await?, until.clone()).await?);
        }
        Ok(Truth { cut, streams: readings, trimmed: None, stages: Vec::new(), administration: None })
    }

    /// Checks every promise against what `streams` hold now, and gives the number of events there.
    pub async fn audit(&self, deployment: &Deployment, client: &Client, streams: &[Stream]) -> usize {
        let read = async { self.truth_at(streams, self.cut(client, streams).await?).await };
        let truth = deployment.finish("reading everything", read).await;
        self.check(&truth);
        truth.streams.iter().map(|reading| reading.events.len()).sum()
    }
}
