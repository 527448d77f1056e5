// Refreshes the page in place, so that no click, focus or selection is disturbed.

// A node is only ever updated from one that stands for the same thing. So a link never changes its target.
const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? node.getAttribute?.("href") ?? ""}`;

// The children of `parent` by identity. Those that share one are told apart by their order.
function byIdentity(parent) {
  const counts = new Map();
  const numbered = (node) => {
    const name = identity(node);
    counts.set(name, (counts.get(name) ?? 0) + 1);
    return [`${counts.get(name)} ${name}`, node];
  };
  return new Map([...parent.childNodes].map(numbered));
}

const isInUse = (list) => list.matches(":focus-within") || (matchMedia("(hover: hover)").matches && list.matches(":hover"));

function update(shown, wanted) {
  if (shown.isEqualNode(wanted)) return;
  if (!wanted.attributes) {
    shown.data = wanted.data;
    return;
  }
  for (const name of shown.getAttributeNames()) if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  patch(shown, wanted);
}

// Gives `shown` the content of `wanted`. A list that is in use keeps its rows, and is marked if they are outdated.
export function patch(shown, wanted) {
  const [old, fresh] = [shown, wanted].map(byIdentity);
  if (shown.classList.contains("rows") && isInUse(shown)) {
    for (const [key, row] of old) if (fresh.has(key)) update(row, fresh.get(key));
    shown.classList.toggle("held", [...old.keys()].join() !== [...fresh.keys()].join());
    return;
  }
  for (const [key, node] of old) if (!fresh.has(key)) node.remove();
  [...fresh].forEach(([key, child], index) => {
    const node = old.get(key) ?? child;
    if (shown.childNodes[index] !== node) shown.insertBefore(node, shown.childNodes[index] ?? null);
    if (node !== child) update(node, child);
  });
}
