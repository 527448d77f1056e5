// The HTTP API. A problem is thrown as it came, and a number too large for a double stays exact.

const exactly = (_, value, { source } = {}) => (/^\d{16,}$/.test(source) ? BigInt(source) : value);

// The gateway answers a read well within this time, unless it hangs.
const READ_TIMEOUT_MS = 60_000;

export async function ask(path, options = { signal: AbortSignal.timeout(READ_TIMEOUT_MS) }) {
  const response = await fetch(`v1/${path}`, options);
  const answer = JSON.parse(await response.text(), exactly);
  if (!response.ok) throw answer;
  return answer;
}

export const post = (path, body) => ask(path, { method: "POST", headers: { "Content-Type": "application/json" }, body });

export const isProblem = (error) => "detail" in error;

// A problem in words. A replica's own error, such as a socket's, means nothing to a reader.
export const explain = ({ detail }) =>
  detail.replace(/cannot tell, for want of a usable answer: (?:(the archive of ledger [\w-]+):)?.*/s, (_, archive) => `cannot tell: ${archive ? `${archive} does not answer` : "a ledger does not answer, or the gateway is busy"}`);
