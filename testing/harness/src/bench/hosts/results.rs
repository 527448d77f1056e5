//! What one host has seen of a run, and the files in which it hands that in.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_deploy::NetworkDir;
use tidewater_net::{NodeName, durable_file};

use crate::bench::RoleTraffic;
use crate::faults::HostReport;
use crate::load::Progress;
use crate::stats::{Distribution, Usage};

#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'static"))]
pub(super) struct HostResults {
    /// When the host was started again, if its first attempt was interrupted. It then knows nothing of
    /// the time before.
    pub restarted_us: Option<u64>,
    pub written_us: u64,
    pub ready_s: f64,
    pub total: Usage,
    pub usage: BTreeMap<&'static str, Usage>,
    pub traffic: BTreeMap<&'static str, RoleTraffic>,
    pub disk_bytes: u64,
    pub disk_gb_by_role: BTreeMap<&'static str, f64>,
    pub uploaded_bytes: [Option<u64>; 2],
    /// The honest nodes that are running.
    pub alive: Vec<NodeName>,
    /// The honest replicas' files of timings.
    pub timings: BTreeMap<NodeName, String>,
    pub faults: HostReport,
    pub load: Option<LoadResults>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LoadResults {
    pub ended_us: u64,
    pub is_at_rest: bool,
    pub progress: Progress,
    pub lateness: Option<Distribution>,
    pub answers: Option<Distribution>,
    pub usage: Usage,
    pub drain_s: f64,
}

impl HostResults {
    pub fn write(&self, dir: &NetworkDir, host: &str) -> Result<()> {
        let draft = file(dir, host, "draft");
        fs::write(&draft, serde_json::to_vec(self)?)?;
        Ok(durable_file::rename(&draft, &file(dir, host, "json"))?)
    }

    /// Leaks the file's text, from which the roles' names are borrowed.
    pub fn read(dir: &NetworkDir, host: &str) -> Result<Self> {
        let file = file(dir, host, "json");
        let missing = || format!("copy {} from {host}, once that has finished", file.display());
        let text = fs::read_to_string(&file).with_context(missing)?;
        serde_json::from_str(text.leak()).with_context(|| format!("{} is damaged", file.display()))
    }
}

/// The folder of all hosts' results.
pub(super) fn folder(dir: &NetworkDir) -> PathBuf {
    dir.folder().join("results")
}

/// One of the files of `host` in it.
pub(super) fn file(dir: &NetworkDir, host: &str, extension: &str) -> PathBuf {
    folder(dir).join(format!("{host}.{extension}"))
}
