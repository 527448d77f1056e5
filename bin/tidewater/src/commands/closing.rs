//! `tidewater positions --day`: the closing figures of a day (docs/building/closing.md).

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, sink};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use tidewater_archive::{Archives, Closing, DAY_FILE_MAGIC, Day, NoFigure, Terms, verify_day_file};
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_net::{Network, durable_file};
use tidewater_protocol::LedgerId;

use crate::agreement::AgreedDay;
use crate::closing_report::{Figure, csv, describe_period, table};
use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;

/// The exit code when a pair has no figure.
const INCOMPLETE: u8 = 3;
/// How many pairs are read at once.
const CONCURRENT_PAIRS: usize = 16;

#[derive(clap::Args)]
#[group(id = "closing")]
pub struct Args {
    /// Show the closing figures of this day, like 2027-01-31, from the ledgers' archives
    #[arg(long)]
    pub day: Option<Day>,

    /// With --day, show only the figures with this other ledger
    #[arg(long, value_name = "LEDGER", requires_all = ["day", "ledger"])]
    with: Option<String>,

    /// Write the file with which `tidewater verify` checks those figures
    #[arg(long, value_name = "FILE", requires = "with")]
    out: Option<PathBuf>,
}

/// Two ledgers without a figure.
#[derive(Serialize)]
struct Unclosed {
    ledgers: [String; 2],
    state: &'static str,
    reason: String,
}

pub fn run(
    (day, only): (Day, Option<String>),
    args: Args,
    as_csv: bool,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<ExitCode> {
    with_client(dir_arg, async |dir, client| {
        let (register, agreed) = (dir.network().register(), AgreedDay::load(dir, day)?);
        let named = only.iter().chain(&args.with).map(|it| register.parse_ledger(it));
        let named = named.collect::<Result<Vec<_>, _>>()?;
        ensure!(named.len() < 2 || named[0] != named[1], "--with must name another ledger");
        let later = |a: LedgerId| register.ledger_ids().filter(move |b| a < *b);
        let pairs = register.ledger_ids().flat_map(|a| later(a).map(move |b| [a, b]));
        let pairs = pairs.filter(|pair| named.iter().all(|it| pair.contains(it)));
        let archives = Archives::new(dir.network(), dir.dialer(), client);
        let close = async |pair @ [a, b]: [LedgerId; 2]| match &args.out {
            Some(path) => (pair, close_into(path, &archives, &agreed.terms(a, b)).await),
            None => (pair, archives.close(&agreed.terms(a, b), sink()).await),
        };
        if let Some(path) = &args.out {
            ensure!(
                !fs::metadata(path).is_ok_and(|it| it.len() > 0) || open(path)?.is_some(),
                "{} was kept, because it is not a file that this command writes. Name another file with --out",
                path.display()
            );
        }
        let mut results = stream::iter(pairs).map(close).buffered(CONCURRENT_PAIRS);
        let (mut figures, mut closed, mut unclosed) = (Vec::new(), Vec::new(), Vec::new());
        let mut notes = vec![describe_period(day, &agreed.period)];
        while let Some((pair, result)) = results.next().await {
            let ledgers = pair.map(names::ledger);
            let (state, reason) = match result {
                Ok(closing) => {
                    figures.extend(Figure::all(&closing, register));
                    closed.push(ledgers);
                    continue;
                }
                Err(NoFigure::NotYet(why)) => ("not yet", why),
                Err(NoFigure::CannotTell(why)) => ("cannot tell", why),
                Err(NoFigure::Archive(it @ LedgerError::Refused(_))) => {
                    ("withheld", it.to_string())
                }
                Err(NoFigure::Archive(it)) => ("not yet", it.to_string()),
                Err(NoFigure::File(it)) => bail!("cannot write the file for --out: {it}"),
            };
            notes.push(format!("{}: {state}: {reason}.", ledgers.join(" and ")));
            unclosed.push(Unclosed { ledgers, state, reason });
        }
        if figures.is_empty() && unclosed.is_empty() {
            notes.push("No transfer of that day was delivered.".into());
        }
        let text = if as_csv {
            eprintln!("{}", notes.join("\n"));
            csv(&figures)
        } else {
            table(&figures) + &notes.join("\n")
        };
        let result = json!({
            "day": day,
            "from_ms": agreed.period.start,
            "to_ms": agreed.period.end,
            "positions": figures,
            "closed": closed,
            "unclosed": unclosed,
        });
        out.result(&result, text)?;
        Ok(if unclosed.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(INCOMPLETE) })
    })
}

/// The file gets its name only once it has a figure.
async fn close_into(path: &Path, archives: &Archives, terms: &Terms) -> Result<Closing, NoFigure> {
    let partial = path.with_added_extension(format!("{}.partial", std::process::id()));
    let mut file = BufWriter::new(File::create_new(&partial)?);
    let written = async {
        let closing = archives.close(terms, &mut file).await?;
        file.into_inner().map_err(|it| it.into_error())?.sync_all()?;
        durable_file::rename(&partial, path)?;
        Ok(closing)
    };
    written.await.inspect_err(|_| _ = fs::remove_file(&partial))
}

/// Opens a day's file, and reads its magic. `None` if it is another kind of file, or is a pipe.
pub fn open(path: &Path) -> Result<Option<impl Read + use<>>> {
    if !path.is_file() {
        return Ok(None);
    }
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut file, mut magic) = (BufReader::new(file), [0; DAY_FILE_MAGIC.len()]);
    Ok((file.read_exact(&mut magic).is_ok() && magic == DAY_FILE_MAGIC).then_some(file))
}

/// `tidewater verify`, for a day's file that [`open`] has opened.
pub fn verify(file: impl Read, path: &Path, network: &Network, out: Output) -> Result<ExitCode> {
    let (closing, genesis) = verify_day_file(file, network)
        .with_context(|| format!("{} proves nothing", path.display()))?;
    let (terms, register) = (&closing.terms, &genesis.register);
    names::set_register(register);
    let figures = Figure::all(&closing, register);
    let mut notes = vec![describe_period(terms.day, &terms.period)];
    notes.extend(closing.flows.iter().map(|flow| {
        let (lane, numbers) =
            (names::lane(flow.lane.source, flow.lane.destination), &flow.sequences);
        format!("On {lane} it has the numbers from {} to before {}.", numbers.start, numbers.end)
    }));
    let accounts = terms.accounts.as_ref().map(|(first, second)| {
        let ends = [(terms.lane.source, first), (terms.lane.destination, second)];
        ends.map(|(ledger, address)| format!("{}/{address}", names::ledger(ledger)))
    });
    notes.push(match &accounts {
        Some([first, second]) => format!("The settlement accounts are {first} and {second}."),
        None => "No transfer counts as a settlement.".into(),
    });
    notes.push(
        "The file's writer chose those times and accounts: compare them with the banks' agreement."
            .into(),
    );
    let known = network.load_ring(&network.ring_path().unwrap_or_default())?;
    let is_revised = |(ledger, oldest): &(&LedgerId, &u32)| {
        **oldest < genesis.ring.number(**ledger).max(known.number(**ledger))
    };
    let revised = closing.revisions.iter().filter(is_revised);
    let revised = Vec::from_iter(revised.map(|(ledger, _)| names::ledger(*ledger)));
    notes.extend(revised.iter().map(|name| format!(
        "Ledger {name} has revised its keys since. Whoever holds its retired keys could have made this file."
    )));
    let result = json!({
        "day": terms.day,
        "from_ms": terms.period.start,
        "to_ms": terms.period.end,
        "positions": figures,
        "accounts": accounts,
        "revised": revised,
    });
    out.result(&result, table(&figures) + &notes.join("\n"))?;
    Ok(ExitCode::SUCCESS)
}
