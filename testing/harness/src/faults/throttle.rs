//! Slows a node's processor and disk from outside its process. Its links are slowed by the proxy.
//!
//! The processor is limited by stopping the process for a part of each period. Syncs are delayed by a
//! preloaded library, so that the product holds no code for it.

use std::{
    ffi::OsString,
    fs::{self, File},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use tidewater_deploy::{Host, Launch};
use tidewater_net::NodeName;

use crate::scenario::{Action, Episode, Throttle};

/// The period within which a throttled process runs for its share.
pub const PERIOD: Duration = Duration::from_millis(100);
const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_sync.so"));

/// What these episodes do to `node` together: the least shares, and the sum of the delays.
pub fn of<'a>(node: NodeName, episodes: impl IntoIterator<Item = &'a Episode>) -> Throttle {
    let mut sum = Throttle::NONE;
    for episode in episodes.into_iter().filter(|it| it.who.contains(&node)) {
        if let Action::Throttle(Throttle { cpu, sync, bytes_per_s }) = episode.action {
            sum.cpu = sum.cpu.min(cpu);
            sum.sync += sync;
            sum.bytes_per_s = sum.bytes_per_s.into_iter().chain(bytes_per_s).min();
        }
    }
    sum
}

fn delay_file(host: &Host, node: NodeName) -> PathBuf {
    host.data(node).with_extension("sync-delay")
}

/// Makes `launch` start `node` with syncs that [`set_sync_delay`] can slow.
pub fn with_slow_syncs(host: &Host, node: NodeName, launch: Launch) -> Result<Launch> {
    let library = host.data(node).with_extension("so");
    if !library.exists() {
        library.parent().map(fs::create_dir_all).transpose()?;
        fs::write(&library, LIBRARY)?;
    }
    let variable = |name: &str, path: PathBuf| -> Result<_> {
        Ok(OsString::from_iter([
            name.into(),
            "=".into(),
            std::path::absolute(path)?.into_os_string(),
        ]))
    };
    let mut args = vec![
        variable("LD_PRELOAD", library)?,
        variable("TIDEWATER_SYNC_DELAY", delay_file(host, node))?,
    ];
    args.extend([launch.program.into()].into_iter().chain(launch.args));
    Ok(Launch { program: "env".into(), args, ..launch })
}

pub fn set_sync_delay(host: &Host, node: NodeName, delay: Duration) -> Result<()> {
    Ok(File::create(delay_file(host, node))?.set_len(delay.as_micros() as u64)?)
}
