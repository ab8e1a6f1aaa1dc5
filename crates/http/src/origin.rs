//! Keeps web pages out of a node that asks for no token.
//!
//! A browser runs on the node's machine, so listening only on loopback does not stop it. It names the page behind a
//! request in `Origin`. A page can also point its own name at this machine, and then only `Host` shows that.

use std::net::IpAddr;

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;

use crate::failure::Failure;

/// With `own_name`, a request must also be addressed to that name, to `localhost` or to an IP address.
pub fn refuse_web_pages(routes: Router, own_name: Option<String>) -> Router {
    routes.layer(middleware::from_fn(move |request: Request, next: Next| {
        let objection = objection(request.headers(), own_name.as_deref());
        async move {
            match objection {
                Some(reason) => Failure::refusal(StatusCode::FORBIDDEN, reason).into_response(),
                None => next.run(request).await,
            }
        }
    }))
}

fn objection(headers: &HeaderMap, own_name: Option<&str>) -> Option<&'static str> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(header::HOST);
    let is_own_origin = |origin: &str| origin.split_once("://").is_some_and(|(_, site)| Some(site) == host);
    if !text(header::ORIGIN).is_none_or(is_own_origin) {
        return Some("a node without security takes no request from another site's page");
    }
    (!is_own_host(host?, own_name?)).then_some(
        "this node serves only its own machine; address it as localhost, or start it with --certs or --insecure",
    )
}

fn is_own_host(host: &str, own_name: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        ["localhost", own_name].iter().any(|own| name.eq_ignore_ascii_case(own))
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lets_in(host: &str, origin: Option<&str>, own_name: Option<&str>) -> bool {
        let origin = origin.map(|origin| (header::ORIGIN, origin));
        let headers = origin.into_iter().chain([(header::HOST, host)]);
        objection(&headers.map(|(name, value)| (name, value.parse().unwrap())).collect(), own_name).is_none()
    }

    #[test]
    fn only_a_name_that_no_stranger_controls_is_let_in() {
        for host in ["localhost:7480", "LOCALHOST", "127.0.0.1:1", "[::1]:7480", "box:7480"] {
            assert!(lets_in(host, None, Some("box")), "{host}");
        }
        for host in ["evil.example:7480", "localhost.evil.example", "127.0.0.1.evil.example", ""] {
            assert!(!lets_in(host, None, Some("box")), "{host}");
            assert!(lets_in(host, None, None), "{host}");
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
