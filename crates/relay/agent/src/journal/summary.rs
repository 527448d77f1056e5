//! What an owner must know of a journal: its reach, its gaps, and when its disk will be full.

use std::ops::Range;
use std::path::Path;

use serde::Serialize;

use super::catalog::Catalog;
use crate::AgentError;

/// The least time over which a journal's growth is measured.
const MIN_SPAN_MS: u64 = 60_000;

/// The state of a journal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct JournalSummary {
    /// The size of its files.
    pub bytes: u64,
    /// The first step after the last gap. The journal brings forward a backup that has the step before.
    pub first_step: Option<u64>,
    /// How long ago that step was made. After damage within a segment, it is that segment's age.
    pub reach_ms: u64,
    /// The steps that it lacks, apart from those that were pruned.
    pub gaps: Vec<Range<u64>>,
    /// How long the free space of its disk lasts, unless pruning comes first or it is too early to tell.
    pub full_in_s: Option<u64>,
}

impl JournalSummary {
    /// Summarizes a `catalog`, of which the agent itself keeps at most `keep_bytes`.
    pub(crate) fn new(
        catalog: &Catalog,
        now_ms: u64,
        free_bytes: u64,
        keep_bytes: Option<u64>,
    ) -> Self {
        let late_start = catalog.late_start().filter(|_| keep_bytes.is_none());
        let gaps = Vec::from_iter(late_start.into_iter().chain(catalog.gaps()));
        let from = gaps.last().map_or(0, |it| it.end);
        let first = catalog.segments.iter().find(|it| it.steps.end > it.steps.start.max(from));
        // The fastest growth since the start of any segment, so that neither a recent peak nor the
        // load before a quiet night is missed.
        let (mut bytes, mut full_in_s) = (0, None::<u64>);
        for segment in catalog.segments.iter().rev() {
            bytes += segment.bytes;
            let span_ms = now_ms.saturating_sub(segment.head.time_ms);
            let lasts_s = (free_bytes as f64 / bytes as f64 * span_ms as f64 / 1000.0) as u64;
            if span_ms >= MIN_SPAN_MS {
                full_in_s = Some(full_in_s.map_or(lasts_s, |it| it.min(lasts_s)));
            }
        }
        let can_fill = keep_bytes.is_none_or(|it| it.saturating_sub(bytes) > free_bytes);
        Self {
            bytes,
            first_step: first.map(|it| it.steps.start.max(from)),
            reach_ms: first.map_or(0, |it| now_ms.saturating_sub(it.head.time_ms)),
            gaps,
            full_in_s: full_in_s.filter(|_| can_fill),
        }
    }

    /// The same for the journal in `folder`, with the present time and the free space of its disk.
    pub(crate) fn measure(
        folder: &Path,
        catalog: &Catalog,
        keep_bytes: Option<u64>,
    ) -> Result<Self, AgentError> {
        let disk = rustix::fs::statvfs(folder).map_err(|it| AgentError::file(folder)(it.into()))?;
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Ok(Self::new(catalog, now_ms, disk.f_bavail.saturating_mul(disk.f_frsize), keep_bytes))
    }
}
