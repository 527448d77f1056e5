//! The checks of effects, sends and outcomes, which compare replies with the application's view.

use anyhow::{Result, ensure};
use tidewater_connector::api::{
    CommitRequest, Effect, EffectKind, Numbered, Outgoing, Refused, Returned, Settled, Take,
};

use super::ledger::{Ledger, MAX, OPENING, expect, send_ids, take, taking};

/// About the most effects that an agent puts into one step.
const FULL_STEP: u64 = 8192;

/// Applies effects in one step, and returns the indexes of those that were refused.
async fn apply(ledger: &mut Ledger, effects: Vec<Effect>) -> Result<Vec<u32>> {
    let result = ledger.step(CommitRequest { effects, ..Default::default() }).await?;
    Ok(result.refusals.iter().map(|it| it.index).collect())
}

pub async fn effects(ledger: &mut Ledger) -> Result<()> {
    let of_kind = |kind: EffectKind, amount| Effect { kind: kind.into(), ..ledger.credit(amount) };
    let (asset, amount) = Default::default();
    let binary = [0xff, 0, b'\'', b'\\'].repeat(16);
    let effects = vec![
        of_kind(EffectKind::Transfer, 1),
        Effect { asset, amount, data: binary.clone().into(), ..of_kind(EffectKind::Notice, 0) },
        Effect { refund_of: MAX, ..of_kind(EffectKind::Refund, 10) },
        of_kind(EffectKind::PayOut, 100),
        Effect { sender: binary.clone().into(), data: binary.into(), ..ledger.credit(1000) },
        Effect { sender: Default::default(), sequence: MAX, ..ledger.credit(10_000) },
    ];
    for (round, what) in [(1, "one effect of each kind"), (2, "the same effects in a later step")] {
        expect(&format!("the refusals of {what}"), apply(ledger, effects.clone()).await?, vec![])?;
        let balance = ledger.balance().await?;
        expect(&format!("the balance after {what}"), balance, OPENING + round * 11_111)?;
    }
    let effects = (0..FULL_STEP).map(|sequence| Effect { sequence, ..ledger.credit(1) }).collect();
    expect("the refusals of a full step", apply(ledger, effects).await?, vec![])?;
    let expected = OPENING + 22_222 + u128::from(FULL_STEP);
    expect("the balance after a full step", ledger.balance().await?, expected)
}

pub async fn refusals(ledger: &mut Ledger) -> Result<()> {
    // A connector that drops or replaces the bytes that it cannot read would credit the last two.
    let near_misses = [0xff, 0].map(|byte| [ledger.account.as_bytes(), &[byte]].concat());
    let unknown = [b"nobody".to_vec(), Vec::new(), vec![0xff; 64]].into_iter().chain(near_misses);
    let pair =
        |to: Vec<u8>| [Effect { recipient: to.into(), ..ledger.credit(100) }, ledger.credit(1)];
    let effects = unknown.flat_map(pair).collect();
    let refused = apply(ledger, effects).await?;
    expect("the refused transfers to unknown recipients", refused, vec![0, 2, 4, 6, 8])?;
    expect("the balance after the refusals", ledger.balance().await?, OPENING + 5)?;
    let stray = Effect { recipient: "nobody".into(), ..ledger.credit(100) };
    let of_kind = |kind: EffectKind| Effect { kind: kind.into(), ..stray.clone() };
    let notice = Effect { asset: "".into(), amount: "".into(), ..of_kind(EffectKind::Notice) };
    let effects = vec![notice, of_kind(EffectKind::Refund), of_kind(EffectKind::PayOut)];
    let refused = apply(ledger, effects).await?;
    expect(
        "the other kinds of effect that were refused for an unknown recipient",
        refused,
        vec![0, 1, 2],
    )?;
    ledger.process.app(&["open", "nobody"]).await?;
    let balance = ledger.balance_of("nobody", "EUR").await?;
    expect("the balance of an account that was opened after its refusals", balance, 0)?;
    // The ledger may take or refuse an amount of zero, and the network's other asset.
    let effects = vec![ledger.credit(0), Effect { asset: "JPY".into(), ..ledger.credit(100) }];
    let refused = apply(ledger, effects).await?;
    expect("the balance after another asset", ledger.balance().await?, OPENING + 5)?;
    if !refused.contains(&1) {
        let balance = ledger.balance_of(&ledger.account, "JPY").await?;
        expect("the balance of the other asset, which was not refused", balance, 100)?;
    }
    // The ledger may take or refuse a huge amount, but must not fail, round or wrap around.
    let amounts = [(1 << 53) + 1, (MAX - 99).into(), (MAX - 99).into(), (1 << 127) + 7, 1];
    let refused = apply(ledger, amounts.map(|it| ledger.credit(it)).into()).await?;
    let applied = (0..).zip(amounts).filter(|(at, _)| !refused.contains(at)).map(|it| it.1);
    let expected = OPENING + 5 + applied.sum::<u128>();
    expect("the balance after huge amounts", ledger.balance().await?, expected)
}

pub async fn takes(ledger: &mut Ledger) -> Result<()> {
    let mut waiting = Vec::new();
    for (amount, data) in [(1, "first"), (0, "a notice"), (3, ""), (4, "née"), (5, "e"), (6, "f")]
    {
        let only_transfer = |text: String| if amount > 0 { text } else { String::new() };
        waiting.push(Outgoing {
            id: ledger.send("paris", amount, data).await?,
            destination: "paris".into(),
            sender: ledger.account.clone().into(),
            recipient: "carol".into(),
            asset: only_transfer("EUR".into()),
            amount: only_transfer(amount.to_string()),
            data: data.as_bytes().to_vec().into(),
            ..Outgoing::default()
        });
    }
    let to_tokyo = ledger.send("tokyo", 100, "").await?;
    expect("the balance after the sends", ledger.balance().await?, OPENING - 119)?;
    expect("Poll's destinations", ledger.poll().await?.join(" "), "paris tokyo".into())?;
    let result = ledger.step(CommitRequest::default()).await?;
    expect("the sends of a step that asks for none", result.sends, vec![])?;
    // Each case has the two limits, and the most sends that they allow.
    let mut limits = [(9, 1, 1), (2, 1000, 2)].into_iter();
    while !waiting.is_empty() {
        let (max_sends, max_bytes, most) = limits.next().unwrap_or((9, 1000, 9));
        let sends =
            ledger.step(taking(Take { max_sends, max_bytes, ..take("paris") })).await?.sends;
        let count = sends.len();
        ensure!(
            (1..=most.min(waiting.len())).contains(&count),
            "a step took {count} sends, of {} that wait, with max_sends {max_sends} and max_bytes {max_bytes}",
            waiting.len()
        );
        // The connector chooses a send's key and its extra bytes.
        let plain = |it| Outgoing { key: Default::default(), extra: Default::default(), ..it };
        let sends = Vec::from_iter(sends.into_iter().map(plain));
        expect("the sends that were taken", sends, waiting.drain(..count).collect())?;
    }
    ledger.restart().await?;
    expect("Poll's destinations after the takes", ledger.poll().await?.join(" "), "tokyo".into())?;
    let takes = ["paris", "atlantis", "tokyo"].map(take).into();
    let result = ledger.step(CommitRequest { takes, ..Default::default() }).await?;
    expect("the sends that were left", send_ids(&result), vec![to_tokyo])
}

/// Makes a send for each destination and amount, and takes them all.
async fn taken<const N: usize>(ledger: &mut Ledger, sends: [(&str, u128); N]) -> Result<[u64; N]> {
    let mut ids = [0; N];
    for (id, (destination, amount)) in ids.iter_mut().zip(sends) {
        *id = ledger.send(destination, amount, "text").await?;
        let result = ledger.step(taking(take(destination))).await?;
        expect("the sends that were taken", send_ids(&result), vec![*id])?;
    }
    Ok(ids)
}

/// Returns the sends' outcomes as the application shows them. Any other state is "pending".
async fn statuses(ledger: &Ledger, ids: &[u64]) -> Result<String> {
    let mut words = Vec::new();
    for id in ids {
        let word = ledger.process.app(&["status", &id.to_string()]).await?;
        let outcome = ["delivered", "refused", "returned"].into_iter().find(|it| *it == word);
        words.push(outcome.unwrap_or("pending"));
    }
    Ok(words.join(" "))
}

pub async fn returns(ledger: &mut Ledger) -> Result<()> {
    let ids = taken(ledger, [("paris", 1), ("paris", 0), ("paris", 10)]).await?;
    let returned = |send| Returned { send, reason: "over_cap".into(), detail: "A test.".into() };
    let returned = vec![returned(ids[0]), returned(ids[1])];
    let result = ledger.step(CommitRequest { returned, ..taking(take("paris")) }).await?;
    expect("the sends that were taken after a return", result.sends, vec![])?;
    expect("the balance after a return", ledger.balance().await?, OPENING - 10)?;
    expect("the outcomes", &*statuses(ledger, &ids).await?, "returned returned pending")
}

pub async fn outcomes(ledger: &mut Ledger) -> Result<()> {
    let lanes = ["paris", "paris", "paris", "paris", "paris", "paris", "tokyo"];
    let ids = taken(ledger, lanes.map(|it| (it, 1))).await?;
    let number = |((send, lane), sequence): ((_, &str), _)| Numbered {
        send,
        destination: lane.into(),
        sequence,
    };
    let numbered = ids.into_iter().zip(lanes).zip([0, 2, 3, 5, 7, 8, 2]).map(number).collect();
    ledger.step(CommitRequest { numbered, ..Default::default() }).await?;
    // The second step refuses a send that has an outcome, and a number that no send has. Its ranges
    // leave out the send with the number 3.
    for (refusals, ranges, expected) in [
        ([2, 1], [0..1, 1..3], "delivered refused pending pending pending pending pending"),
        ([0, 4], [4..6, 7..8], "delivered refused pending delivered delivered pending pending"),
    ] {
        let (destination, reason, detail) = ("paris".into(), "declined".into(), "A test.".into());
        let refusal = Refused { destination, sequence: 0, reason, detail };
        let refused = refusals.map(|sequence| Refused { sequence, ..refusal.clone() }).into();
        let settled = ranges
            .map(|it| Settled { destination: "paris".into(), start: it.start, before: it.end })
            .into();
        ledger.step(CommitRequest { refused, settled, ..Default::default() }).await?;
        expect("the outcomes", &*statuses(ledger, &ids).await?, expected)?;
    }
    expect("the balance after a refusal with no refund yet", ledger.balance().await?, OPENING - 7)?;
    // A fast destination answers before the step that reports the sends' numbers.
    let ids = taken(ledger, [("tokyo", 1); 2]).await?;
    let numbered = ids.into_iter().zip(["tokyo"; 2]).zip([3, 4]).map(number).collect();
    let (destination, reason) = (String::from("tokyo"), "declined".into());
    let settled = vec![Settled { destination: destination.clone(), start: 2, before: 5 }];
    let refused = vec![Refused { destination, sequence: 4, reason, detail: "A test.".into() }];
    let (kind, source) = (EffectKind::Refund.into(), "tokyo".into());
    let effects = vec![Effect { kind, source, refund_of: 4, ..ledger.credit(1) }];
    ledger
        .step(CommitRequest { numbered, effects, refused, settled, ..Default::default() })
        .await?;
    expect("the balance after the refund of a refused send", ledger.balance().await?, OPENING - 8)?;
    let found = statuses(ledger, &ids).await?;
    expect("the outcomes of sends that the same step numbered", &*found, "delivered refused")
}
