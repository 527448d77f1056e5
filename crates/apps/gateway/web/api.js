// The HTTP API. A problem is thrown as it came, and a number too large for a double stays exact.

const exactly = (_, value, { source } = {}) => (/^\d{16,}$/.test(source) ? BigInt(source) : value);

export async function ask(path, options) {
  const response = await fetch(`v1/${path}`, options);
  const answer = JSON.parse(await response.text(), exactly);
  if (!response.ok) throw answer;
  return answer;
}

export const post = (path, body) => ask(path, { method: "POST", headers: { "Content-Type": "application/json" }, body });

export const isProblem = (error) => "detail" in error;
