//! Decides a message's stage from the [`Facts`] that were read about it. No I/O.
//!
//! Only a receipt shows an outcome, and only a quorum of the destination shows that there is none yet.
//! Whatever else the facts leave open is a [`Doubt`].

use crate::Stage;

/// What the destination shows under the message's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtDestination {
    /// A verified receipt of the message, whose outcome is this stage.
    Receipt(Stage),
    /// A receipt of other bytes.
    Displaced,
    /// No receipt, because its governors have gone on without the message.
    Skipped,
    /// No receipt any more.
    Pruned,
    /// A quorum has applied nothing under that number.
    Pending,
    /// Nothing that can be believed.
    Unknown,
}

/// All that a message's stage depends on, until its destination has decided it.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub destination: AtDestination,
    /// Whether a header of the source was read.
    pub source_answers: bool,
    /// Whether the message was delivered, if a verified receipt of the source says.
    pub delivered_by_source: Option<bool>,
    /// Whether the message is a transfer, or its body is unknown.
    pub may_be_transfer: bool,
    /// Whether the message's bytes are unknown, and its source may have used its number again.
    pub may_be_renumbered: bool,
    /// Whether a quorum of validators has voted for it. `None` if the silent ones could decide that.
    pub is_certified: Option<bool>,
    /// Whether the destination was last seen without the change that admits the source.
    pub lacks_admission: bool,
    /// Whether the destination's cursor has passed the message's number.
    pub is_number_taken: bool,
    pub is_frozen: bool,
    /// Whether the source has had a recovery that the destination has not adopted.
    pub is_unadopted: bool,
}

/// Why a stage is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// All that is known of the number may be about a later message.
    Renumbered,
    SilentSource,
    SilentDestination,
    /// The message was refused, and only the silent destination can name its refund.
    Refund,
    /// The destination may not know of the source yet.
    Admission,
    /// The bytes under the number may be forged.
    Frozen,
    /// The bytes under the number may be of a history that the source has lost.
    Unadopted,
    /// The message waits, and too few validators answer to say whether it is certified.
    Certification,
}

/// A message's stage, before its acknowledgement and its refund are followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The last stage that the message is known to have reached.
    pub reached: Option<Stage>,
    /// The stage to report, or why there is none.
    pub stage: Result<Stage, Doubt>,
}

impl Facts {
    pub fn decide(self) -> Decision {
        use AtDestination::{Displaced, Pending, Pruned, Receipt, Skipped, Unknown};

        let at = |stage| Decision { reached: Some(stage), stage: Ok(stage) };
        let after = |reached, stage| Decision { reached: Some(reached), stage };
        let unseen = |stage| Decision { reached: None, stage };
        match (self.destination, self.delivered_by_source) {
            (Receipt(stage), _) => at(stage),
            (Pruned | Skipped, _) if self.may_be_renumbered => unseen(Ok(Stage::Pruned)),
            _ if self.may_be_renumbered => unseen(Err(Doubt::Renumbered)),
            (Displaced, _) => at(Stage::Displaced),
            (Skipped, _) => at(Stage::Skipped),
            (Pruned | Unknown, Some(true)) => at(Stage::Applied),
            (Pruned | Unknown, Some(false)) if !self.may_be_transfer => at(Stage::Refused),
            // Only the destination's receipt names a refund, which may have arrived long ago.
            (Pruned, Some(false)) => after(Stage::Refused, Ok(Stage::Pruned)),
            (Unknown, Some(false)) => after(Stage::Refused, Err(Doubt::Refund)),
            (Pruned, None) => at(Stage::Pruned),
            _ if !self.source_answers => unseen(Err(Doubt::SilentSource)),
            (Unknown, None) => after(Stage::Final, Err(self.doubt_of_destination())),
            (Pending, _) => match self.is_certified {
                Some(true) => at(Stage::Certified),
                Some(false) => at(Stage::Final),
                None => after(Stage::Final, Err(Doubt::Certification)),
            },
        }
    }

    fn doubt_of_destination(self) -> Doubt {
        match self {
            Self { lacks_admission: true, .. } => Doubt::Admission,
            Self { is_number_taken: true, is_frozen: true, .. } => Doubt::Frozen,
            Self { is_number_taken: true, is_unadopted: true, .. } => Doubt::Unadopted,
            _ => Doubt::SilentDestination,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AtDestination as To;
    use super::*;

    /// A final transfer that too few validators have voted for.
    const WAITING: Facts = Facts {
        destination: To::Pending,
        source_answers: true,
        delivered_by_source: None,
        may_be_transfer: true,
        may_be_renumbered: false,
        is_certified: Some(false),
        lacks_admission: false,
        is_number_taken: false,
        is_frozen: false,
        is_unadopted: false,
    };

    #[test]
    fn each_case_has_the_stage_that_the_table_gives_it() {
        use Stage::{Applied, Certified, Displaced, Final, Pruned, Refused, Skipped, Suspended};

        type Change = fn(&mut Facts);
        let same: Change = |_| {};
        let silent: Change = |it| it.source_answers = false;
        let delivered: Change = |it| it.delivered_by_source = Some(true);
        let refused: Change = |it| it.delivered_by_source = Some(false);
        let notice: Change = |it| it.may_be_transfer = false;
        let renumbered: Change = |it| it.may_be_renumbered = true;
        let taken: Change = |it| it.is_number_taken = true;
        let frozen: Change = |it| it.is_frozen = true;
        let unadopted: Change = |it| it.is_unadopted = true;
        let newcomer: Change = |it| it.lacks_admission = true;
        let certified: Change = |it| it.is_certified = Some(true);
        let uncounted: Change = |it| it.is_certified = None;
        let table = [
            (To::Receipt(Applied), [silent, same], Some(Applied), Ok(Applied)),
            (To::Receipt(Refused), [delivered, same], Some(Refused), Ok(Refused)),
            (To::Receipt(Suspended), [same, same], Some(Suspended), Ok(Suspended)),
            (To::Displaced, [delivered, same], Some(Displaced), Ok(Displaced)),
            (To::Displaced, [renumbered, same], None, Err(Doubt::Renumbered)),
            (To::Skipped, [same, same], Some(Skipped), Ok(Skipped)),
            (To::Skipped, [renumbered, same], None, Ok(Pruned)),
            (To::Pruned, [silent, same], Some(Pruned), Ok(Pruned)),
            (To::Pruned, [delivered, same], Some(Applied), Ok(Applied)),
            (To::Pruned, [refused, same], Some(Refused), Ok(Pruned)),
            (To::Pruned, [refused, notice], Some(Refused), Ok(Refused)),
            (To::Pruned, [renumbered, same], None, Ok(Pruned)),
            (To::Pending, [same, same], Some(Final), Ok(Final)),
            (To::Pending, [certified, same], Some(Certified), Ok(Certified)),
            (To::Pending, [uncounted, same], Some(Final), Err(Doubt::Certification)),
            (To::Pending, [delivered, same], Some(Final), Ok(Final)),
            (To::Pending, [silent, certified], None, Err(Doubt::SilentSource)),
            (To::Pending, [renumbered, same], None, Err(Doubt::Renumbered)),
            (To::Unknown, [same, same], Some(Final), Err(Doubt::SilentDestination)),
            (To::Unknown, [silent, same], None, Err(Doubt::SilentSource)),
            (To::Unknown, [delivered, same], Some(Applied), Ok(Applied)),
            (To::Unknown, [refused, same], Some(Refused), Err(Doubt::Refund)),
            (To::Unknown, [refused, notice], Some(Refused), Ok(Refused)),
            (To::Unknown, [newcomer, same], Some(Final), Err(Doubt::Admission)),
            (To::Unknown, [frozen, taken], Some(Final), Err(Doubt::Frozen)),
            (To::Unknown, [unadopted, taken], Some(Final), Err(Doubt::Unadopted)),
            (To::Unknown, [frozen, unadopted], Some(Final), Err(Doubt::SilentDestination)),
        ];
        for (destination, changes, reached, stage) in table {
            let mut facts = Facts { destination, ..WAITING };
            changes.iter().for_each(|change| change(&mut facts));
            assert_eq!(facts.decide(), Decision { reached, stage }, "{facts:?}");
        }
    }
}
