//! Connects to whichever of a name's addresses answers first, after Happy Eyeballs (RFC 8305).
//!
//! Attempts overlap, so a silent address costs a quarter of a second. A caller may give up sooner than that, and a frozen
//! process still accepts connections. So the addresses take turns at being first, and those that have been silent come last.
#![expect(clippy::disallowed_methods, reason = "only the real machine's names have several addresses")]

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;

/// The RFC's. An overloaded cluster that is slow to accept is thus dialled at most four times a second for each caller.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// An address that has been silent gets another turn after this long. It also bounds what is kept.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Dialer(Mutex<BTreeMap<SocketAddr, LastAttempt>>);

#[derive(Clone, Copy)]
struct LastAttempt {
    began: Instant,
    was_silent: bool,
}

impl Dialer {
    /// Gives the first connection that is made, or the first error if all fail.
    pub async fn connect<T, F: Future<Output = io::Result<T>>>(
        &self,
        addresses: Vec<SocketAddr>,
        dial: impl Fn(SocketAddr) -> F,
    ) -> io::Result<T> {
        if let [only] = addresses[..] {
            return dial(only).await;
        }
        let (mut untried, mut attempts) = (self.in_order(addresses).into_iter(), FuturesUnordered::new());
        let mut failure = None;
        loop {
            attempts.extend(untried.next().map(|address| self.attempt(address, dial(address))));
            tokio::select! {
                biased;
                outcome = attempts.next() => match outcome {
                    Some(Ok(connection)) => return Ok(connection),
                    Some(Err(error)) => _ = failure.get_or_insert(error),
                    None => return Err(failure.unwrap_or(io::ErrorKind::AddrNotAvailable.into())),
                },
                () = tokio::time::sleep(ATTEMPT_DELAY), if untried.len() > 0 => {}
            }
        }
    }

    /// The families alternate. IPv4 is first, since a node that is given a name listens on its IPv4 address.
    fn in_order(&self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut last = self.0.lock();
        last.retain(|_, attempt| attempt.began.elapsed() < REMEMBERED_FOR);
        let was_silent = |address: &SocketAddr| last.get(address).is_some_and(|it| it.was_silent);
        addresses.sort_by_key(|address| (was_silent(address), last.get(address).map(|it| it.began)));
        let mut turns = [0; 2];
        addresses.sort_by_cached_key(|address| {
            let turn = &mut turns[usize::from(address.is_ipv6())];
            *turn += 1;
            // Of those that have all been silent, each must get its turn, whatever its family.
            (last.get(address).filter(|it| it.was_silent).map(|it| it.began), *turn, address.is_ipv6())
        });
        addresses
    }

    async fn attempt<T>(&self, address: SocketAddr, dialling: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let note = |was_silent| _ = self.0.lock().insert(address, LastAttempt { began, was_silent });
        let if_dropped = scopeguard::guard((), |()| note(true));
        let outcome = dialling.await;
        ScopeGuard::into_inner(if_dropped);
        note(false);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SILENT: u16 = 1;
    const REFUSES: u16 = 2;
    const ACCEPTS: u16 = 3;

    fn v4(machine: u8, port: u16) -> SocketAddr {
        ([127, 0, 0, machine], port).into()
    }

    fn v6(port: u16) -> SocketAddr {
        (std::net::Ipv6Addr::LOCALHOST, port).into()
    }

    /// Its port says what an address does.
    async fn dial(address: SocketAddr) -> io::Result<SocketAddr> {
        match address.port() {
            SILENT => std::future::pending().await,
            REFUSES => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Ok(address),
        }
    }

    /// For a caller that does not wait at all.
    fn at_once(dialer: &Dialer, addresses: &[SocketAddr]) -> Option<SocketAddr> {
        dialer.connect(addresses.to_vec(), dial).now_or_never()?.ok()
    }

    #[tokio::test]
    async fn a_silent_address_delays_one_connection_and_no_more() {
        let (dialer, addresses) = (Dialer::default(), [v4(1, SILENT), v4(2, REFUSES), v4(3, ACCEPTS)]);
        let first = tokio::time::timeout(Duration::from_secs(20), dialer.connect(addresses.to_vec(), dial));
        assert_eq!(first.await.expect("it waited for the silent one").unwrap(), addresses[2]);
        assert_eq!([(); 3].map(|()| at_once(&dialer, &addresses)), [Some(addresses[2]); 3]);
    }

    #[tokio::test]
    async fn a_caller_that_gives_up_early_comes_to_every_address() {
        let (dialer, addresses) = (Dialer::default(), [v4(1, SILENT), v4(2, SILENT), v6(ACCEPTS)]);
        assert_eq!([(); 3].map(|()| at_once(&dialer, &addresses)), [None, None, Some(addresses[2])]);
    }

    #[tokio::test]
    async fn addresses_that_accept_take_turns_since_one_may_be_frozen() {
        let (dialer, addresses) = (Dialer::default(), [1, 2, 3].map(|machine| v4(machine, ACCEPTS)));
        assert_eq!([(); 3].map(|()| at_once(&dialer, &addresses)), addresses.map(Some));
    }

    #[tokio::test]
    async fn a_node_is_reached_at_once_where_ipv6_is_dropped() {
        assert_eq!(at_once(&Dialer::default(), &[v6(SILENT), v4(1, ACCEPTS)]), Some(v4(1, ACCEPTS)));
    }

    #[tokio::test]
    async fn a_name_whose_addresses_all_refuse_fails_at_once() {
        let failure = Dialer::default().connect(vec![v6(REFUSES), v4(1, REFUSES)], dial).now_or_never();
        assert_eq!(failure.unwrap().unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}
