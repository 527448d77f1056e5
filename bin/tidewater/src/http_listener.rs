//! The `--http` flag: the address of the explorer and the HTTP API.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tidewater_net::listen;
use tokio::net::TcpListener;

const DEFAULT_PORT: u16 = 7480;

#[derive(clap::Args)]
pub struct HttpArg {
    /// Where to serve the explorer and the HTTP API [default: 127.0.0.1:7480, or else a free port]
    #[arg(long, value_name = "ADDRESS")]
    http: Option<SocketAddr>,

    // Lets a reverse proxy keep its `Host` header. It gains nothing that could be measured. It is
    // off because a web page could read a closed network under any name that is accepted. Turn it
    // on for your own proxy's name. See journal/bug-clients-19.md.
    /// A name that a gateway on a loopback address also answers to, such as its reverse proxy's
    #[arg(long = "http-name", value_name = "NAME")]
    pub names: Vec<String>,
}

impl HttpArg {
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
