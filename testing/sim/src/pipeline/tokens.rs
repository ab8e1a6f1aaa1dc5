//! Makes tokens whose secrets the seed decides. `Client::create_token` would draw them from the system.

use std::time::Duration;

use anabranch_model::{Address, Error, Grant, Principal, Result, Right, Secret};
use anabranch_platform::Env;
use anabranch_wire::calls::tokens::CreateToken;
use anabranch_wire::rpc::{Peer, PeerSettings};
use fastrand::Rng;

pub const SETTINGS: PeerSettings = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(1) };

pub fn draw_secret(rng: &mut Rng) -> Secret {
    Secret(std::array::from_fn(|_| rng.u8(1..)))
}

/// Gives `client` the right to do anything. It asks each host in turn, until one succeeds.
pub async fn create_token(env: &Env, hosts: &[Address], token: &Secret, client: &str) -> Result<()> {
    let grants = vec![Grant { right: Right::Admin, prefix: String::new() }];
    let request = CreateToken {
        hash: token.hash(),
        principal: Principal { client: client.parse()?, grants },
        lifetime: None,
    };
    for host in hosts {
        match Peer::new(env, host.clone(), SETTINGS).call(&request).await {
            Err(error) if !error.is_refusal() => {}
            answer => return answer,
        }
    }
    Err(Error::Interrupted("no host created the token".into()))
}
