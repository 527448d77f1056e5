// One message: why it waits, where it has been, what it says, and its proof.

import { ask } from "./api.js";
import { accountLink, badge, banner, card, download, facts, heading, html, link, messageLink, quiet } from "./dom.js";
import { count, data, duration, moment } from "./format.js";

const TONES = { applied: "good", refused: "bad", refunded: "warn" };
const MEANINGS = {
  final: "in a final block of ledger",
  certified: "a quorum signed a checkpoint of ledger",
  applied: "took effect on ledger",
  refused: "had no effect on ledger",
  pruned: "settled before the retention of ledger",
  acknowledged: "known to be settled by ledger",
  refunded: "its value is back on ledger",
};

export const untrusted = (hex, longest) => html("bdi", { class: "data" }, data(hex, longest));

export async function message(_, source, destination, sequence) {
  const status = await ask(`messages/${source}/${destination}/${sequence}`);
  const { stage, waiting, receipt, body } = status;
  const refusal = receipt?.refusals.find((it) => it.sequence == sequence);
  const reply = receipt?.replies.find((it) => it.sequence == sequence);
  const contents = facts({
    Lane: link(`lane/${source}/${destination}`, `${source} → ${destination}`),
    Kind: body?.kind ?? "pruned, out of reach or unreadable",
    From: body && accountLink(source, body.from),
    To: body && accountLink(destination, body.to),
    Amount: body?.amount == null ? null : `${count(body.amount)} of asset ${body.asset}`,
    Answers: body?.of && messageLink(body.of),
    Expires: body?.expires_ms && moment(body.expires_ms),
    Data: body?.data ? untrusted(body.data, 2000) : null,
    Refund: refusal?.refund && messageLink(refusal.refund),
    Reply: reply && messageLink(reply.reply),
  });
  return [
    heading("Message", status.message, badge(TONES[stage] ?? "idle", stage)),
    waiting && banner(waiting.cause === "in_flight" ? "good" : "warn", html("b", {}, "Why it waits: "), waiting.reason),
    refusal && banner("bad", html("b", {}, "Refused: "), refusal.reason),
    html("div", { class: "pair" }, card("Timeline", "by the ledgers' clocks", timeline(status)), card("Contents", "", contents)),
    receipt && proofs(status),
  ];
}

function timeline({ timeline, stage, waiting }) {
  const began = timeline[0].time_ms;
  const reached = ({ stage, ledger, height, time_ms }, index) =>
    html(
      "li",
      { class: stage === "refused" ? "bad" : "good" },
      html("b", {}, stage),
      html("time", {}, time_ms != null && (index && began ? `+${duration(Math.max(0, time_ms - began))}` : moment(time_ms))),
      html("div", {}, quiet(`${MEANINGS[stage]} ${ledger}`, height != null && `, at height ${count(height)}`)),
    );
  const ahead = waiting ? ["certified", "applied", "acknowledged"].slice(stage === "final" ? 0 : 1) : [];
  return html("ol", { class: "timeline" }, timeline.map(reached), ahead.map((it) => html("li", { class: "idle" }, quiet(it))));
}

function proofs({ message, receipt }) {
  const name = message.replaceAll("/", "-");
  return card(
    "Proof",
    "you need not believe this page",
    html("p", {}, "Anyone who has the network's description can check the proof offline, with ", html("code", {}, `tidewater verify ${name}.proof`)),
    html("a", { class: "button", href: `v1/messages/${message}/proof.bin`, download: "" }, "Download the proof"),
    download("Download the receipt", `${name}.receipt`, receipt.receipt),
  );
}
