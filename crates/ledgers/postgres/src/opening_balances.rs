//! The opening balances of a database that succeeds an ended ledger.

use crate::{database::Database, encoding::to_text, error::Error, schema::check_version};

/// What one account has of one asset when its ledger opens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpeningBalance {
    /// The account's address.
    pub account: Vec<u8>,
    /// The asset's name.
    pub asset: String,
    /// The amount in the asset's own units, such as `12.50`. It is not zero, and a negative one is a debit.
    pub amount: String,
}

/// Stores the balances as unposted entries, which the agent's steps then offer to the owner's functions.
///
/// It needs the owner's login. It returns false if the file with this digest has been given before, and
/// fails if another has.
pub async fn give_opening_balances(
    database: &Database,
    predecessor: &str,
    file_digest: &str,
    balances: &[OpeningBalance],
) -> Result<bool, Error> {
    let client = database.connect().await?;
    check_version(&client).await?;
    let accounts = Vec::from_iter(balances.iter().map(|it| to_text(&it.account)));
    let assets = Vec::from_iter(balances.iter().map(|it| &it.asset));
    let amounts = Vec::from_iter(balances.iter().map(|it| &it.amount));
    let give =
        "select tidewater_private.give_opening_balances($1, $2, $3, $4, $5::text[]::numeric[])";
    let row =
        client.query_one(give, &[&predecessor, &file_digest, &accounts, &assets, &amounts]).await?;
    Ok(row.try_get(0)?)
}
