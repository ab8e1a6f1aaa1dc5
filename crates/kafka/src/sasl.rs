//! How a connection to a secure listener begins: with TLS, and then SASL, by which the client shows its token.
//!
//! Nothing else is served until then, and no request may be large. A session has no lifetime of its own: its connection
//! is closed when its token ends.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    ApiKey, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use kafka_protocol::protocol::StrBytes;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::access::{Caller, Security};
use crate::api;
use crate::broker::Broker;
use crate::connection::{read_frame, write_reply};
use crate::failure::{Failure, error_fields};
use crate::request::Close;
use crate::software::Software;
use crate::tuning::MAX_STRANGERS_REQUEST_BYTES;

const PLAIN: &str = "PLAIN";
const OAUTHBEARER: &str = "OAUTHBEARER";
/// After a handshake in an earlier version, the token comes without a request around it.
const FRAMED: i16 = 1;

/// `admit` has the last word. The client hears nothing if it says no, or if the token cannot be checked at present, since
/// it would never try again after an error.
pub async fn authenticate(
    broker: &Broker,
    security: &Arc<Security>,
    (reader, writer): (&mut (impl AsyncRead + Unpin), &mut (impl AsyncWrite + Unpin)),
    address: Option<IpAddr>,
    software: &Software,
    admit: impl FnOnce(&Caller) -> bool,
) -> Result<Caller, Close> {
    let mut mechanism = None;
    loop {
        let frame = read_frame(broker, reader, |_| MAX_STRANGERS_REQUEST_BYTES).await?;
        let header = frame.header()?;
        let reply = match (header.key, &mechanism) {
            (ApiKey::ApiVersions, _) => {
                software.note_api_versions(&frame);
                api::versions(header)?
            }
            (ApiKey::SaslHandshake, None) => {
                let (request, _): (SaslHandshakeRequest, _) = frame.decode(&broker.memory).await?;
                let refusal = match request.mechanism.as_str() {
                    PLAIN | OAUTHBEARER if header.version >= FRAMED => None,
                    PLAIN | OAUTHBEARER => Some(Code::UnsupportedVersion),
                    _ => Some(Code::UnsupportedSaslMechanism),
                };
                mechanism = refusal.is_none().then_some(request.mechanism);
                let response =
                    SaslHandshakeResponse::default().with_error_code(refusal.map_or(0, |it| it.code()));
                header
                    .reply(&response.with_mechanisms([PLAIN, OAUTHBEARER].map(StrBytes::from).into()), None)?
            }
            (ApiKey::SaslAuthenticate, Some(mechanism)) => {
                let (request, _): (SaslAuthenticateRequest, _) = frame.decode(&broker.memory).await?;
                let token = token_in(mechanism, &request.auth_bytes).unwrap_or_default();
                let outcome = match security.authenticate(token, address).await {
                    Err(error) if !error.is_refusal() => return Err(error.into()),
                    Ok(caller) if !admit(&caller) => return Err("its client has too many connections".into()),
                    outcome => outcome.map_err(|error| Failure::new(Code::SaslAuthenticationFailed, error)),
                };
                let (code, message) = error_fields(&outcome);
                let response =
                    SaslAuthenticateResponse::default().with_error_code(code).with_error_message(message);
                write_reply(broker, writer, header.reply(&response, None)?).await?;
                return outcome.map_err(|_| "its token is not good".into());
            }
            (key, _) => return Err(format!("{key:?} came in place of SASL").into()),
        };
        write_reply(broker, writer, reply).await?;
    }
}

/// PLAIN's user name means nothing, since a token says whose it is.
fn token_in<'a>(mechanism: &str, message: &'a Bytes) -> Option<&'a str> {
    let message = str::from_utf8(message).ok()?;
    if mechanism == PLAIN {
        return message.splitn(3, '\0').nth(2);
    }
    let (scheme, token) =
        message.split('\x01').skip(1).find_map(|it| it.strip_prefix("auth="))?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}
