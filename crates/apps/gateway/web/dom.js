// Builds the page. A string only ever becomes a text node, so nothing that a sender wrote is markup.

import { hasAccounts, ledgerName, messageName } from "./names.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const link = (route, ...text) => html("a", { href: `#/${route}` }, ...text);
export const messageLink = (id) => link(`message/${messageName(id)}`, messageName(id));
export function accountLink(ledger, account) {
  const text = `${ledgerName(ledger)}/${account}`;
  return hasAccounts(ledger) ? link(`account/${ledgerName(ledger)}/${encodeURIComponent(account)}`, text) : html("bdi", {}, text);
}
export const quiet = (...text) => html("span", { class: "quiet" }, ...text);
export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);
export const banner = (tone, ...text) => html("p", { class: `banner ${tone}` }, ...text);
export const heading = (kind, name, ...rest) => html("h1", {}, quiet(kind), html("span", {}, name), ...rest);

export const card = (title, aside, ...content) =>
  html("section", { class: "card", "data-key": title }, html("h2", {}, title, quiet(aside)), ...content);

// Rows whose value is null are left out.
export const facts = (rows) =>
  html("dl", {}, Object.entries(rows).map(([term, value]) => value != null && [html("dt", {}, term), html("dd", {}, value)]));

// A row is known by its first link. On a narrow screen, each cell has its column's title beside it.
export function table(titles, rows, ifEmpty) {
  if (!rows.length) return html("p", {}, quiet(ifEmpty));
  const row = (cells) =>
    html("tr", { "data-key": cells[0]?.getAttribute?.("href") ?? "" }, cells.map((cell, column) => html("td", { "data-label": titles[column] }, html("span", {}, cell))));
  const head = html("thead", {}, html("tr", {}, titles.map((title) => html("th", { scope: "col" }, title))));
  const paused = html("caption", {}, "This list has changed. It keeps its rows while it has the focus or the pointer.");
  return html("table", { class: "list" }, paused, head, html("tbody", { class: "rows" }, rows.map(row)));
}

export const download = (text, name, hex) =>
  html("a", { class: "button", download: name, href: `data:application/octet-stream,${hex.replace(/../g, "%$&")}` }, text);
