// Compiles the contracts into artifacts/. With --check it writes nothing, and fails if a file there differs.
const fs = require("node:fs");
const solc = require("solc");

const CONTRACTS = {
  Actions: "src/gateway/Actions.sol",
  Council: "src/Council.sol",
  ERC1967Proxy: "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol",
  Escrow: "src/Escrow.sol",
  Gateway: "src/Gateway.sol",
  LightClient: "src/LightClient.sol",
  Token: "src/Token.sol",
};
// EIP-170.
const MAX_CODE_BYTES = 24_576;

const read = (path) => fs.readFileSync(path.startsWith("@") ? require.resolve(path) : path, "utf8");
const entries = Object.entries(CONTRACTS);
const outputs = ["abi", "evm.bytecode.object", "evm.deployedBytecode.object"];
const input = {
  language: "Solidity",
  sources: Object.fromEntries(entries.map(([, path]) => [path, { content: read(path) }])),
  settings: {
    evmVersion: "prague",
    viaIR: true,
    optimizer: { enabled: true, runs: 800 },
    // Without the sources' hash, a change to a comment leaves the bytecode as it is.
    metadata: { bytecodeHash: "none" },
    outputSelection: Object.fromEntries(entries.map(([name, path]) => [path, { [name]: outputs }])),
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (path) => ({ contents: read(path) }) }));

function fail(message) {
  console.error(message);
  process.exitCode = 1;
}

for (const { severity, sourceLocation, formattedMessage } of output.errors ?? []) {
  if (severity === "error" || !sourceLocation?.file.startsWith("@")) fail(formattedMessage);
}
for (const [name, path] of process.exitCode ? [] : entries) {
  const { abi, evm } = output.contracts[path][name];
  const size = evm.deployedBytecode.object.length / 2;
  console.log(`${name}: ${size} bytes of code`);
  if (size > MAX_CODE_BYTES) fail(`${name} has more than ${MAX_CODE_BYTES} bytes of code`);

  const items = abi.map((item) => `    ${JSON.stringify(item)}`).join(",\n");
  const text = `{\n  "abi": [\n${items}\n  ],\n  "bytecode": "0x${evm.bytecode.object}"\n}\n`;
  const file = `artifacts/${name}.json`;
  if (!process.argv.includes("--check")) fs.writeFileSync(file, text);
  else if (read(file) !== text) fail(`${file} is not what the source compiles to: run build.sh`);
}
