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

// Gives `shown` the content of `wanted`, in place, so that a refresh disturbs no click, focus or selection.
export function patch(shown, wanted) {
  const children = [...wanted.childNodes];
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
  children.forEach((child, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeName !== child.nodeName || !child.attributes) old.replaceWith(child);
    else {
      for (const name of old.getAttributeNames()) if (!child.hasAttribute(name)) old.removeAttribute(name);
      patch(fill(old, Object.fromEntries([...child.attributes].map((it) => [it.name, it.value])), []), child);
    }
  });
}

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
  html("section", { class: "card" }, html("h2", {}, title, quiet(aside)), ...content);

// Rows whose value is null are left out.
export const facts = (rows) =>
  html("dl", {}, Object.entries(rows).map(([term, value]) => value != null && [html("dt", {}, term), html("dd", {}, value)]));

export function table(titles, rows, ifEmpty) {
  if (!rows.length) return html("p", {}, quiet(ifEmpty));
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("table", { class: "list" }, row("th", titles), rows.map((cells) => row("td", cells)));
}

export const download = (text, name, hex) =>
  html("a", { class: "button", download: name, href: `data:application/octet-stream,${hex.replace(/../g, "%$&")}` }, text);
