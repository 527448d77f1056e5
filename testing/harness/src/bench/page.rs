//! A [`Report`] as one web page that needs no script and no other file: the run second by second,
//! with the faults on the same time axis, and then the whole report in words.

use std::fmt::{Display, Formatter, Result};

use super::Report;
use crate::{
    faults::PlayedEpisode,
    stats::{ResourceSample, Second},
};

const LEFT: f64 = 80.0;
const WIDTH: f64 = 880.0;
const HEIGHT: f64 = 170.0;
const ROW: f64 = 20.0;
const STYLE: &str = "\
    body { max-width: 1000px; margin: 32px auto; padding: 0 16px; font: 15px system-ui; color: #12233a }
    h2 { margin: 20px 0 0; font-size: 16px } small { font-weight: 400; color: #5b6c81 }
    pre { padding: 16px; overflow-x: auto; background: #f3f6f9; border-radius: 8px }
    text { font-size: 12px; fill: #5b6c81 } line { stroke: #e0e7ee }
    path { fill: none; stroke: #0a7c8a; stroke-width: 2; stroke-linejoin: round; stroke-linecap: round }
    path + path { stroke: #5b6c81; stroke-width: 1 }
    rect { fill: #c92f3f } g.shade { opacity: 0.07 } line.onset { stroke: #c92f3f; stroke-dasharray: 3 }";

/// Values by their time in seconds. A missing value breaks the line.
type Series = Vec<(f64, Option<f64>)>;

/// Displays a report as HTML.
pub struct Page<'a>(pub &'a Report);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self(report) = self;
        let verdict = if report.passed { "Passed" } else { "Failed" };
        writeln!(
            f,
            "<!doctype html><html lang='en'><meta charset='utf-8'><title>Tidewater bench</title>"
        )?;
        writeln!(
            f,
            "<style>{STYLE}</style><h1>{verdict} <small>with seed {}</small></h1>",
            report.seed
        )?;
        writeln!(f, "<h2>Throughput <small>messages applied a second</small></h2>")?;
        self.plot(f, &[self.timeline(|it| Some(it.applied as f64))], Scale::linear)?;
        writeln!(
            f,
            "<h2>Latency <small>p99 in ms, by the second of sending: final to applied, and (thin) end to end</small></h2>"
        )?;
        let p99 = [self.timeline(|it| it.p99_ms), self.timeline(|it| it.end_to_end_p99_ms)];
        self.plot(f, &p99, Scale::logarithmic)?;
        writeln!(
            f,
            "<h2>Memory <small>MB resident in the nodes, and (thin) in the bench</small></h2>"
        )?;
        let nodes = self.resources(|it| 1e3 * it.memory_gb.values().sum::<f64>());
        self.plot(f, &[nodes, self.resources(|it| 1e3 * it.bench_memory_gb)], Scale::linear)?;
        writeln!(
            f,
            "<h2>Disk <small>MB in the nodes' folders, and (thin) their number of files</small></h2>"
        )?;
        let disk = [self.resources(|it| 1e3 * it.disk_gb), self.resources(|it| it.files as f64)];
        self.plot(f, &disk, Scale::linear)?;
        self.faults(f)?;
        writeln!(f, "<pre>{}</pre></html>", escaped(&report.to_string()))
    }
}

impl Page<'_> {
    fn seconds(&self) -> usize {
        self.0.latency.timeline.len().max(1)
    }

    fn timeline(&self, value: fn(&Second) -> Option<f64>) -> Series {
        let seconds = self.0.latency.timeline.iter().enumerate();
        seconds.map(|(second, it)| (second as f64 + 0.5, value(it))).collect()
    }

    fn resources(&self, value: fn(&ResourceSample) -> f64) -> Series {
        self.0.resources.iter().map(|it| (it.at_s, Some(value(it)))).collect()
    }

    fn x(&self, second: f64) -> f64 {
        LEFT + WIDTH * (second / self.seconds() as f64).min(1.0)
    }

    /// Where an episode begins, and its width. One with no end lasts to the edge.
    fn extent(&self, episode: &PlayedEpisode) -> (f64, f64) {
        let x = |time_us: u64| self.x(time_us.saturating_sub(self.0.start_us) as f64 / 1e6);
        let left = x(episode.began_us);
        (left, (x(episode.ended_us.unwrap_or(u64::MAX)) - left).max(2.0))
    }

    fn plot(&self, f: &mut Formatter<'_>, series: &[Series], scale: fn(f64) -> Scale) -> Result {
        let episodes = &self.0.faults.episodes;
        let values = series.iter().flatten().filter_map(|(_, value)| *value);
        let scale = scale(values.fold(2.0, f64::max));
        writeln!(f, "<svg viewBox='0 -14 1000 {}'><g class='shade'>", HEIGHT + 38.0)?;
        for (x, width) in episodes.iter().map(|it| self.extent(it)) {
            writeln!(f, "<rect x='{x:.1}' width='{width:.1}' height='{HEIGHT}'/>")?;
        }
        writeln!(f, "</g>")?;
        for (x, _) in episodes.iter().map(|it| self.extent(it)) {
            writeln!(f, "<line class='onset' x1='{x:.1}' x2='{x:.1}' y2='{HEIGHT}'/>")?;
        }
        for level in scale.levels() {
            let (y, right) = (scale.y(level), LEFT + WIDTH);
            writeln!(f, "<line x1='{LEFT}' x2='{right}' y1='{y:.1}' y2='{y:.1}'/>")?;
            writeln!(
                f,
                "<text x='{LEFT}' dx='-8' y='{y:.1}' dy='4' text-anchor='end'>{level}</text>"
            )?;
        }
        for second in (0..=self.seconds()).step_by(round_up(self.seconds() as f64 / 10.0) as usize)
        {
            let x = self.x(second as f64);
            writeln!(
                f,
                "<text x='{x:.1}' y='{HEIGHT}' dy='18' text-anchor='middle'>{second} s</text>"
            )?;
        }
        for series in series {
            write!(f, "<path d='")?;
            let mut is_joined = false;
            for &(second, value) in series {
                if let Some(value) = value {
                    let (x, y) = (self.x(second), scale.y(value));
                    write!(f, "{}{x:.1} {y:.1}h0", if is_joined { 'L' } else { 'M' })?;
                }
                is_joined = value.is_some();
            }
            writeln!(f, "'/>")?;
        }
        writeln!(f, "</svg>")
    }

    /// A row for each kind of fault.
    fn faults(&self, f: &mut Formatter<'_>) -> Result {
        let mut episodes = Vec::from_iter(&self.0.faults.episodes);
        if episodes.is_empty() {
            return Ok(());
        }
        episodes.sort_by_key(|episode| &episode.what);
        let rows = Vec::from_iter(episodes.chunk_by(|a, b| a.what == b.what));
        let height = rows.len() as f64 * 1.6 * ROW;
        writeln!(
            f,
            "<h2>Faults <small>point at one for its nodes</small></h2><svg viewBox='0 0 1000 {height}'>"
        )?;
        for (row, episodes) in rows.iter().enumerate() {
            let (y, what) = (ROW + row as f64 * 1.6 * ROW, escaped(&episodes[0].what));
            writeln!(f, "<text x='{LEFT}' y='{y}' dy='-4'>{what}</text>")?;
            for episode in *episodes {
                let (x, width) = self.extent(episode);
                let who = Vec::from_iter(episode.who.iter().map(ToString::to_string)).join(", ");
                writeln!(
                    f,
                    "<rect x='{x:.1}' y='{y}' width='{width:.1}' height='8'><title>{who}</title></rect>"
                )?;
            }
        }
        writeln!(f, "</svg>")
    }
}

enum Scale {
    Linear { step: f64, steps: u32 },
    Logarithmic { decades: u32 },
}

impl Scale {
    fn linear(greatest: f64) -> Self {
        let step = round_up(greatest / 5.0);
        Self::Linear { step, steps: (greatest / step).ceil() as u32 }
    }

    fn logarithmic(greatest: f64) -> Self {
        Self::Logarithmic { decades: greatest.log10().ceil() as u32 }
    }

    fn levels(&self) -> Vec<f64> {
        match *self {
            Self::Linear { step, steps } => (0..=steps).map(|it| step * f64::from(it)).collect(),
            Self::Logarithmic { decades } => {
                (0..=decades).map(|it| 10f64.powi(it as i32)).collect()
            }
        }
    }

    fn y(&self, value: f64) -> f64 {
        let share = match *self {
            Self::Linear { step, steps } => value / step / f64::from(steps),
            Self::Logarithmic { decades } => value.max(1.0).log10() / f64::from(decades),
        };
        HEIGHT * (1.0 - share)
    }
}

/// The next of 1, 2, 5, 10, 20 and so on.
fn round_up(value: f64) -> f64 {
    let unit = 10f64.powf(value.max(1.0).log10().floor());
    [1.0, 2.0, 5.0].into_iter().find(|step| step * unit >= value).unwrap_or(10.0) * unit
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_is_marked_at_its_seconds_and_a_node_s_log_is_never_markup() {
        let mut report = Report { start_us: 5_000_000, ..Report::default() };
        assert!(!Page(&report).to_string().contains("NaN"));
        let second = Second {
            applied: 500,
            p99_ms: Some(40.0),
            end_to_end_p99_ms: None,
            measured_p99_ms: None,
        };
        report.latency.timeline = vec![second; 10];
        let (began_us, ended_us) = (10_000_000, Some(11_000_000));
        report.faults.episodes.push(PlayedEpisode {
            what: "kill".into(),
            who: Vec::new(),
            began_us,
            ended_us,
        });
        report.violations.push("<script>".into());
        let page = Page(&report).to_string();
        assert!(
            page.contains("<rect x='520.0' width='88.0'") && !page.contains("<script"),
            "{page}"
        );
    }
}
