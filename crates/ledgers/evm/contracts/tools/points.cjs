// Prints a JSON object that maps the vectors' compressed BLS keys and signatures to their uncompressed bytes,
// which a courier supplies. Its entry "outside" is a point of the curve of G2 that is not in the subgroup.
const fs = require("node:fs");

async function main() {
  const { bls12_381: bls } = await import(require.resolve("@noble/curves/bls12-381.js"));
  const { Fp, Fp2 } = bls.fields;
  const points = {};
  const slice = (hex, start, length) => hex.slice(2 * start, 2 * (start + length));
  const add = (group, hex) => {
    points[`0x${hex}`] = group.Point.fromHex(hex).toHex(false);
  };

  // Each file, with the bytes that come before a certificate of rules 2 in its cases.
  for (const [name, prefix] of Object.entries({ certificates: /^02/, light_client: /^ff0002.{8}00/ })) {
    const [{ genesis, cases }] = JSON.parse(fs.readFileSync(`../../../../vectors/rules-2/${name}.json`, "utf8"));
    const members = Number.parseInt(slice(genesis, 34, 4), 16);
    for (let seat = 0; seat < members; seat++) add(bls.G1, slice(genesis, 38 + 208 * seat, 48));
    for (const { bytes } of cases.filter((it) => prefix.test(it.bytes))) {
      const certificate = bytes.replace(prefix, "");
      if (slice(certificate, 230, 1) === "00") add(bls.G2, slice(certificate, 231, 96));
    }
  }

  const x = Fp2.fromBigTuple([2n, 0n]);
  const y = Fp2.sqrt(Fp2.add(Fp2.pow(x, 3n), Fp2.fromBigTuple([4n, 4n])));
  points.outside = Buffer.concat([x.c1, x.c0, y.c1, y.c0].map((it) => Fp.toBytes(it))).toString("hex");
  console.log(JSON.stringify(points));
}

main();
