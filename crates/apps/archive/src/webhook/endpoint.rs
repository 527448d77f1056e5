//! Posts one event to a webhook's address, signed as <https://www.standardwebhooks.com> specifies.

use std::error::Error as _;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, Mac};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Client, Url, redirect};
use sha2::Sha256;

use crate::config::Webhook;

/// How long a receiver may take to answer.
const TIMEOUT: Duration = Duration::from_secs(30);
/// The shortest secret that the specification allows.
const MIN_SECRET_BYTES: usize = 24;

pub struct Endpoint {
    http: Client,
    url: Url,
    key: Hmac<Sha256>,
}

/// An attempt that has failed.
pub struct Failure {
    pub why: String,
    /// The pause for which the receiver has asked, or zero.
    pub retry_after: Duration,
}

impl Endpoint {
    /// Errors leave the address out, since it may hold a password.
    pub fn new(Webhook { url, secret, .. }: &Webhook) -> Result<Self, String> {
        let url = Url::parse(url).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
        let url = url.ok_or("its `url` must be an address that begins with https:// or http://")?;
        let key = read_secret(secret).map_err(|why| format!("{}: {why}", secret.display()))?;
        // Plain HTTP trusts nobody, and so needs none of the system's certificates.
        let trusted = (url.scheme() == "http").then(Vec::new);
        let tls = tidewater_tls_verifier::client_config(trusted, false);
        let tls = tls.map_err(|it| it.to_string())?.with_no_client_auth();
        // Only the configuration names an address to call: no redirect and no variable can.
        let http = Client::builder().redirect(redirect::Policy::none()).no_proxy().timeout(TIMEOUT);
        let http = http.user_agent(concat!("tidewater/", env!("CARGO_PKG_VERSION")));
        let http = http.tls_backend_preconfigured(tls).build().map_err(|it| it.to_string())?;
        Ok(Self { http, url, key })
    }

    /// Makes one attempt, which succeeds if the receiver answers with a status of 2xx.
    pub async fn post(&self, id: &str, body: &str) -> Result<(), Failure> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let request = self
            .http
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now_s)
            .header("webhook-signature", signature(&self.key, id, now_s, body))
            .body(body.to_owned());
        let mut response = request.send().await.map_err(|error| {
            let error = error.without_url();
            let cause = std::iter::successors(error.source(), |it| (*it).source()).last();
            let why = cause.map_or_else(|| error.to_string(), ToString::to_string);
            Failure { why, retry_after: Duration::ZERO }
        })?;
        // A short answer is read to its end, so that the connection serves the next event too.
        if response.content_length().is_some_and(|it| it <= 4096) {
            while let Ok(Some(_)) = response.chunk().await {}
        }
        let status = response.status();
        let seconds =
            response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let retry_after = Duration::from_secs(seconds.unwrap_or(0));
        let failure = || Failure { why: format!("it answered {status}"), retry_after };
        status.is_success().then_some(()).ok_or_else(failure)
    }
}

fn read_secret(path: &Path) -> Result<Hmac<Sha256>, String> {
    if fs::metadata(path).map_err(|it| it.to_string())?.permissions().mode() & 0o077 != 0 {
        return Err("it is open to other users: restrict it with `chmod 600`".into());
    }
    let text = fs::read_to_string(path).map_err(|it| it.to_string())?;
    let encoded = text.trim_start_matches('\u{feff}').trim().strip_prefix("whsec_");
    let secret = encoded.and_then(|it| BASE64_STANDARD.decode(it).ok());
    let key = secret.filter(|it| it.len() >= MIN_SECRET_BYTES).map(|it| Hmac::new_from_slice(&it));
    key.and_then(Result::ok).ok_or_else(|| {
        format!("a secret is `whsec_` and {MIN_SECRET_BYTES} or more bytes in base64")
    })
}

fn signature(key: &Hmac<Sha256>, id: &str, time_s: u64, body: &str) -> String {
    let tag = key.clone().chain_update(format!("{id}.{time_s}.{body}")).finalize();
    format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
}
