//! Runs the gateways of a scenario that sends its load over HTTP. No fault names them.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tidewater_deploy::{Host, Launch, NetworkDir, Supervisor};
use tidewater_net::NodeName;

use super::servers::Server;

const TO_LISTEN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Gateways {
    pub addresses: Vec<SocketAddr>,
    /// A gateway has no [`NodeName`], so in this supervisor each goes by that of the relayer of its number.
    supervisor: Supervisor,
}

impl Gateways {
    /// Starts those of the network's `gateways` that are on `host`.
    pub fn start(
        (dir, host): (&NetworkDir, &Host),
        binary: &Path,
        gateways: &[Server],
    ) -> Result<Self> {
        let (mut addresses, supervisor) = (Vec::new(), Supervisor::new()?);
        for (number, gateway) in (0..).zip(gateways).filter(|(_, it)| it.is_on(host)) {
            // A host that was interrupted would find the announcement of its first attempt.
            let log = dir.folder().join(format!("gateway-{number}.log"));
            fs::write(&log, "")?;
            let address = gateway.address.to_string();
            let words =
                ["explorer", "--json", "--http-open", "--http", &address, "--dir"].map(Into::into);
            let args = words.into_iter().chain([dir.folder().into()]).collect();
            let launch = Launch { program: binary.into(), args, log: log.clone(), chain_rpc: None };
            supervisor.start(NodeName::Relayer(number), launch)?;
            addresses.push(announced_address(&log)?);
        }
        Ok(Self { addresses, supervisor })
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.supervisor.pids().into_values()
    }

    /// Each unexpected exit, in words.
    pub fn exits(&self) -> impl Iterator<Item = String> {
        let exits = self.supervisor.unexpected_exits().into_iter();
        exits.map(|it| {
            format!("a gateway died ({}). Its log ends with:\n{}", it.status, it.log_tail)
        })
    }
}

fn announced_address(log: &Path) -> Result<SocketAddr> {
    let began = Instant::now();
    loop {
        let text = fs::read_to_string(log)?;
        let mut objects = text.lines().filter_map(|it| it.parse::<serde_json::Value>().ok());
        let found =
            objects.find_map(|it| it["http"].as_str()?.strip_prefix("http://")?.parse().ok());
        if let Some(address) = found {
            return Ok(address);
        }
        ensure!(began.elapsed() < TO_LISTEN, "a gateway did not start: {text}");
        sleep(LOOK_EVERY);
    }
}
