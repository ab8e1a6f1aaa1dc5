//! Resetting a reader group, and joining one that reads several streams.

use anabranch_model::{Cut, Error, Result, Timestamp, Token};
use anabranch_wire::calls::control::{GroupDescription, RequestId, RequestReport, ResetGroup, StateReset};
use parking_lot::Mutex;

use crate::{Client, Stream, Worker, WorkerOptions, expired, group_start, parse_time, position};

#[derive(Clone, Debug, Default)]
pub enum ResetTo {
    #[default]
    Head,
    Tail,
    /// The first events of this time or later, or so much earlier that no transaction is split.
    Time(Timestamp),
    /// It must have a position in each of the group's sources.
    Cut(Cut),
}

impl ResetTo {
    /// Takes `head`, `tail`, a cut, or a time as for [`parse_time`].
    pub fn parse(text: &str, now: Timestamp) -> Result<Self> {
        let unknown = |error| Error::Invalid(format!("{error}, nor head, tail or a cut"));
        Ok(match (text, text.parse()) {
            ("head", _) => Self::Head,
            ("tail", _) => Self::Tail,
            (_, Ok(Token(cut))) => Self::Cut(cut),
            (_, Err(_)) => Self::Time(parse_time(text, now).map_err(unknown)?),
        })
    }
}

#[derive(Clone, Debug, Default)]
pub struct ResetOptions {
    pub to: ResetTo,
    /// A group that has keyed state is refused without this.
    pub state: Option<StateReset>,
    /// Makes every check, and changes nothing.
    pub dry_run: bool,
}

#[derive(Clone, Debug)]
pub struct ResetOutcome {
    /// The group just as the reset found it. `None` if the controller no longer has that on record.
    pub before: Option<GroupDescription>,
    pub after: GroupDescription,
}

impl Client {
    /// As [`Stream::worker`], for a stage with several sources. A worker gets each of its keys' events from all of them,
    /// in order within each source, and in no set order between them. [`Batch::source`](crate::Batch::source) says which.
    pub async fn worker(&self, group: &str, sources: &[&Stream], options: WorkerOptions) -> Result<Worker> {
        Worker::join(sources, group.parse()?, options).await
    }

    /// Moves a group that has no members, and describes it as it then is, or after a dry run as it would be.
    pub async fn reset_group(&self, name: &str, options: ResetOptions) -> Result<GroupDescription> {
        Ok(self.reset_group_with_id(name, options, None).await?.after)
    }

    /// As [`Client::reset_group`], but it also says where the group was. A gateway's caller may bring its own id, as for
    /// [`Client::change`].
    pub async fn reset_group_with_id(
        &self,
        name: &str,
        options: ResetOptions,
        id: Option<RequestId>,
    ) -> Result<ResetOutcome> {
        let (group, mut sources) = (self.group(name).await?, Vec::new());
        for source in group.sources() {
            sources.push(self.stream(source.stream.as_str()).await?);
        }
        let (to, state, is_dry_run) = (
            group_start::resolve(&Vec::from_iter(&sources), &options.to).await?,
            options.state,
            options.dry_run,
        );
        if let ResetTo::Time(time) = options.to {
            for (source, position) in sources.iter().zip(&to) {
                Box::pin(expired::require_none_since(source, time, position)).await?;
            }
        }
        let request = |request_id| ResetGroup {
            request_id,
            group: group.name.clone(),
            to: to.clone(),
            state,
            is_dry_run,
            is_to_head: matches!(options.to, ResetTo::Head),
        };
        let last_id = Mutex::new(RequestId::default());
        let (mut after, before) = match is_dry_run {
            true => (self.hosts.query(&request(RequestId::default())).await?, Some(group)),
            false => {
                let noted_request = |id| {
                    *last_id.lock() = id;
                    request(id)
                };
                let after = self.change(id, noted_request).await?;
                (after, self.found_by_reset(last_id.into_inner(), group).await)
            }
        };
        position::name_cluster_in_group(&mut after, &self.hosts);
        Ok(ResetOutcome { before, after })
    }

    /// A worker may have committed and left since the group was `described`, so only the controller's report counts.
    async fn found_by_reset(&self, id: RequestId, described: GroupDescription) -> Option<GroupDescription> {
        let RequestReport::Reset { before, .. } = self.request_report(id).await.ok()?? else { return None };
        let positions =
            |group: &GroupDescription| Vec::from_iter(group.sources().into_iter().map(|it| it.position));
        // The report's lag is only by the hosts' last reports.
        let is_unchanged =
            positions(&before) == positions(&described) && before.changelog == described.changelog;
        Some(if is_unchanged { GroupDescription { members: Vec::new(), ..described } } else { *before })
    }
}
