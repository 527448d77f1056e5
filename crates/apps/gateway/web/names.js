// The names of the network's ledgers. The API's answers have ids, and people read names.

let ledgers = [];

export const setLedgers = (known) => (ledgers = known);
export const ledgerName = (id) => ledgers[id]?.name ?? String(id);

// Only a reference ledger shows its accounts.
export const hasAccounts = (id) => ledgers[ledgerId(String(id))]?.kind === "reference";

// The id of the ledger with this name or number, or -1.
export const ledgerId = (text) => (/^(0|[1-9]\d*)$/.test(text) ? Number(text) : ledgers.findIndex((it) => it.name.toLowerCase() === text.toLowerCase()));

// The named account of a ledger that `text` means. An IBAN is often written in groups, or in lower case.
export const listedAddress = (id, text) => [text, text.replace(/\s/g, "").toUpperCase()].find((it) => Object.hasOwn(ledgers[id]?.addresses ?? {}, it));

export const laneName = (source, destination) => `${ledgerName(source)} → ${ledgerName(destination)}`;

// After a restore, an id ends in the era that its transaction's receipt gives.
export const messageId = ({ ledger, era }, destination, sequence) => `${ledger}/${destination}/${sequence}${era ? `@${era}` : ""}`;

export function messageName(id) {
  const [source, destination, sequence] = id.split("/");
  return `${ledgerName(source)}/${ledgerName(destination)}/${sequence}`;
}
