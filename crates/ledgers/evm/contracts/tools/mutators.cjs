// Prints a JSON object with the signatures of the functions that change state, for each file in artifacts/.
const fs = require("node:fs");

const typeOf = ({ type, components }) => (components ? type.replace("tuple", tupleOf(components)) : type);
const tupleOf = (inputs) => `(${inputs.map(typeOf).join(",")})`;

const entries = fs.readdirSync("artifacts").map((file) => {
  const { abi } = JSON.parse(fs.readFileSync(`artifacts/${file}`, "utf8"));
  const mutators = abi.filter((it) => it.type === "function" && it.stateMutability.endsWith("payable"));
  return [file.replace(".json", ""), mutators.map((it) => it.name + tupleOf(it.inputs))];
});
console.log(JSON.stringify(Object.fromEntries(entries)));
