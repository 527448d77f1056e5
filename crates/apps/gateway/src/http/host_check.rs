//! Keeps web pages away from a gateway on a loopback address.
//!
//! Such a gateway may read a closed network with its operator's key. A page whose own name resolves
//! to 127.0.0.1 (DNS rebinding) can reach it, but the browser still sends that name as `Host`.

use std::net::IpAddr;

use axum::{
    extract::Request,
    http::{HeaderValue, header::HOST, uri::Authority},
};

use super::problem::{HttpResult, ProblemKind};

/// The names that a gateway answers to besides the local ones, or `None` if it answers to all.
pub type Names = Option<Vec<String>>;

/// Whether a `Host` header names this machine, or one of `names`.
pub fn is_allowed(host: &HeaderValue, names: &[String]) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost"
            || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
            || names.iter().any(|name| name.eq_ignore_ascii_case(host))
    })
}

pub fn check(names: &Names, request: &Request) -> HttpResult<()> {
    match names.as_ref().zip(request.headers().get(HOST)) {
        Some((names, host)) if !is_allowed(host, names) => Err(ProblemKind::Forbidden
            .because("this gateway answers only to local names: give it others with --http-name")),
        _ => Ok(()),
    }
}
