//! The greatest rules that a caller's program has, which it states in a header of each request
//! (protocol.md, rule 1.8). Nothing signs the number, and only the check before a switch reads it.

use tidewater_protocol::Rules;

const HEADER: &str = "tidewater-rules";

pub(crate) fn add_to(headers: &mut http::HeaderMap) {
    headers.insert(HEADER, Rules::NEWEST.0.into());
}

/// The greatest rules that the sender of `request` says it has. A program that says nothing has rules 1.
pub fn stated_rules<T>(request: &tonic::Request<T>) -> Rules {
    let stated = request.metadata().get(HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    stated.map_or(Rules::ONE, Rules)
}
