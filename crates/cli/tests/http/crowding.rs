//! No stranger, and no one client, can shut others out of HTTP.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use anabranch_drills::Site;
use anabranch_model::{Resource, Right};
use anabranch_processes::{Plan, Role};

use crate::http::openapi::Api;
use crate::http::security::{secure_site, showing, status, token};
use crate::http::{address, site_with, wait_until};

const MIB: usize = 1 << 20;
/// More than a node keeps.
const STRANGERS: usize = 2300;

/// A request that lasts until this is dropped.
struct Lasting(Child);

impl Lasting {
    fn start(api: &Api, path: &str, flags: &[&str]) -> Self {
        let mut command = Command::new("curl");
        command.args(["-sN", "--noproxy", "*", "-m", "120"]).args(&api.flags).args(flags);
        command.arg(format!("{}/v1/streams/s/{path}", api.url));
        Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Sends so much of a body, and never its end.
    fn upload(api: &Api, bytes: usize) -> Self {
        let mut upload = Self::start(api, "events", &["-X", "POST", "-T", "-"]);
        upload.0.stdin.as_mut().unwrap().write_all(&vec![b'x'; bytes]).unwrap();
        upload
    }

    fn lines(&mut self) -> impl Iterator<Item = String> {
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap)
    }
}

impl Drop for Lasting {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Sockets that say nothing, stop within a TLS record or a head, or stay on after a request.
fn crowd(site: &Site, role: Role) -> Vec<TcpStream> {
    let openings: [&[u8]; 4] = [b"", b"\x16\x03\x01\x02\x00", b"GET /heal", b"GET /healthz HTTP/1.1\r\n\r\n"];
    let openings =
        if site.cluster.certs.is_some() { &openings[..2] } else { &[openings[0], openings[2], openings[3]] };
    let connect = |opening: &&[u8]| {
        let mut socket = TcpStream::connect(address(site, role, 0)).unwrap();
        socket.write_all(opening).unwrap();
        socket
    };
    openings.iter().cycle().take(STRANGERS).map(connect).collect()
}

#[test]
fn idle_and_stalled_sockets_stop_no_request_on_any_role_and_cut_off_no_follower() {
    anabranch_platform::raise_descriptor_limit(u64::MAX).unwrap();
    for secure in [false, true] {
        let site = site_with(|plan| Plan { secure, ..plan });
        site.create_stream("s", Default::default()).unwrap();
        let token = secure.then(|| token(&site, "someone", Right::Admin, "").reveal());
        let api_of = |role| {
            let plain = || Api { url: crate::http::url(&site, role, 0), flags: Vec::new() };
            let mut api = token.as_ref().map_or_else(plain, |token| showing(&site, role, Some(token)));
            // Less than it takes for the crowd to time out.
            api.flags.extend(["-m".into(), "20".into()]);
            api
        };
        let host = api_of(Role::Host);
        let mut follower = Lasting::start(&host, "follow", &["-m", "120"]);
        let mut pages = follower.lines();
        pages.next().unwrap();

        for role in Role::ALL.into_iter().filter(|role| site.nodes(*role).next().is_some()) {
            let _crowd = crowd(&site, role);
            assert_eq!(
                ["/healthz", "/metrics"].map(|path| status(&api_of(role), path)),
                [200; 2],
                "{role:?}"
            );
            if role == Role::Host {
                host.succeeds("POST /s/events", "through the crowd");
            }
        }
        assert!(pages.any(|page| page.contains("through the crowd")));
    }
}

#[test]
fn one_clients_followers_bodies_and_requests_leave_room_for_another() {
    let site = secure_site();
    site.create_stream("s", Default::default()).unwrap();
    let api_of = |client| showing(&site, Role::Host, Some(&token(&site, client, Right::Admin, "s").reveal()));
    let (greedy, other) = (api_of("greedy"), api_of("other"));
    let is_over = |resource: Resource, request, body: &[u8]| {
        let reply = greedy.call(request, body);
        reply.status == 503 && reply.text.contains(&resource.to_string())
    };

    let mut followers: Vec<_> = (0..64).map(|_| Lasting::start(&greedy, "follow", &[])).collect();
    let mut is_served = |follower: &mut Lasting| follower.lines().next().unwrap().contains("position");
    followers.retain_mut(&mut is_served);
    other.succeeds("GET /s/events", "");
    assert!(is_over(Resource::HttpReaders, "GET /s/events", b""));

    let mut uploads: Vec<_> = (0..9).map(|_| Lasting::upload(&greedy, 7 * MIB)).collect();
    wait_until("the quota of bodies", || {
        uploads.push(Lasting::upload(&greedy, 7 * MIB));
        is_over(Resource::HttpBodyBytes, "POST /s/events", &vec![0; 8 * MIB])
    });
    other.succeeds("POST /s/events", vec![0; 8 * MIB]);
    drop(uploads);
    wait_until("the bodies' end", || greedy.call("POST /s/events", vec![0; 8 * MIB]).status == 200);

    let limit = [(Resource::HttpRequests, Some(followers.len() as u64))];
    site.run(site.client.set_quotas(Some("greedy"), &limit)).unwrap();
    wait_until("the quota of requests", || is_over(Resource::HttpRequests, "GET /s", b""));
    other.succeeds("GET /s", "");
}
