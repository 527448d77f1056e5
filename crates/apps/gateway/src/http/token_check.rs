//! Asks for a token on every route that is not public (docs/operating/privacy.md).
//!
//! A gateway reads with its operator's key, so whoever can reach it would read as much.

use std::str::FromStr;

use axum::{
    extract::Request,
    http::header::{AUTHORIZATION, WWW_AUTHENTICATE},
    response::{AppendHeaders, IntoResponse, Response},
};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidewater_protocol::Digest;

use super::problem::ProblemKind;

/// A browser knows only the second scheme, and asks its user for the token as a password.
const CHALLENGES: [&str; 2] = ["Bearer", "Basic realm=\"Tidewater\""];

/// The hash of a secret token. Hashes are compared, so timing shows nothing of the token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Token(Digest);

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = text.len() >= 16 && text.bytes().all(|it| it.is_ascii_graphic());
        let token = is_valid.then(|| Self(Digest::of(text.as_bytes())));
        token.ok_or("a token is 16 or more ASCII characters, with no space")
    }
}

/// Who may use a gateway's private routes.
#[derive(Clone, Copy)]
pub enum Audience {
    /// The operator has not said. In a private network that means nobody, even on a loopback address,
    /// since a reverse proxy's requests look like local ones.
    Unstated,
    /// Whoever has this token.
    Holders(Token),
    /// Anybody.
    Anybody,
}

/// Whether a path shows nothing that a ledger keeps private. A new route of the API is private.
fn is_public(path: &str) -> bool {
    let Some(path) = path.strip_prefix("/v1/") else { return true };
    matches!(
        Vec::from_iter(path.splitn(4, '/'))[..],
        ["network" | "health" | "history" | "evidence"] | ["ledgers", _, "header"]
    )
}

/// The token of a request, given as a bearer token or as any user's password.
fn token_of(request: &Request) -> Option<Token> {
    let (scheme, value) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = String::from_utf8(BASE64_STANDARD.decode(value).ok()?).ok()?;
        return pair.split_once(':')?.1.parse().ok();
    }
    value.parse().ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

/// The answer to a caller who may not make `request`. Here [`Audience::Unstated`] means a gateway of
/// a private network.
pub fn refusal(audience: Audience, request: &Request) -> Option<Response> {
    Some(match audience {
        _ if is_public(request.uri().path()) => return None,
        Audience::Anybody => return None,
        Audience::Holders(token) if token_of(request) == Some(token) => return None,
        Audience::Holders(_) => {
            let problem = ProblemKind::Unauthorized
                .because("this is private: send the gateway's token as `Authorization: Bearer TOKEN`");
            (AppendHeaders(CHALLENGES.map(|it| (WWW_AUTHENTICATE, it))), problem).into_response()
        }
        Audience::Unstated => ProblemKind::Forbidden
            .because("this is private: start the gateway with --http-token-file, or with --http-open to show it to anybody")
            .into_response(),
    })
}
