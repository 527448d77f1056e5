//! The `--http` flag: the address of the explorer and the HTTP API.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_gateway::Audience;
use tidewater_net::{Network, listen};
use tokio::net::TcpListener;

const DEFAULT_PORT: u16 = 7480;

#[derive(clap::Args)]
pub struct HttpArg {
    /// Where to serve the explorer and the HTTP API [default: 127.0.0.1:7480, or else a free port]
    #[arg(long, value_name = "ADDRESS")]
    http: Option<SocketAddr>,

    // Lets a reverse proxy keep its `Host` header. It gains nothing that could be measured. It is
    // off because a web page could read a closed network under any name that is accepted. Turn it
    // on for your own proxy's name. See journal/bugs/bug-clients-19.md.
    /// A name that a gateway on a loopback address also answers to, such as its reverse proxy's
    #[arg(long = "http-name", value_name = "NAME")]
    pub names: Vec<String>,

    /// A file with the token that callers need for payments and balances. A gateway of a private
    /// network shows neither without this or --http-open, even on a loopback address
    #[arg(long, value_name = "FILE")]
    http_token_file: Option<PathBuf>,

    /// Show anybody who can reach the gateway all that its key may read
    #[arg(long, conflicts_with = "http_token_file")]
    http_open: bool,
}

impl HttpArg {
    /// Returns who may use the private routes.
    pub fn audience(&self) -> Result<Audience> {
        let Some(file) = &self.http_token_file else {
            return Ok(if self.http_open { Audience::Anybody } else { Audience::Unstated });
        };
        let read = || {
            let text = std::fs::read_to_string(file)?;
            text.trim_start_matches('\u{feff}').trim().parse().map_err(anyhow::Error::msg)
        };
        read().map(Audience::Holders).with_context(|| format!("cannot use {}", file.display()))
    }

    /// Returns who may use the private routes of a local network's own gateway. An open one is a
    /// demonstration, whose gateway calls with the faucet's key unless it is published.
    pub fn local_audience(&self, network: &Network) -> Result<Audience> {
        let is_published =
            !self.names.is_empty() || self.http.is_some_and(|it| !it.ip().is_loopback());
        Ok(match self.audience()? {
            Audience::Unstated if network.file().access.is_none() && !is_published => {
                Audience::Anybody
            }
            audience => audience,
        })
    }

    /// Binds the socket, and returns it with its URL.
    pub async fn listen(&self) -> Result<(TcpListener, String)> {
        // `tidewater_net::listen` sets a backlog large enough for thousands of simultaneous
        // connections.
        let listener = match self.http {
            Some(address) => listen(address)?,
            None => listen((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into())
                .or_else(|_| listen((Ipv4Addr::LOCALHOST, 0).into()))?,
        };
        let url = format!("http://{}", listener.local_addr()?);
        Ok((listener, url))
    }
}
