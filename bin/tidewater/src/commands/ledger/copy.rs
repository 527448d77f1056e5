//! Opens the copy of an ended ledger, of either kind, and reads what a succession needs of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{
    Account, AppliedPayments, Books, LaneEnd, Payment, PeerRecords, RefusedReturn, Unsent,
};
use tidewater_host::{Applied, Host};
use tidewater_ledger_node::copies::EndedStore;
use tidewater_ledger_state::{AccountId, LedgerState, is_funded};
use tidewater_postgres::{Database, EndedDatabase, PostgresConnector};
use tidewater_protocol::{
    AccountAddress, Committee, Delivery, Lane, LedgerId, LedgerKind, MessageBatch, Register,
    Sequence,
};

/// The newest copy of a ledger that has ended.
pub enum LedgerCopy {
    Reference(Box<EndedStore>),
    Database(Box<(tidewater_agent::EndedStore, EndedDatabase)>),
}

impl LedgerCopy {
    /// Opens the copy of `ledger` at `place`: a folder, or a database's URL.
    pub async fn open(dir: &NetworkDir, ledger: LedgerId, place: &str) -> Result<Self> {
        let (register, name) =
            (dir.network().register(), dir.network().register().ledger_name(ledger));
        let open = async {
            match register.ledger(ledger).map(|it| it.kind) {
                Some(LedgerKind::Reference) => {
                    let store = EndedStore::read(&dir.network_path(), ledger, place.as_ref())?;
                    Ok(Self::Reference(store.into()))
                }
                Some(LedgerKind::Connector) => {
                    let database = Database::new(place).context("give its database's URL")?;
                    let books = EndedDatabase::open(&database).await?;
                    ensure!(
                        books.ledger.as_ref() == Some(&name),
                        "{database} is not that ledger's"
                    );
                    let (connector, last) =
                        (Arc::new(PostgresConnector::new(database)), books.last_step.clone());
                    let store =
                        tidewater_agent::EndedStore::read(dir.network(), ledger, connector, last);
                    Ok(Self::Database((store.await?, books).into()))
                }
                _ => bail!("only a reference ledger or a PostgreSQL database can be succeeded"),
            }
        };
        open.await.with_context(|| format!("cannot read the copy of {name}"))
    }

    pub fn host(&self) -> &Host {
        match self {
            Self::Reference(store) => store.state.host(),
            Self::Database(it) => it.0.host(),
        }
    }

    /// The committees that this ledger has had or followed.
    pub fn committees(&self) -> impl Iterator<Item = Committee> {
        let state = self.host().relay_state();
        state.committees().chain(state.light_clients().iter().map(|it| it.committee())).cloned()
    }

    /// Its end of the lanes with `other`, with the payments that the `other_end` leaves in doubt.
    pub async fn lane_end(&self, other: LedgerId, other_end: &LaneEnd) -> Result<LaneEnd> {
        let mut end = LaneEnd::in_host(self.host(), other);
        let (mut next, mut kept) = (end.first_needed(other_end), end.sent);
        // A ledger prunes its oldest messages, so a binary search finds the first that it keeps.
        while next < kept {
            let probe = Sequence(next.0.midpoint(kept.0));
            match self.messages(other, probe..probe.next()).await? {
                Some(_) => kept = probe,
                None => next = probe.next(),
            }
        }
        end.kept_from = next;
        while next < end.sent {
            let batch = self.messages(other, next..end.sent).await?;
            let batch = batch.with_context(|| format!("a copy lacks its message {next}"))?;
            end.payments.extend(Payment::among(&batch));
            next = batch.end();
        }
        Ok(end)
    }

    async fn messages(&self, to: LedgerId, range: Range<Sequence>) -> Result<Option<MessageBatch>> {
        Ok(match self {
            Self::Reference(store) => store.messages(to, range)?,
            Self::Database(it) => it.0.messages(to, range).await?,
        })
    }

    /// This copy in place of its ledger's records of `ended`, whose own copy has `ended_end`.
    pub async fn stand_in(
        &self,
        ended: LedgerId,
        ended_end: &LaneEnd,
        committees: &[Committee],
    ) -> Result<PeerRecords> {
        let lane = Lane { source: ended, destination: self.host().config().ledger };
        let (end, mut applied) =
            (self.lane_end(ended, ended_end).await?, AppliedPayments::default());
        let add = |event: &Applied, deliveries: &[Delivery]| {
            applied.add(lane, event, deliveries, committees);
        };
        match self {
            _ if end.applied <= ended_end.sent => {}
            Self::Reference(store) => store.visit_applied(ended, ended_end.sent, add)?,
            Self::Database(it) => it.0.visit_applied(ended, ended_end.sent, add).await?,
        }
        Ok(PeerRecords { end, applied })
    }

    /// Its accounts. A database's come from the query `balances`, and may be spelled like any of `addresses`.
    pub async fn books(
        &self,
        register: &Register,
        balances: &str,
        addresses: &BTreeSet<AccountAddress>,
    ) -> Result<Books> {
        let (store, database) = match self {
            Self::Reference(store) => return Ok(reference_books(&store.state, register)),
            Self::Database(it) => &**it,
        };
        let mut accounts = BTreeMap::<_, Account>::new();
        for holding in database.holdings(balances).await? {
            let address = AccountAddress::new(&holding.account)?;
            let account =
                accounts.entry(address).or_insert(Account { address, ..Account::default() });
            if let Some((asset, amount)) = holding.value {
                *account.balances.entry(asset).or_default() += amount;
            }
        }
        let numbered = BTreeSet::from_iter(store.newly_numbered());
        let mut unsent = Vec::new();
        for send in
            database.unnumbered_sends().await?.into_iter().filter(|it| !numbered.contains(&it.id))
        {
            unsent.push(Unsent {
                key: send.key,
                from: AccountAddress::new(&send.sender)?,
                destination: send.destination,
                to: send.recipient,
                asset: send.asset,
                amount: send.amount,
                reference: String::from_utf8_lossy(&send.reference).into(),
                may_have_been_made: false,
            });
        }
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
        Ok(Books { accounts, issued: None, unsent, refused_returns })
    }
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
