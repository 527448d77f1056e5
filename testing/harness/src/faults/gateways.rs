//! Runs the gateways of a scenario that sends its load over HTTP. No fault names them.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tidewater_deploy::{Launch, NetworkDir, Supervisor};
use tidewater_net::NodeName;

use crate::load::GATEWAYS_FILE;

const TO_LISTEN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Gateways {
    pub addresses: Vec<SocketAddr>,
    /// A gateway has no [`NodeName`], so in this supervisor each goes by that of the relayer of its number.
    supervisor: Supervisor,
}

impl Gateways {
    /// Starts `count` gateways, and lists their addresses in the directory for the load.
    pub fn start(dir: &NetworkDir, binary: &Path, count: u16) -> Result<Self> {
        let mut gateways = Self { addresses: Vec::new(), supervisor: Supervisor::new()? };
        for number in 0..count {
            let log = dir.folder().join(format!("gateway-{number}.log"));
            let words = ["explorer", "--json", "--http", "127.0.0.1:0", "--dir"].map(Into::into);
            let args = words.into_iter().chain([dir.folder().into()]).collect();
            let launch = Launch { program: binary.into(), args, log: log.clone() };
            gateways.supervisor.start(NodeName::Relayer(number), launch)?;
            gateways.addresses.push(announced_address(&log)?);
            let lines = Vec::from_iter(gateways.addresses.iter().map(ToString::to_string));
            fs::write(dir.folder().join(GATEWAYS_FILE), lines.join("\n"))?;
        }
        Ok(gateways)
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
