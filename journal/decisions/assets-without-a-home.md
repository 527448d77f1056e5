# Assets without a home

**Problem.** Every asset had a home, which credits no more than it has locked. Two databases with their own accounts open with nothing locked, so their first payment towards the euro's home was refused as `over_locked`.
A trial of the product as a bank's engineer got round that only by declaring fictitious genesis accounts, which a ledger that joins cannot do.

**Why the rule did not fit.** A home suits a token with one issuer. Euros in two banks' books have none: a payment creates a debt between the banks, which is the position, and the creditor's cap already bounds it.

The options were weighed on paper.

| option | for | against |
| --- | --- | --- |
| A declared opening amount at the home | No change of signed bytes | It is a second cap that nobody can raise, and one bank is the home for no reason |
| An order that adds to the locked amount | It can be raised | The same, with a new order in the host and the contracts |
| `option<u16>` in `AssetInfo` | The usual encoding | Every genesis and committee would have other bytes, so networks would lose their ids, or need two forms |
| **The home 65,535 means none** | No sound register had that value, so all earlier bytes keep their meaning | An earlier verifier refuses such a register as `UnsoundAsset` |

Only the codec knows that number. The Rust type is an `Option`, and the network file leaves the key out.

**Consequences.**

- The contracts did not change. They list the asset as any ledger that is not its home does, with a token of their own. An existing ERC-20 cannot be minted, so it still needs its chain to be the home.
- A reference ledger opens with an asset that is added later only if it is the home. Otherwise each that joined would bring a trillion cents for each account.
- If a recovery replaces such an asset, every ledger retires it, as only the home did before: any database may hold it, and no position shows that.
- The default follows the kinds of ledger. Beside a reference ledger the default assets keep their homes, so the older scenarios still check the locked amounts.
