//! Spoils a backup's files. If it is then called whole, every file that it needs must be as it was written.
//!
//! An index is also bent behind its checksum, and names are made up. Neither may make a listing of the backups panic.

use std::sync::Arc;

use anabranch_backup::{Backup, Contents, Kind, Progress, Run, Target, verify};
use anabranch_model::{Error, Sequence};
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_storage::file_store::FileStore;
use anabranch_world::World;

use crate::Dice;

const CHECKSUM_BYTES: usize = 4;

pub fn files(mut dice: Dice) {
    World::run(0, async |world| {
        let deployment = Deployment::start(&world, Tuning { hosts: 1, ..Tuning::default() }).await;
        let (client, env, progress) = (deployment.client().await, world.env(), Progress::default());
        let target = Target::new(&env, Arc::new(FileStore::new(&env, &deployment.file_stores())), None);
        let back_up = async {
            let stream = client.create_stream("a", 2, Default::default()).await?;
            stream.named_writer("till").await?.write(Sequence(3), "key", "event").await?.await?;
            Run::start(&client, &target, Kind::Single, &progress).await?.back_up().await
        };
        let saved = deployment.finish("a backup", back_up).await;
        let (index, folder) = (saved.backup.name, format!("cluster-{}/", saved.backup.heir()));
        let needed = || {
            let all = deployment.backend.objects().into_iter();
            Vec::from_iter(all.filter(|(name, _)| name.starts_with(&folder) || *name == index.to_string()))
        };
        let written = needed();

        let mut bent = written[0].1[..written[0].1.len() - CHECKSUM_BYTES].to_vec();
        for _ in 0..dice.below(20) {
            let next = dice.bend_bytes(&bent);
            if Backup::decode(index, &next).and_then(|it| it.summary()).is_ok() {
                bent = next;
            }
            let mut name = index.to_string().into_bytes();
            dice.spoil(&mut name);
            let name = String::from_utf8_lossy(&name);
            assert!(Contents::of([&name]).backups().all(|it| it.to_string() == name));
        }

        for _ in 0..dice.below(3) {
            deployment.backend.damage(&dice.pick(&written).0, |bytes| match dice.below(5) {
                0 => bytes.truncate(dice.below(bytes.len())),
                1 => bytes.extend(dice.bytes(64)),
                2 => *bytes = dice.pick(&written).1.to_vec(),
                _ => dice.spoil(bytes),
            });
        }
        let check = async {
            verify(&target, &Backup::find(&target, &target.contents().await?, None).await?, &progress).await
        };
        match check.await {
            Ok(problems) => assert_eq!(problems.is_empty(), needed() == written, "{problems:?}"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)) && needed() != written, "{error}"),
        }
    });
}
