//! Looks names up, so that a slow name server delays a name's first use and no other.
//!
//! The C library waits 5 s for a name server that is lost before it asks the next, and callers give up sooner than that.
//! So a lookup outlives its caller, and its answer is used whenever the next one is late. Each name has at most one lookup
//! under way, on a thread of its own: lookups neither take the threads that files need, nor wait for them.
//!
//! A lookup costs several times as much as a write. So a process also keeps each name's latest answer, for any of its
//! clients that has no reason to doubt it.
#![expect(clippy::disallowed_methods, reason = "only the real machine has name servers")]

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anabranch_model::Address;
use dns_lookup::{AddrInfoHints, LookupErrorKind};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::{Mutex, RwLock};

/// Far more than a sound name server takes, and far less than a connection is given.
const LATE_AFTER: Duration = Duration::from_millis(100);

/// The kind of error that says nothing about the name, since no name server has answered.
const UNANSWERED: io::ErrorKind = io::ErrorKind::ResourceBusy;

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
/// Each with when its lookup began. No one waits for the lock, which a process that has forked may find held for ever.
type Answers = Arc<RwLock<BTreeMap<String, (SocketAddr, Instant)>>>;

static SYSTEMS_ANSWERS: LazyLock<Answers> = LazyLock::new(Answers::default);

#[derive(Clone)]
pub struct Resolver {
    look_up: Arc<LookUp>,
    answers: Answers,
    names: Arc<Mutex<BTreeMap<String, Name>>>,
}

#[derive(Default)]
struct Name {
    /// `None` once a name server has denied the name, since its address may pass to another machine.
    last_found: Option<Vec<SocketAddr>>,
    under_way: Option<Lookup>,
}

#[derive(Clone)]
struct Lookup {
    late_at: Instant,
    answer: Shared<oneshot::Receiver<Result<Vec<SocketAddr>, Arc<io::Error>>>>,
}

impl Resolver {
    pub fn of_system() -> Self {
        Self { answers: SYSTEMS_ANSWERS.clone(), ..Self::new(ask_the_system) }
    }

    fn new(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), answers: Answers::default(), names: Arc::default() }
    }

    /// What a lookup that began no earlier than `since` has found, if that is still the name's latest answer.
    pub fn resolved_since(&self, address: &Address, since: Instant) -> Option<SocketAddr> {
        address.as_str().parse().ok().or_else(|| {
            let (name, port) = name_and_port(address)?;
            let &(mut found, began) = self.answers.try_read()?.get(name)?;
            found.set_port(port);
            (began >= since).then_some(found)
        })
    }

    pub async fn resolve(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.as_str().parse() {
            return Ok(vec![numeric]);
        }
        let (name, port) = name_and_port(address).ok_or(io::ErrorKind::InvalidInput)?;
        let mut found = self.find(name).await?;
        found.iter_mut().for_each(|it| it.set_port(port));
        Ok(found)
    }

    /// The addresses of a name without a port. Their ports are 0.
    pub async fn find(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let (Lookup { late_at, answer }, last_found) = {
            let mut names = self.names.lock();
            let Name { last_found, under_way } = names.entry(name.into()).or_default();
            let lookup = under_way.take().map_or_else(|| self.start(name.into()), Ok)?;
            (under_way.insert(lookup).clone(), last_found.clone())
        };
        let answer = match last_found {
            Some(found) => tokio::time::timeout_at(late_at.into(), answer).await.unwrap_or(Ok(Ok(found))),
            None => answer.await,
        };
        answer.map_err(io::Error::other)?.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn start(&self, name: String) -> io::Result<Lookup> {
        let (Self { look_up, answers, names }, (sender, answer)) = (self.clone(), oneshot::channel());
        let began = Instant::now();
        std::thread::Builder::new().name("name-lookup".into()).spawn(move || {
            let found = look_up(&name).or_else(|error| {
                let last_found = names.lock().get(&name).and_then(|it| it.last_found.clone());
                last_found.filter(|_| error.kind() == UNANSWERED).ok_or(Arc::new(error))
            });
            if let Some(mut answers) = answers.try_write() {
                match found.as_ref().ok().and_then(|all| for_datagrams(all)) {
                    Some(found) => answers.insert(name.clone(), (found, began)),
                    None => answers.remove(&name),
                };
            }
            names.lock().insert(name, Name { last_found: found.clone().ok(), under_way: None });
            sender.send(found).ok();
        })?;
        Ok(Lookup { late_at: began + LATE_AFTER, answer: answer.shared() })
    }
}

/// The standard library would not say whether a failure is temporary.
fn ask_the_system(name: &str) -> io::Result<Vec<SocketAddr>> {
    let hints = AddrInfoHints { socktype: libc::SOCK_STREAM, ..AddrInfoHints::default() };
    match dns_lookup::getaddrinfo(Some(name), None, Some(hints)) {
        Ok(found) => found.map(|it| Ok(it?.sockaddr)).collect(),
        Err(error) if matches!(error.kind(), LookupErrorKind::Again) => {
            Err(io::Error::new(UNANSWERED, io::Error::from(error)))
        }
        Err(error) => Err(error.into()),
    }
}

fn name_and_port(address: &Address) -> Option<(&str, u16)> {
    address.as_str().rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)))
}

/// A connection tries each address in turn, but a datagram can go to only one.
pub(crate) fn for_datagrams(found: &[SocketAddr]) -> Option<SocketAddr> {
    found.iter().copied().min_by_key(SocketAddr::is_ipv6)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// A resolver whose lookups wait until the test answers them.
    struct Rig(Resolver, mpsc::Sender<Option<u8>>);

    fn at(machine: u8, port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, machine], port).into()]
    }

    impl Rig {
        fn new() -> Self {
            let (sender, answers) = mpsc::channel::<Option<u8>>();
            let answers = Mutex::new(answers);
            let next = move || answers.lock().recv().ok().flatten().ok_or(io::ErrorKind::NotFound);
            Self(Resolver::new(move |_| Ok(at(next()?, 0))), sender)
        }

        async fn resolve(&self, address: &str) -> Vec<SocketAddr> {
            let address = address.parse().unwrap();
            let found = tokio::time::timeout(Duration::from_secs(10), self.0.resolve(&address)).await;
            found.expect("it waited for the name server").unwrap()
        }

        fn ask_and_give_up(&self) -> Lookup {
            self.0.find("node.test").now_or_never();
            self.0.names.lock()["node.test"].under_way.clone().unwrap()
        }

        async fn answer_late(&self, machine: Option<u8>) {
            let lookup = self.ask_and_give_up();
            self.1.send(machine).unwrap();
            lookup.answer.await.unwrap().ok();
        }
    }

    #[tokio::test]
    async fn an_answer_that_came_too_late_serves_the_next_caller_at_any_port() {
        let rig = Rig::new();
        for machine in [1, 2] {
            rig.answer_late(Some(machine)).await;
            assert_eq!(rig.resolve("node.test:7400").await, at(machine, 7400));
            assert_eq!(rig.resolve("node.test:7401").await, at(machine, 7401));
        }
    }

    #[tokio::test]
    async fn callers_share_a_lookup_that_hangs() {
        let rig = Rig::new();
        assert!(rig.ask_and_give_up().answer.ptr_eq(&rig.ask_and_give_up().answer));
    }

    #[tokio::test]
    async fn a_name_that_is_gone_does_not_lead_to_its_old_address() {
        let rig = Rig::new();
        rig.answer_late(Some(1)).await;
        rig.answer_late(None).await;
        assert!(tokio::time::timeout(2 * LATE_AFTER, rig.0.find("node.test")).await.is_err());
    }

    #[tokio::test]
    async fn a_name_keeps_its_address_while_no_name_server_answers() {
        let answers = Mutex::new([Err(UNANSWERED), Ok(1), Err(UNANSWERED), Err(UNANSWERED)].into_iter());
        let resolver = Resolver::new(move |_| Ok(at(answers.lock().next().unwrap_or(Err(UNANSWERED))?, 0)));
        assert!(resolver.find("node.test").await.is_err());
        for _ in 0..3 {
            assert_eq!(resolver.find("node.test").await.unwrap(), at(1, 0));
        }
    }

    #[tokio::test]
    async fn the_latest_answer_serves_those_who_have_not_doubted_it_since() {
        let (rig, address, before) = (Rig::new(), "node.test:7400".parse().unwrap(), Instant::now());
        assert_eq!(rig.0.resolved_since(&address, before), None);
        rig.answer_late(Some(1)).await;
        assert_eq!(rig.0.resolved_since(&address, before), Some(at(1, 7400)[0]));
        assert_eq!(rig.0.resolved_since(&address, Instant::now()), None);
        rig.answer_late(None).await;
        assert_eq!(rig.0.resolved_since(&address, before), None);
    }

    #[tokio::test]
    async fn a_process_shares_its_answers() {
        let (address, before) = ("localhost:7400".parse().unwrap(), Instant::now());
        Resolver::of_system().resolve(&address).await.unwrap();
        assert!(Resolver::of_system().resolved_since(&address, before).unwrap().ip().is_loopback());
    }

    #[tokio::test]
    async fn a_numeric_address_needs_no_name_server() {
        assert_eq!(Rig::new().resolve("127.0.0.9:1").await, at(9, 1));
    }
}
