// The form that sends a transfer from a genesis account of a local network.

import { explain, isProblem, post } from "./api.js";
import { banner, card, heading, html, link } from "./dom.js";
import { ledgerId, listedAddress, messageId } from "./names.js";

// The form whose answer its user has not seen yet. Whoever comes back finds it as it was, and so pays no second time.
let unseen;

export function send({ ledgers, assets }) {
  if (unseen) {
    const { page, isWaiting } = unseen;
    if (!isWaiting) unseen = undefined;
    return page;
  }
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
    field("Amount", "amount", "100", "\\s*\\d+(\\.\\d+)?\\s*", "a number like 12.50"),
    field("Asset", "asset", assets[0].name, ".+", names(assets)),
    html("label", {}, "Reference", html("input", { name: "reference" })),
    button,
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    // A disabled button would lose the keyboard's focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    unseen = { page, isWaiting: true };
    outcome.replaceChildren(banner("good", "Submitted. Waiting for a final block…"));
    try {
      const route = await transfer(Object.fromEntries(new FormData(form)));
      outcome.replaceChildren(banner("good", "The last transfer is final. ", link(route, "See its outcome.")));
      if (form.isConnected) location.hash = `#/${route}`;
    } catch (error) {
      outcome.replaceChildren(banner("bad", isProblem(error) ? explain(error) : "The gateway does not answer, so the transfer may or may not have been sent."));
    }
    unseen = form.isConnected ? undefined : { page };
    button.ariaDisabled = null;
  });
  const help = `An account is written LEDGER/ADDRESS. The ledgers are ${names(ledgers)}, and the assets are ${names(assets)}. This local network holds the keys of accounts 0 to ${first.accounts - 1} on ${first.name}.`;
  const page = [heading("", "Send a transfer"), card("From one ledger to another", "", html("p", {}, help), form), outcome];
  return page;
}

const names = (entries) => entries.map((it) => it.name).join(", ");

async function transfer(fields) {
  const [[source, from], [destination, to]] = [fields.from, fields.to].map((account) => account.match(/(.*?)\/(.*)/).slice(1).map((part) => part.trim()));
  const body = JSON.stringify({ ...fields, amount: fields.amount.trim(), asset: fields.asset.trim(), source, from, destination, to: listedAddress(ledgerId(destination), to) ?? to });
  const { id, ledger, era, spans: [span] } = await post("faucet/transfers", body);
  return span ? `message/${messageId({ ledger, era }, span.destination, span.start)}` : `transaction/${id}`;
}
