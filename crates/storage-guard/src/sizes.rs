//! Finds the objects that are shorter than their headers say, as an interrupted copy leaves them.
//!
//! A header also says how many bytes its maker had put for the stream before. So two headers give the total size of all
//! the objects between them, and the others are read only if a listing does not add up to that.

use anabranch_container_state::object::{
    HEADER_BYTES, Header, ObjectName, begins_like_an_object, is_cut_short,
};
use anabranch_model::{ContainerId, Error, Result};
use anabranch_storage::{LongTerm, UNKNOWN_SIZE};
use futures::StreamExt;
use futures::future::join;

use crate::tuning::BLOCK_FETCHES;

const MOST_FAILED_SERIES: usize = 4;

/// An object, and its size in a listing.
pub type Listed = (ObjectName, u64);

#[derive(Default)]
pub struct Survey {
    /// With any that have gone since the listing.
    pub cut_short: Vec<ObjectName>,
    /// A header could not be read, so there may be more.
    pub failure: Option<Error>,
}

/// Fails if the survey is incomplete.
pub async fn find_cut_short(storage: &dyn LongTerm, listed: &[Listed]) -> Result<Vec<ObjectName>> {
    let Survey { cut_short, failure } = survey(storage, listed, &|| ()).await;
    failure.map_or(Ok(cut_short), Err)
}

/// Goes on past a few series with failed reads. Any more mean an outage. `listed` is in the order of the names.
pub async fn survey(storage: &dyn LongTerm, listed: &[Listed], on_progress: &(impl Fn() + Sync)) -> Survey {
    let follows = |(a, _): &Listed, (b, _): &Listed| {
        (a.stream, a.maker, a.number.0.checked_add(1)) == (b.stream, b.maker, Some(b.number.0))
    };
    let searches =
        Vec::from_iter(listed.chunk_by(follows).map(|series| search(storage, series, on_progress)));
    let mut searches = futures::stream::iter(searches).buffered(BLOCK_FETCHES / 2);
    let (mut all, mut failures) = (Survey::default(), 0);
    while failures < MOST_FAILED_SERIES
        && let Some(Survey { cut_short, failure }) = searches.next().await
    {
        failures += usize::from(failure.is_some());
        all.cut_short.extend(cut_short);
        all.failure = all.failure.or(failure);
    }
    all
}

/// Halves the series for as long as it does not add up.
async fn search(storage: &dyn LongTerm, series: &[Listed], on_progress: &(impl Fn() + Sync)) -> Survey {
    let (mut cut_short, mut failure, mut parts) = (Vec::new(), None, vec![series]);
    let mut pass_over = |error| {
        failure = Some(error);
        Start::Unreadable
    };
    while let Some(part) = parts.pop() {
        on_progress();
        if let [(name, bytes)] = part {
            if is_cut_short(*bytes)
                || read_start(storage, &part[0]).await.unwrap_or_else(&mut pass_over).is_cut_short(*bytes)
            {
                cut_short.push(*name);
            }
            continue;
        }
        let (first, last) =
            join(read_start(storage, &part[0]), read_start(storage, &part[part.len() - 1])).await;
        let ends = (first.unwrap_or_else(&mut pass_over), last.unwrap_or_else(&mut pass_over));
        // Storage archives objects by age, so those in between could not be read either.
        if matches!(ends, (Start::Unreadable, Start::Unreadable)) {
            continue;
        }
        let listed_bytes: u64 = part.iter().map(|(_, bytes)| bytes).sum();
        if !matches!(ends, (Start::Header(first), Start::Header(last)) if first.bytes_before.wrapping_add(listed_bytes as u32) == last.end())
        {
            let (older, newer) = part.split_at(part.len() / 2);
            parts.extend([newer, older]);
        }
    }
    Survey { cut_short, failure }
}

/// `None` for a file that is half written, or is no object at all.
pub async fn header_if_whole(storage: &dyn LongTerm, listed: &Listed) -> Result<Option<Header>> {
    Ok(match read_start(storage, listed).await? {
        Start::Header(header) if [header.object_bytes, UNKNOWN_SIZE].contains(&listed.1) => Some(header),
        _ => None,
    })
}

enum Start {
    Header(Header),
    /// The object ends within its header, or has gone.
    Lacking,
    /// It is damaged, or an operator has put it in the place of a lost one. Readers get an error.
    Other,
    /// It is archived, or a search has passed over a failure to read it.
    Unreadable,
}

impl Start {
    fn is_cut_short(&self, listed_bytes: u64) -> bool {
        match self {
            Self::Header(header) => listed_bytes < header.object_bytes,
            Self::Lacking => true,
            Self::Other | Self::Unreadable => false,
        }
    }
}

async fn read_start(storage: &dyn LongTerm, (name, listed_bytes): &Listed) -> Result<Start> {
    let read = async || storage.get(&name.to_string(), 0..HEADER_BYTES).await;
    let start = match read().await {
        Err(Error::NotFound(_)) => return Ok(Start::Lacking),
        Err(Error::Unreadable(_)) => return Ok(Start::Unreadable),
        start => start?,
    };
    if let Some(header) = Header::decode(name, &start) {
        return Ok(Start::Header(header));
    }
    // One bad read must neither accuse an object nor clear it.
    if start.len() as u64 != HEADER_BYTES.min(*listed_bytes) || read().await? != start {
        return Err(Error::Unavailable(format!(
            "the long-term object {name} changes from one read to the next"
        )));
    }
    Ok(if *listed_bytes < HEADER_BYTES && begins_like_an_object(&start) {
        Start::Lacking
    } else {
        Start::Other
    })
}

/// A container's objects and their sizes, in the order of their names.
pub async fn list_objects(storage: &dyn LongTerm, container: ContainerId) -> Result<Vec<Listed>> {
    list_objects_under(storage, container, &ObjectName::folder(container)).await
}

/// The same, for those whose names begin with `prefix`.
pub async fn list_objects_under(
    storage: &dyn LongTerm,
    container: ContainerId,
    prefix: &str,
) -> Result<Vec<Listed>> {
    let listing = storage.list(prefix).await?.into_iter();
    Ok(listing.filter_map(|(name, bytes)| Some((ObjectName::parse(container, &name)?, bytes))).collect())
}
