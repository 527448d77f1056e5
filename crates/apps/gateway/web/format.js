// Numbers, times and untrusted bytes, as people read them.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const short = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const count = (number) => (number == null ? "–" : whole.format(number));
export const compact = (number) => (number == null ? "–" : short.format(number));
// A decimal string from the API, with its digits grouped. It never becomes a double, which would round it.
export const decimal = (text) => text.replace(/\d+/, (digits) => digits.replace(/\B(?=(\d{3})+$)/g, ","));
export const money = (amount, asset) => (/^\d+$/.test(asset) ? `${amount} minor units of the unknown asset ${asset}` : `${decimal(amount)} ${asset}`);
export const moment = (ms) => new Date(Number(ms)).toJSON()?.replace("T", " ").replace("Z", " UTC") ?? `${ms} ms`;

export function duration(ms) {
  if (ms == null) return "–";
  if (ms < 1000) return `${Math.round(ms)} ms`;
  return ms < 100_000 ? `${short.format(ms / 1000)} s` : `${count(ms / 60_000)} min`;
}

// Text, with whatever is invisible or could reorder the line spelled out; or else hex.
export function data(hex, longest) {
  let shown;
  try {
    const bytes = Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
    shown = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    shown = shown.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);
  } catch {
    shown = `0x${hex}`;
  }
  return shown.length > longest ? `${shown.slice(0, longest)}… (${count(hex.length / 2)} bytes)` : shown;
}
