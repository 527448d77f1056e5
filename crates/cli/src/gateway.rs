//! Where the explorer and the HTTP API listen.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::net::TcpListener;

const USUAL_PORT: u16 = 7480;

#[derive(clap::Args)]
pub struct Gateway {
    /// Where to serve the explorer and the HTTP API [default: 127.0.0.1:7480, or else a free port]
    #[arg(long, value_name = "ADDRESS")]
    http: Option<SocketAddr>,
}

impl Gateway {
    /// The socket, and its URL.
    pub async fn listen(&self) -> Result<(TcpListener, String)> {
        let listener = match self.http {
            Some(address) => TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen on {address}"))?,
            None => match TcpListener::bind((Ipv4Addr::LOCALHOST, USUAL_PORT)).await {
                Ok(listener) => listener,
                Err(_) => TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?,
            },
        };
        let url = format!("http://{}", listener.local_addr()?);
        Ok((listener, url))
    }
}
