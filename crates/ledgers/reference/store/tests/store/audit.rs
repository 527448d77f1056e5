//! Runs every query on a store, and compares each result with the test chain. An error is returned,
//! and a wrong result panics.

use tidewater_ledger_state::{AccountId, LedgerEvent, TransactionEvent};
use tidewater_ledger_store::{Lookup, Notice, Result, Store};
use tidewater_protocol::{Height, LedgerId, Sequence};

use crate::chain::{ACCOUNTS, PARTNER, STUCK, head, step};

pub fn audit(store: &Store) -> Result<()> {
    let committed = store.committed().0;
    assert_eq!(store.first_unsealed(), Height(committed + 1));
    assert_eq!(store.header(Height(committed + 1))?, Lookup::NotYet);
    if let Some((height, state)) = store.latest_snapshot()? {
        assert_eq!(Some(state), step(height.0).snapshot);
    }
    (1..=committed).try_for_each(|height| history(store, height))?;
    (0..ACCOUNTS).try_for_each(|account| notices(store, AccountId(account)))?;
    [PARTNER, STUCK].into_iter().filter(|_| committed > 0).try_for_each(|to| lane(store, to))
}

fn history(store: &Store, height: u64) -> Result<()> {
    let (step, oldest) = (step(height), store.oldest().0);
    let held = if height >= oldest { Lookup::Found(Height(height)) } else { Lookup::Pruned };
    assert_eq!(store.block_at(Height(height))?, held.map(|_| step.block.clone()));
    let record = store.record(Height(height))?.map(|record| (record.finality, record.events));
    assert_eq!(record, held.map(|_| (Some(step.finality.clone()), step.executed.events.clone())));

    let counted = if height > oldest || oldest == 1 { held } else { Lookup::Pruned };
    for event in &step.executed.events {
        match event {
            LedgerEvent::Transaction(TransactionEvent { account, nonce, id, .. }) => {
                assert_eq!(store.find_transaction(*account, *nonce)?, held);
                assert_eq!(store.find_transaction_id(id)?, held);
            }
            LedgerEvent::Applied(applied) => {
                assert_eq!(store.find_applied(applied.source, applied.sequences.start)?, counted);
            }
            _ => {}
        }
    }
    for batch in &step.executed.sent {
        assert_eq!(
            store.find_sent(batch.lane().destination, Sequence(batch.end().0 - 1))?,
            counted
        );
    }
    Ok(())
}

fn notices(store: &Store, account: AccountId) -> Result<()> {
    let mut expected = Vec::new();
    for height in store.oldest().0..=store.committed().0 {
        let own = step(height).executed.notices.iter().filter(|(to, _)| *to == account);
        expected.extend(own.map(|&(_, id)| Notice { height: Height(height), id }));
    }
    let mut found = Vec::new();
    loop {
        let page = store.notices(account, found.last().copied(), 5)?;
        assert_eq!(page.since, store.oldest());
        found.extend(&page.notices);
        if page.notices.len() < 5 {
            break;
        }
    }
    assert_eq!(found, expected);
    Ok(())
}

/// Audits one lane. Only a prefix of acknowledged messages may be missing.
fn lane(store: &Store, to: LedgerId) -> Result<()> {
    let committed = store.committed().0;
    let (tip, mut begun) = (head(committed, to), false);
    let acknowledged = step(committed).executed.acknowledged[to.index()];
    for height in 1..=committed {
        let then = head(height, to);
        match store.consistency(to, then.size, tip.size)? {
            Lookup::Found(proof) => proof.verify(&then, &tip).unwrap(),
            absent => assert!(absent == Lookup::Pruned && then.size < acknowledged),
        }
        for batch in
            step(height).executed.sent.iter().filter(|batch| batch.lane().destination == to)
        {
            for under in [then, tip] {
                match store.read_messages(to, batch.range(), under.size, usize::MAX)? {
                    Lookup::Found(proven) => {
                        assert_eq!((&proven.messages, proven.verify(&under)), (batch, Ok(())));
                        begun = true;
                    }
                    absent => {
                        assert!(
                            absent == Lookup::Pruned && !begun && batch.first().0 < acknowledged
                        )
                    }
                }
            }
        }
    }
    Ok(())
}
