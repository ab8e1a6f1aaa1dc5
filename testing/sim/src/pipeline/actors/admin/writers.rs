//! Uses a writer's name, has the store forget it, and uses it again for other events under the same numbers.

use anabranch_model::Result;

use super::Actor;

impl Actor {
    /// It forgets a name only once all its events are saved, and writes again only once it has heard that it has.
    pub(super) async fn use_and_forget_name(&mut self) -> Result<()> {
        if !self.memo().is_unfinished {
            futures::future::join_all(self.send_outbox().await?).await.into_iter().collect::<Result<()>>()?;
            if self.rng.bool() {
                return Ok(());
            }
            self.change_memo(|memo| memo.is_unfinished = true);
        }
        let stream = self.play.outboxes.lock()[&self.name].stream;
        self.open(stream).await?.forget_writer(&self.name).await?;
        self.play.outboxes.lock().insert(self.name.clone(), self.empty_outbox(stream));
        self.change_memo(|memo| memo.is_unfinished = false);
        self.env.count("writer_name_forgotten");
        Ok(())
    }
}
