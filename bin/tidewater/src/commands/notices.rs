//! `tidewater notices`: the notices and contract replies that an account has received, oldest
//! first.

use std::process::ExitCode;

use futures::StreamExt;
use serde_json::{Value, json};
use tidewater_cli::Output;
use tidewater_ledger_client::Notice;

use crate::address::Address;
use crate::connection::with_client;
use crate::message_text::{quoted, text};
use crate::names;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    /// The recipient, as LEDGER/ADDRESS
    account: String,

    /// Keep printing new notices as they arrive. With --json, print one object on each line
    #[arg(long, short)]
    follow: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let recipient @ Address { ledger, account } = Address::parse(&args.account, dir.network())?;
        client.account(ledger, account).await?;
        if args.follow {
            let mut notices = client.follow_notices(ledger, account, None)?;
            while let Some((value, line)) = notices.next().await.transpose()?.as_ref().map(show) {
                if !out.item(&value, line)? {
                    break;
                }
            }
            return Ok(ExitCode::SUCCESS);
        }

        // A busy account never has an empty page, so the list ends at the block that is newest now.
        let last = client.newest(ledger).await?.header().height;
        let (mut notices, mut after) = (Vec::new(), None);
        loop {
            let page = client.notices(ledger, account, after).await?;
            let is_last = page.notices.is_empty() || page.next.height > last;
            notices.extend(page.notices);
            if is_last {
                break;
            }
            after = Some(page.next);
        }
        let (values, mut lines): (Vec<_>, Vec<_>) = notices.iter().map(show).unzip();
        if lines.is_empty() {
            lines.push(format!("{recipient} has no notices within the ledger's retention."));
        }
        out.result(&json!({ "account": recipient, "notices": values }), lines.join("\n"))?;
        Ok(ExitCode::SUCCESS)
    })
}

fn show(notice: &Notice) -> (Value, String) {
    let Notice { id, height, text: data, .. } = notice;
    let from = format!("{}/{}", id.lane.source, notice.from);
    let value = json!({ "message": id.in_era(notice.era), "height": height, "from": from, "text": text(data), "data": hex::encode(data) });
    let (source, id) = (names::ledger(id.lane.source), names::message(id.in_era(notice.era)));
    let from = notice.from;
    (value, format!("{id} from {source}/{from}, at height {height}: {}", quoted(data)))
}
