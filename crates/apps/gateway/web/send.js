// The form that sends a transfer from a genesis account of a local network.

import { post } from "./api.js";
import { banner, card, heading, html } from "./dom.js";
import { messageId } from "./names.js";

export function send({ ledgers, assets }) {
  const first = ledgers.find((it) => it.kind === "reference");
  const second = ledgers.find((it) => it !== first && it.kind !== "evm") ?? ledgers.find((it) => it !== first);
  if (!first) return card("Send from a ledger itself", "", html("p", {}, "This network has no reference ledger. Send with a ledger's own interface, which for PostgreSQL is SQL, and for an EVM chain its gateway contract."));
  const field = (title, name, value, pattern, hint) =>
    html("label", {}, title, html("input", { name, value, pattern, title: hint, required: "" }));
  const outcome = html("div", { role: "status" });
  const button = html("button", { class: "button" }, "Send");
  const form = html(
    "form",
    { class: "transfer" },
    field("From", "from", `${first.name}/0`, ".+/.+", "LEDGER/ADDRESS"),
    field("To", "to", `${second.name}/${Object.keys(second.addresses)[0] ?? (second.kind === "evm" ? `0x${"a7".repeat(20)}` : 0)}`, ".+/.+", "LEDGER/ADDRESS"),
    field("Amount", "amount", "100", "\\d+(\\.\\d+)?", "a number like 12.50"),
    field("Asset", "asset", assets[0].name, ".+", names(assets)),
    html("label", {}, "Reference", html("input", { name: "reference" })),
    button,
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    button.disabled = true;
    outcome.replaceChildren(banner("good", "Submitted. Waiting for a final block…"));
    try {
      location.hash = await transfer(Object.fromEntries(new FormData(form)));
    } catch (error) {
      outcome.replaceChildren(banner("bad", error.detail ?? "The gateway does not answer, so the transfer may or may not have been sent."));
    }
    button.disabled = false;
  });
  const help = `An account is written LEDGER/ADDRESS. The ledgers are ${names(ledgers)}, and the assets are ${names(assets)}. This local network holds the keys of accounts 0 to ${first.accounts - 1} on ${first.name}.`;
  return [heading("", "Send a transfer"), card("From one ledger to another", "", html("p", {}, help), form), outcome];
}

const names = (entries) => entries.map((it) => it.name).join(", ");

async function transfer(fields) {
  const [[source, from], [destination, to]] = [fields.from, fields.to].map((account) => account.match(/(.*?)\/(.*)/).slice(1));
  const body = JSON.stringify({ ...fields, source, from, destination, to });
  const { id, ledger, era, spans: [span] } = await post("faucet/transfers", body);
  return span ? `#/message/${messageId({ ledger, era }, span.destination, span.start)}` : `#/transaction/${id}`;
}
