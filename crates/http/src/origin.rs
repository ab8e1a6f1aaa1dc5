//! Keeps web pages out of a node that asks for no token.
//!
//! A browser runs on the node's machine, or behind the same firewall, so neither loopback nor that stops it. It names the
//! page behind a request in `Origin`. A page can also point its own name at the node, and then only `Host` shows that.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;

use crate::failure::Failure;

/// A request must be addressed to one of `own_names`, to `localhost` or to an IP address.
pub fn refuse_web_pages(routes: Router, own_names: Vec<String>) -> Router {
    let own_names: Arc<[String]> = own_names.into();
    routes.layer(middleware::from_fn(move |request: Request, next: Next| {
        let objection = objection(request.headers(), &own_names);
        async move {
            match objection {
                Some(reason) => Failure::refusal(StatusCode::FORBIDDEN, reason).into_response(),
                None => next.run(request).await,
            }
        }
    }))
}

fn objection(headers: &HeaderMap, own_names: &[String]) -> Option<&'static str> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(header::HOST);
    let is_own_origin = |origin: &str| origin.split_once("://").is_some_and(|(_, site)| Some(site) == host);
    if !text(header::ORIGIN).is_none_or(is_own_origin) {
        return Some("a node without security takes no request from another site's page");
    }
    (!is_own_host(host?, own_names)).then_some(
        "a node without security answers only to its own names; use its IP address, or start it with --http-name NAME or --certs",
    )
}

fn is_own_host(host: &str, own_names: &[String]) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        own_names.iter().map(String::as_str).chain(["localhost"]).any(|own| name.eq_ignore_ascii_case(own))
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lets_in(host: &str, origin: Option<&str>, own_name: Option<&str>) -> bool {
        let own_names = Vec::from_iter(own_name.map(String::from));
        let origin = origin.map(|origin| (header::ORIGIN, origin));
        let headers = origin.into_iter().chain([(header::HOST, host)]);
        objection(&headers.map(|(name, value)| (name, value.parse().unwrap())).collect(), &own_names)
            .is_none()
    }

    #[test]
    fn only_a_name_that_no_stranger_controls_is_let_in() {
        for host in ["localhost:7480", "LOCALHOST", "127.0.0.1:1", "[::1]:7480", "box:7480"] {
            assert!(lets_in(host, None, Some("box")), "{host}");
        }
        for host in ["evil.example:7480", "localhost.evil.example", "127.0.0.1.evil.example", ""] {
            assert!(!lets_in(host, None, Some("box")), "{host}");
            assert!(!lets_in(host, None, None), "{host}");
        }
    }

    #[test]
    fn only_the_nodes_own_page_is_let_in() {
        assert!(lets_in("localhost:7480", Some("http://localhost:7480"), None));
        for origin in ["null", "https://evil.example", "http://localhost:3000"] {
            assert!(!lets_in("localhost:7480", Some(origin), None), "{origin}");
        }
    }
}
