//! Reads the accounts of an ended ledger's copy, and its sends that have no number.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tidewater_agent::EndedStore;
use tidewater_governance::succession::{Account, Books, LeftOut, RefusedReturn, Unsent};
use tidewater_ledger_state::{AccountId, LedgerState, is_funded};
use tidewater_postgres::{EXAMPLE_BALANCES, EndedDatabase};
use tidewater_protocol::{AccountAddress, Register};

use super::copy::LedgerCopy;

/// No exported amount is larger, so that sums of them stay far within 128 bits.
const MAX_EXPORTED: u128 = 1 << 100;

/// Where the books are, if the relay does not keep them.
#[derive(clap::Args)]
pub struct BooksArgs {
    /// For a database, the query that gives each account, asset and balance [default: the example ledger's]
    #[arg(long, value_name = "SQL")]
    balances: Option<String>,
    /// For your own connector, a JSON file of the copy's accounts, and of its sends that have no number
    #[arg(long, value_name = "FILE", conflicts_with = "balances")]
    books: Option<PathBuf>,
}

/// The file of `--books` (connectors.md, "A successor").
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Export {
    /// The copy's last step.
    step: u64,
    accounts: Vec<Account>,
    sends: Vec<OpenSend>,
}

/// A send that is waiting or taken.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OpenSend {
    id: u64,
    key: String,
    from: AccountAddress,
    destination: String,
    to: String,
    asset: String,
    amount: i128,
    reference: String,
}

impl BooksArgs {
    /// Fails unless these flags suit `copy`.
    pub fn check(&self, copy: &LedgerCopy) -> Result<()> {
        let is_database = matches!(copy, LedgerCopy::Database(..));
        ensure!(self.balances.is_none() || is_database, "--balances goes with a database's URL");
        match (copy, &self.books) {
            (LedgerCopy::Connector(_), None) => bail!(
                "a connector does not show its accounts, so give them with --books: see docs/building/connectors.md"
            ),
            (LedgerCopy::Connector(_), _) | (_, None) => Ok(()),
            _ => bail!("--books goes with a connector's socket"),
        }
    }

    /// The books of `copy`. A database's accounts may be spelled like any of `addresses`.
    pub async fn read(
        &self,
        copy: &LedgerCopy,
        register: &Register,
        addresses: &BTreeSet<AccountAddress>,
    ) -> Result<Books> {
        let (store, books) = match copy {
            LedgerCopy::Reference(store) => return Ok(reference_books(&store.state, register)),
            LedgerCopy::Database(store, database) => {
                let query = self.balances.as_deref().unwrap_or(EXAMPLE_BALANCES);
                let later =
                    store.later_assets(register).map(|it| (it.1.name.clone(), it.1.decimals));
                database.add_assets(&Vec::from_iter(later)).await?;
                (store, database_books(store, database, query, addresses).await?)
            }
            LedgerCopy::Connector(store) => {
                let path = self.books.as_deref().context("give --books")?;
                let books = exported_books(store, path);
                (store, books.with_context(|| format!("cannot use {}", path.display()))?)
            }
        };
        Ok(in_network_assets(books, |it| Some(register.asset_name(store.asset(it, register)?))))
    }
}

/// Gives each asset the `name` that it has in the network, and lists the value of any that has none.
fn in_network_assets(mut books: Books, name: impl Fn(&str) -> Option<String>) -> Books {
    let mut leave_out = |account, asset: &str, amount: i128| {
        let line = LeftOut { account, asset: asset.into(), amount: amount.to_string() };
        books.left_out.extend((amount != 0).then_some(line));
    };
    for Account { address, balances, .. } in &mut books.accounts {
        for (asset, amount) in std::mem::take(balances) {
            match name(&asset) {
                Some(name) => *balances.entry(name).or_default() += amount,
                None => leave_out(*address, &asset, amount),
            }
        }
    }
    for send in &mut books.unsent {
        match name(&send.asset) {
            Some(name) => send.asset = name,
            None => leave_out(send.from, &send.asset, std::mem::take(&mut send.amount)),
        }
    }
    for RefusedReturn { asset, .. } in &mut books.refused_returns {
        *asset = name(asset).unwrap_or_else(|| asset.clone());
    }
    books
}

/// Those of a store's `sends` that its last step has not made messages.
fn unsent(store: &EndedStore, sends: Vec<OpenSend>) -> Vec<Unsent> {
    let numbered = BTreeSet::from_iter(store.newly_numbered());
    let unsent = |OpenSend { key, from, destination, to, asset, amount, reference, .. }| Unsent {
        key,
        from,
        destination,
        to,
        asset,
        amount,
        reference,
        may_have_been_made: false,
    };
    sends.into_iter().filter(|it| !numbered.contains(&it.id)).map(unsent).collect()
}

fn exported_books(store: &EndedStore, path: &Path) -> Result<Books> {
    let text = std::fs::read_to_string(path)?;
    let Export { step, accounts, sends } =
        serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    let last = store.host().header().height;
    ensure!(step == last.0, "it is of step {step}, and the copy's last step is {last}");
    let (mut addresses, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for address in accounts.iter().flat_map(|it| it.names.iter().chain([&it.address])) {
        ensure!(addresses.insert(address), "it lists the account {address} twice");
    }
    for OpenSend { id, amount, .. } in &sends {
        ensure!(ids.insert(id), "it lists the send {id} twice");
        ensure!(*amount >= 0, "its send {id} has an amount below 0");
    }
    let balances = accounts.iter().flat_map(|it| it.balances.values());
    let amounts = balances.chain(sends.iter().map(|it| &it.amount));
    let sum = amounts.fold(0u128, |sum, it| sum.saturating_add(it.unsigned_abs()));
    ensure!(sum < MAX_EXPORTED, "its amounts are too large");
    Ok(Books { accounts, unsent: unsent(store, sends), ..Books::default() })
}

async fn database_books(
    store: &EndedStore,
    database: &EndedDatabase,
    query: &str,
    addresses: &BTreeSet<AccountAddress>,
) -> Result<Books> {
    let (mut accounts, mut left_out) = (BTreeMap::<_, Account>::new(), Vec::new());
    for holding in database.holdings(query).await? {
        let address = AccountAddress::new(&holding.account)?;
        let account = accounts.entry(address).or_insert(Account { address, ..Account::default() });
        if let Some((asset, amount)) = holding.value {
            *account.balances.entry(asset).or_default() += amount;
        }
        let listed = |(asset, amount)| LeftOut { account: address, asset, amount };
        left_out.extend(holding.unknown.map(listed));
    }
    let mut sends = Vec::new();
    for send in database.unnumbered_sends().await? {
        sends.push(OpenSend {
            id: send.id,
            key: send.key,
            from: AccountAddress::new(&send.sender)?,
            destination: send.destination,
            to: send.recipient,
            asset: send.asset,
            amount: send.amount,
            reference: String::from_utf8_lossy(&send.reference).into(),
        });
    }
    let unsent = unsent(store, sends);
    let addresses = addresses.iter().chain(unsent.iter().map(|it| &it.from));
    let unknown = addresses.filter(|it| !accounts.contains_key(*it));
    let unknown = BTreeSet::from_iter(unknown.filter_map(|it| str::from_utf8(it).ok()));
    for (spelling, address) in database.spellings(&unknown).await? {
        if let Some(account) = accounts.get_mut(&AccountAddress::new(address.as_bytes())?) {
            account.names.push(AccountAddress::new(spelling.as_bytes())?);
        }
    }
    let mut refused_returns = Vec::new();
    for it in database.refused_returns().await? {
        let (send, from) = (it.send, AccountAddress::new(&it.sender)?);
        refused_returns.push(RefusedReturn { send, from, asset: it.asset, amount: it.amount });
    }
    let accounts = accounts.into_values().collect();
    Ok(Books { accounts, issued: None, unsent, refused_returns, left_out })
}

/// The accounts of `state`, with each asset of the network's newest `register`.
fn reference_books(state: &LedgerState, register: &Register) -> Books {
    let (config, mut names) = (state.config(), BTreeMap::<_, Vec<_>>::new());
    config.names.iter().for_each(|(name, account)| names.entry(account).or_default().push(name));
    // The ended ledger has issued an asset that was added after the copy, if it is that asset's home.
    let known = state.host().register().asset_count();
    let later_opening = |asset| match is_funded(register, config.ledger, asset) {
        true => config.opening_balance.cast_signed(),
        false => 0,
    };
    let accounts = state.all_accounts().map(|it| {
        let (held, is_genesis) =
            (state.account(it.number), it.number < AccountId(config.accounts()));
        let balances = register.asset_ids().map(|asset| {
            let amount = match held.as_ref().filter(|_| asset.index() < known) {
                Some(it) => {
                    it.balances[asset.index()].cast_signed() - it.debts[asset.index()].cast_signed()
                }
                None => later_opening(asset) * i128::from(is_genesis),
            };
            (register.asset_name(asset), amount)
        });
        Account {
            address: it.number.into(),
            names: names.remove(&it.number).unwrap_or_default(),
            key: it.key,
            is_contract: it.key.is_none(),
            sponsor: (!is_genesis).then_some(it.sponsor.0),
            balances: balances.filter(|it| it.1 != 0).collect(),
        }
    });
    let accounts = accounts.collect();
    let issued = register.asset_ids().map(|asset| {
        let later = later_opening(asset) * i128::from(config.accounts());
        (
            register.asset_name(asset),
            if asset.index() < known { state.issued(asset) } else { later },
        )
    });
    Books { accounts, issued: Some(issued.collect()), ..Books::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_balance_follows_its_asset_if_a_recovery_has_given_the_name_to_another() {
        let held = [("TIN", 5), ("TIN#2", 7), ("POINTS", 9)];
        let balances = held.map(|(asset, amount)| (asset.to_owned(), amount)).into();
        let accounts = vec![Account { balances, ..Account::default() }];
        let names = BTreeMap::from([("TIN", "TIN-2"), ("TIN#2", "TIN")]);
        let name = |it: &str| names.get(it).map(|it| it.to_string());
        let books = in_network_assets(Books { accounts, ..Books::default() }, name);
        assert_eq!(books.accounts[0].balances, [("TIN-2".into(), 5), ("TIN".into(), 7)].into());
        let listed = Vec::from_iter(books.left_out.iter().map(|it| (&*it.asset, &*it.amount)));
        assert_eq!(listed, [("POINTS", "9")]);
    }
}
