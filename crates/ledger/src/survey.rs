//! Asks servers how they are doing, and makes candidates for a ledger of those that answer.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::NodeName;
use anabranch_registry::records::Member;
use anabranch_wire::calls::log_server::{Holdings, Survey};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::LogClient;
use crate::selection::{Candidate, ring};
use crate::window::{Follower, Health};

/// How long after it began a survey that has enough answers still waits for the rest.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(50);

pub(crate) type Answers = BTreeMap<NodeName, Holdings>;

impl LogClient {
    /// Surveys `servers`, until all have answered or failed, or `enough` have answered and a moment has passed.
    pub(crate) async fn survey(&self, survey: Survey, servers: Vec<NodeName>, enough: usize) -> Answers {
        let call = |name: NodeName| {
            let reply = self.prompt_peer(&name).ok()?.call(&survey);
            Some(reply.map(|reply| (name, reply)))
        };
        let mut calls: FuturesUnordered<_> = servers.into_iter().filter_map(call).collect();
        let mut answers = Answers::new();
        let mut stragglers_wait = self.env.sleep(STRAGGLERS_WAIT);
        loop {
            tokio::select! {
                biased;
                reply = calls.next() => match reply {
                    Some((name, Ok(holdings))) if self.is_current(&name, holdings.identity) => {
                        answers.insert(name, holdings);
                    }
                    Some(_) => {}
                    None => return answers,
                },
                () = &mut stragglers_wait, if answers.len() >= enough => return answers,
            }
        }
    }

    /// As [`LogClient::survey`], of every server in the registry.
    pub(crate) async fn survey_all(&self, survey: Survey, enough: usize) -> Answers {
        let servers = self.roster().keys().cloned().collect();
        self.survey(survey, servers, enough).await
    }

    /// The servers that answered, in ring order. Only those that are draining are shunned.
    pub(crate) fn candidates(&self, answers: &Answers) -> Vec<Candidate> {
        self.candidates_with(answers, &[])
    }

    /// As [`LogClient::candidates`]. A member that is taking appends need not have answered in time.
    pub(crate) fn candidates_with(&self, answers: &Answers, followers: &[Follower]) -> Vec<Candidate> {
        let roster = self.roster();
        let candidates = ring(&roster, &self.node.machine).into_iter().filter_map(|server| {
            let answered = answers.get(&server.name).map(|holdings| (holdings.identity, holdings.room));
            let following = followers
                .iter()
                .find(|follower| follower.member.server == server.name && follower.health == Health::Well)
                .map(|follower| (follower.member.identity, follower.room));
            let (identity, room) = answered.or(following)?;
            let member = Member { server: server.name.clone(), identity };
            Some(Candidate { member, machine: server.machine.clone(), room, shunned: server.draining })
        });
        candidates.collect()
    }
}
