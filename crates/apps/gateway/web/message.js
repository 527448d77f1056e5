// One message: why it waits, where it has been, what it says, and its proof.

import { ask } from "./api.js";
import { accountLink, badge, banner, card, facts, heading, html, link, messageLink } from "./dom.js";
import { count, data, moment, money } from "./format.js";
import { laneName, ledgerId, messageName } from "./names.js";
import { shortId } from "./search.js";
import { timeline, whyItWaits } from "./timeline.js";

export const TONES = { applied: "good", refused: "bad", displaced: "bad", skipped: "bad", refunded: "warn", suspended: "bad", resolved: "warn" };

export const untrusted = (hex, longest) => html("bdi", { class: "data" }, data(hex, longest));

export async function message(_, source, destination, number) {
  const status = await ask(`messages/${source}/${destination}/${number}`);
  const [sequence] = number.split("@");
  const { stage, receipt, body } = status;
  const refusal = receipt?.refusals.find((it) => it.sequence == sequence);
  const reason = refusal?.reason ?? status.source_outcome?.reason;
  const reply = receipt?.replies.find((it) => it.sequence == sequence);
  const burned = receipt?.burned.find((it) => it.sequence == sequence);
  const contents = facts({
    Lane: link(`lane/${source}/${destination}`, laneName(ledgerId(source), ledgerId(destination))),
    Transaction: status.transaction && link(`transaction/${status.transaction}`, shortId(status.transaction)),
    Kind: body?.kind ?? "pruned, out of reach or unreadable",
    From: body && accountLink(source, body.from),
    To: body && accountLink(destination, body.to),
    Amount: body?.amount == null ? null : money(body.amount, body.asset),
    Answers: body?.of && messageLink(body.of),
    Expires: body?.expires_ms && moment(body.expires_ms),
    [body?.kind === "transfer" ? "Reference" : "Data"]: body?.data ? untrusted(body.data, 2000) : null,
    Refund: refusal?.refund && messageLink(refusal.refund),
    "Fuel burned": burned && count(burned.fuel),
    Reply: reply && messageLink(reply.reply),
  });
  return [
    heading("Message", messageName(status.message), badge(TONES[stage] ?? "idle", stage)),
    whyItWaits(status),
    stage === "displaced" && banner("bad", html("b", {}, "Displaced: "), "its destination applied another message under this number, so this one has had no effect."),
    stage === "pruned" && banner("warn", html("b", {}, "Too old to know: "), "its number was applied, and the record of the outcome has been pruned."),
    status.confirmed_by_source === false && banner("warn", html("b", {}, "Unconfirmed by its source: "), "that ledger does not show these bytes, so only the validators say that it sent them."),
    reason && banner("bad", html("b", {}, "Refused: "), reason),
    html("div", { class: "pair" }, timeline(status, ["certified", "applied", "acknowledged"]), card("Contents", "", contents)),
    (receipt ?? status.source_outcome) && proofs(status),
  ];
}

function proofs({ message }) {
  const name = message.replaceAll("/", "-");
  return card(
    "Proof",
    "you need not believe this page",
    html("p", {}, "Anyone who has the network file can check the message and its outcome offline, with ", html("code", {}, `tidewater verify ${name}.proof --network network.toml`)),
    html("a", { class: "button", href: `v1/messages/${message}/proof.bin`, download: "" }, "Download the proof"),
  );
}
