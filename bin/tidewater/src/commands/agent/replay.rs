//! `replay` and `open-gate`: the owner brings an old copy of a store forward, and then lets it take sends.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tidewater_agent::{ReplayOptions, SendFate, quoted};
use tidewater_cli::Output;
use tidewater_connector::api::Outgoing;

use super::Agent;

#[derive(clap::Args)]
pub struct ServerArg {
    /// The name of the one server that is to be the ledger from now on. The agent's refusal gives it
    #[arg(long, value_name = "NAME")]
    server: String,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    server: ServerArg,

    /// The folder of another agent's journal, to read beside this agent's own. It may be repeated
    #[arg(long, value_name = "FOLDER")]
    journal: Vec<PathBuf>,

    // Lets a replay pass a send that a restored server accepted before it was refused. It gains
    // nothing that could be measured. It is off because it removes an application's send. Turn it
    // on once a replay has named such a send. See journal/decisions/agent-journal.md.
    /// Remove each waiting send that has the id or the key of a recorded one, and undo its debit
    #[arg(long)]
    cancel_conflicts: bool,
}

pub async fn run(agent: Agent, args: Args, out: Output) -> Result<()> {
    let Args { server: ServerArg { server }, journal: journals, cancel_conflicts } = args;
    let options = ReplayOptions { server, journals, cancels_conflicts: cancel_conflicts };
    let mut listed = Ok(true);
    let on_send = |step, send: &Outgoing, fate| {
        if listed.is_ok() {
            listed = list(step, send, fate, out);
        }
    };
    let (step, status) =
        tidewater_agent::replay(&agent.config, agent.connector, &options, on_send).await?;
    listed?;
    let mut lines = vec![format!("{} has every step of the journal, up to {step}.", status.server)];
    if status.unposted > 0 {
        lines.push(format!(
            "The books have refused {} debits and credits, which wait as unposted entries.",
            status.unposted
        ));
    }
    if status.replayed_from > 0 {
        lines.push(format!(
            "It takes no new send yet. Bring the applications' own records in line with the sends \
             above, and then run `{} --server {}`.",
            agent.open_gate_command,
            quoted(&status.server)
        ));
    }
    let result = json!({
        "server": status.server,
        "step": step,
        "unposted": status.unposted,
        "gate_is_shut": status.replayed_from > 0,
    });
    out.result(&result, lines.join("\n"))
}

/// Prints one send. Its fields are an application's bytes, so the text escapes them.
fn list(step: u64, send: &Outgoing, fate: SendFate, out: Output) -> Result<bool> {
    let Outgoing { id, destination, asset, amount, .. } = send;
    let [key, sender, recipient] = [&send.key, &send.sender, &send.recipient].map(|bytes| {
        String::from_utf8(bytes.to_vec()).unwrap_or_else(|_| format!("0x{}", hex::encode(bytes)))
    });
    let verb = match fate {
        SendFate::PutBack => "Put back",
        SendFate::WasWaiting => "Took the waiting",
        SendFate::ReplayedEarlier => "An earlier run replayed",
        SendFate::Cancelled => "Cancelled",
    };
    let what = match asset.is_empty() {
        true => "a notice".into(),
        false => format!("{} minor units of {}", amount.escape_debug(), asset.escape_debug()),
    };
    let item = json!({
        "send": id, "fate": fate, "step": step, "key": key, "sender": sender,
        "destination": destination, "recipient": recipient, "asset": asset, "amount": amount,
    });
    let to = destination.escape_debug();
    let text = format_args!(
        "{verb} send {id} with key {key:?}: {what} from {sender:?} to {recipient:?} on {to}."
    );
    out.item(&item, text)
}

pub async fn open_gate(agent: Agent, ServerArg { server }: ServerArg, out: Output) -> Result<()> {
    let was_shut = tidewater_agent::open_gate(&*agent.connector, &server).await?.replayed_from > 0;
    let done = if was_shut { "is open" } else { "was not shut by a replay" };
    out.result(
        &json!({ "server": server, "was_shut": was_shut }),
        format_args!("The gate of {server} {done}. It takes sends once its agent has made a step."),
    )
}
