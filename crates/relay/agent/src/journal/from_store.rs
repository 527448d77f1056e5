//! Copies the steps that a journal lacks from the store, which keeps those of two snapshots.
//!
//! A standby agent fills its journal in this way. So does an agent that takes over, or that was killed
//! between a step's commit and its entry.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::segment::Entry;
use super::writer::{Journal, Tip};
use crate::AgentError;
use crate::records::{Log, Records};
use crate::state::StepInput;

/// The records that one read asks for.
const PAGE: u32 = 256;

/// The record of a step, which has the result of the step before.
struct Stored {
    step: u64,
    previous_result: Bytes,
    /// It is missing if the owner has pruned the step's deliveries.
    input: Option<StepInput>,
}

/// Copies the steps up to `newest` that the journal lacks. A step's result and header are stored with
/// the next step, so the store's last step is copied only if its `result` is given.
///
/// The lock is held only while nothing is awaited. The copying ends if another agent writes meanwhile.
pub async fn copy_from_store(
    journal: &mut Journal,
    records: &Records,
    newest: Tip,
    result: Option<Bytes>,
) -> Result<(), AgentError> {
    let mut tip = journal.lock()?.tip();
    let mut start = tip.map_or(0, |it| it.step + 1);
    if start > newest.step {
        return Ok(());
    }
    let mut open: Option<(u64, StepInput)> = None;
    while start <= newest.step + u64::from(result.is_none()) {
        let page = read_page(records, start).await?;
        let Some(last) = page.last() else {
            // A standby's connection may lead to an old primary.
            let missing = Log::Steps.error(newest.step, "is missing, though its step was signed");
            return if start <= newest.step { Err(missing) } else { Ok(()) };
        };
        start = last.step + 1;
        let mut entries = Vec::new();
        for Stored { step, previous_result, input } in page {
            if let (Some((before, earlier)), Some(input)) = (open.take(), &input)
                && before + 1 == step
            {
                let (digest, result) = (input.parent, previous_result);
                entries.push(Entry { step: before, digest, input: earlier, result });
            }
            // An earlier release's steps lack the keys of their sends.
            open =
                input.filter(|it| it.flags.is_some() && step <= newest.step).map(|it| (step, it));
        }
        if let Some(result) = result.clone()
            && let Some((step, input)) = open.take_if(|(step, _)| *step == newest.step)
        {
            entries.push(Entry { step, digest: newest.digest, input, result });
        }
        let mut writer = journal.lock()?;
        if writer.tip() != tip {
            break;
        }
        writer.append(&entries)?;
        tip = writer.tip();
    }
    Ok(())
}

/// Reads the next stored steps from `start` on, as many as one read gives the inputs of.
async fn read_page(records: &Records, start: u64) -> Result<Vec<Stored>, AgentError> {
    let steps = records.load::<(Bytes, Option<StepInput>)>(Log::Steps, start, PAGE).await?;
    let mut deliveries = match steps.iter().find(|(_, (_, input))| input.is_none()) {
        Some((first, _)) => BTreeMap::from_iter(records.load(Log::Deliveries, *first, PAGE).await?),
        None => BTreeMap::new(),
    };
    let known_to = deliveries.last_key_value().map_or(u64::MAX, |(step, _)| *step);
    let steps =
        steps.into_iter().take_while(|(step, (_, input))| input.is_some() || *step <= known_to);
    Ok(Vec::from_iter(steps.map(|(step, (previous_result, input))| Stored {
        step,
        previous_result,
        input: input.or_else(|| deliveries.remove(&step)),
    })))
}
