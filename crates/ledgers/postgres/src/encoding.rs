//! Conversions between the connector's messages and the arguments and results of the SQL functions.

use std::{borrow::Cow, collections::BTreeMap};

use serde_json::{Value, json};
use tidewater_connector::api::{
    CommitRequest, Effect, EffectKind, EffectRefusal, Outgoing, RefusalReason, StepResult,
};
use tokio_postgres::{Row, types::FromSql};

use crate::error::Error;

/// Converts a number that `connector.proto` promises to be in the range of a signed SQL integer.
pub(crate) fn signed<T: TryFrom<u64>>(value: impl Into<u64>) -> Result<T, Error> {
    let value = value.into();
    T::try_from(value).map_err(|_| Error::Unavailable(format!("{value} is too large for SQL")))
}

/// Represents any bytes as text, without loss: as themselves if PostgreSQL can store them as text,
/// and otherwise as a literal such as `\x00ff`. `tidewater_private.to_bytes` is the inverse.
fn to_text(bytes: &[u8]) -> Cow<'_, str> {
    match std::str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') && !text.starts_with("\\x") => text.into(),
        _ => format!("\\x{}", hex::encode(bytes)).into(),
    }
}

/// Encodes everything in a request but its lease, step and records, and adds each lane's `overdue`
/// errors and the most returns to credit.
pub(crate) fn request_json(
    request: &CommitRequest,
    overdue: &BTreeMap<String, Vec<String>>,
    max_returns: u32,
) -> String {
    fn list<T>(items: &[T], encode: impl Fn(&T) -> Value) -> Value {
        items.iter().map(encode).collect()
    }
    json!({
        "overdue": overdue,
        "max_returns": max_returns,
        "is_restoring": request.is_restoring,
        "ledgers": list(&request.ledgers, |it| json!({ "name": it.name, "max_data": it.max_data })),
        "assets": list(&request.assets, |it| {
            json!({ "name": it.name, "decimals": it.decimals, "home": it.home })
        }),
        "deletions": list(&request.deletions, |it| json!({ "log": it.log, "before": it.before })),
        "releases": Value::from_iter(request.releases.iter().map(|it| (it.log.to_string(), it.before))),
        "numbered": list(&request.numbered, |it| {
            json!({ "send": it.send, "destination": it.destination, "sequence": it.sequence })
        }),
        "numbered_era": request.numbered_era,
        "returned": list(&request.returned, |it| {
            json!({ "send": it.send, "reason": it.reason, "detail": to_text(it.detail.as_bytes()) })
        }),
        "effects": Value::from_iter(request.effects.iter().enumerate().map(effect_json)),
        "refused": list(&request.refused, |it| json!({
            "destination": it.destination, "sequence": it.sequence,
            "reason": it.reason, "detail": to_text(it.detail.as_bytes()),
        })),
        "settled": list(&request.settled, |it| {
            json!({ "destination": it.destination, "start": it.start, "before": it.before })
        }),
        "takes": list(&request.takes, |it| json!({
            "destination": it.destination, "max_sends": it.max_sends, "max_bytes": it.max_bytes,
            "made_before_ms": it.made_before_ms,
        })),
        "recalled": list(&request.recalled, |it| json!({ "send": it.send, "is_delivered": it.is_delivered })),
        "lost": list(&request.lost, |it| json!({
            "destination": it.destination, "sequence": it.sequence, "sender": to_text(&it.sender),
            "asset": it.asset, "amount": it.amount,
        })),
    })
    .to_string()
}

fn effect_json((index, effect): (usize, &Effect)) -> Value {
    let kind = match effect.kind() {
        EffectKind::Transfer => "transfer",
        EffectKind::Notice => "notice",
        EffectKind::Refund => "refund",
        EffectKind::PayOut => "pay_out",
    };
    // Another ledger chooses `refund_of`, so a value that is out of range must not fail the step.
    json!({
        "index": index, "kind": kind, "source": effect.source,
        "sequence": i64::try_from(effect.sequence).ok(),
        "sender": to_text(&effect.sender), "recipient": to_text(&effect.recipient),
        "asset": effect.asset, "amount": effect.amount, "reference": to_text(&effect.data),
        "refund_of": i64::try_from(effect.refund_of).ok(),
    })
}

/// Decodes a `tidewater_private.step_result`.
pub(crate) fn step_result(row: &Row) -> Result<StepResult, Error> {
    fn column<'a, T: FromSql<'a>>(row: &'a Row, name: &str) -> Result<Vec<T>, Error> {
        Ok(row.try_get::<_, Option<_>>(name)?.unwrap_or_default())
    }
    let text = |name| column::<&str>(row, name);
    let (destinations, senders) = (text("destinations")?, text("senders")?);
    let (assets, amounts) = (text("assets")?, text("amounts")?);
    let (recipients, data) = (column::<&[u8]>(row, "recipients")?, column::<&[u8]>(row, "data")?);
    let expiries = column::<i64>(row, "expiries")?;
    let send = |(index, id): (usize, i64)| Outgoing {
        id: id.unsigned_abs(),
        destination: destinations[index].into(),
        sender: senders[index].to_owned().into(),
        recipient: recipients[index].to_vec().into(),
        asset: assets[index].into(),
        amount: amounts[index].into(),
        data: data[index].to_vec().into(),
        expires_ms: expiries[index].unsigned_abs(),
    };
    let refusal = |(index, reason): (i32, &str)| {
        let reason = match reason {
            "unknown_recipient" => RefusalReason::UnknownRecipient,
            "unknown_asset" => RefusalReason::UnknownAsset,
            "overflow" => RefusalReason::Overflow,
            _ => RefusalReason::Declined,
        };
        EffectRefusal { index: index.unsigned_abs(), reason: reason.into() }
    };
    Ok(StepResult {
        step: row.try_get::<_, i64>("step")?.unsigned_abs(),
        refusals: column(row, "refused")?.into_iter().zip(text("reasons")?).map(refusal).collect(),
        sends: column(row, "ids")?.into_iter().enumerate().map(send).collect(),
    })
}
