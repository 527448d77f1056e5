// The form that sends a transfer from a genesis account of a local network.

import { post } from "./api.js";
import { banner, card, heading, html } from "./dom.js";

export function send({ ledgers, accounts }) {
  const field = (title, name, value, pattern, hint) =>
    html("label", {}, title, html("input", { name, value, pattern, title: hint, required: "" }));
  const outcome = html("div", { role: "status" });
  const button = html("button", { class: "button" }, "Send");
  const form = html(
    "form",
    { class: "transfer" },
    field("From", "from", "0/0", "\\d+/\\d+", "LEDGER/ACCOUNT"),
    field("To", "to", "1/0", "\\d+/\\d+", "LEDGER/ACCOUNT"),
    field("Amount", "amount", "100", "\\d+", "a whole number"),
    field("Asset", "asset", "0", "\\d+", "a whole number"),
    html("label", {}, "Memo", html("input", { name: "memo" })),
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
  const help = `Accounts are written LEDGER/NUMBER. Ledgers 0 to ${ledgers - 1} each opened with accounts 0 to ${accounts[0] - 1}, and this local network holds their keys.`;
  return [heading("", "Send a transfer"), card("From one ledger to another", "", html("p", {}, help), form), outcome];
}

async function transfer(fields) {
  const [[source, from], [destination, to]] = [fields.from.split("/"), fields.to.split("/")];
  const numbers = Object.entries({ source, from, destination, to, asset: fields.asset, amount: fields.amount });
  // Written out by hand, since a double would round a large amount.
  const body = `{${numbers.map(([name, digits]) => `"${name}":${BigInt(digits)},`).join("")}"memo":${JSON.stringify(fields.memo)}}`;
  const { id, ledger, spans: [span] } = await post("faucet/transfers", body);
  return span ? `#/message/${ledger}/${span.destination}/${span.start}` : `#/transaction/${id}`;
}
