//! Keeps the cut at which a restored cluster began, and what its backup may lack, in its long-term storage. The backup may go, and so may any stream.

use anabranch_client::Client;
use anabranch_host::backup::cluster_folder;
use anabranch_model::{ClusterId, Cut, Error, Result, Token, codec};
use anabranch_registry::Restoration;
use futures::{StreamExt, TryStreamExt, stream};

use crate::shortfall::Shortfall;
use crate::target::Target;
use crate::tuning::CONCURRENT_FILES;

const SHORTFALL: &str = "-shortfall";

pub(super) fn name(cluster: ClusterId, from: &Restoration) -> String {
    let (number, time) = from.backup;
    format!("{}restored-{cluster}-{number}-{}", cluster_folder(from.folder.unwrap_or(cluster)), time.0)
}

pub async fn save(storage: &Target, cluster: ClusterId, from: &Restoration, mut cut: Cut) -> Result<()> {
    cut.positions.sort_by_key(|it| it.stream);
    cut.positions.iter_mut().for_each(|it| it.cluster = Some(cluster));
    storage.write_file(&name(cluster, from), Token(cut).to_string().into()).await
}

pub async fn find(storage: &Target, client: &Client, from: &Restoration) -> Result<Cut> {
    match storage.read_file(&name(client.cluster(), from)).await {
        // Release 0.2.0 kept none.
        Err(Error::NotFound(_)) => of_living_streams(client).await,
        text => Ok(String::from_utf8_lossy(&text?).parse::<Token>()?.0),
    }
}

pub async fn save_shortfall(
    storage: &Target,
    cluster: ClusterId,
    from: &Restoration,
    it: &Shortfall,
) -> Result<()> {
    match *it == Shortfall::default() {
        true => Ok(()),
        false => storage.write_file(&(name(cluster, from) + SHORTFALL), codec::encode(it)).await,
    }
}

pub async fn find_shortfall(storage: &Target, cluster: ClusterId, from: &Restoration) -> Result<Shortfall> {
    match storage.read_file(&(name(cluster, from) + SHORTFALL)).await {
        Err(Error::NotFound(_)) => Ok(Shortfall::default()),
        encoded => codec::decode(&encoded?),
    }
}

async fn of_living_streams(client: &Client) -> Result<Cut> {
    let mut asks = Vec::new();
    for summary in client.streams().await? {
        asks.push(async move { client.stream(summary.name.as_str()).await?.restored_at().await });
    }
    let positions: Vec<_> = stream::iter(asks).buffered(CONCURRENT_FILES).try_collect().await?;
    let mut positions = Vec::from_iter(positions.into_iter().flatten());
    positions.sort_by_key(|it| it.stream);
    Ok(Cut { positions })
}
