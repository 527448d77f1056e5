//! The bytes of headers: those that are signed, and those that nodes store and send each other.

use alloc::vec::Vec;

use super::{Header, HeaderForm, SignedHeader};
use crate::checkpoint::check_signable;
use crate::node_encoding::{Layout, signed_value};
use crate::{
    Bare, Checkpoint, Decode, DecodeError, Encode, LedgerId, MAX_LEDGERS, MAX_MEMBERS, Narrow,
    Opening, Reader, Row, Rules, Versioned,
};

impl Header {
    /// Writes the layout of rules 1.
    fn encode_listed(&self, out: &mut Vec<u8>) {
        (self.network, self.ledger, self.height, self.parent, self.time_ms, self.block).encode(out);
        (self.entries, self.era, self.epoch, self.committee, self.next).encode(out);
        (&self.outbound, &self.applied, &self.adopted, &self.settled, self.is_checkpoint)
            .encode(out);
    }

    fn decode_listed(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            network: reader.read()?,
            ledger: reader.read()?,
            height: reader.read()?,
            parent: reader.read()?,
            time_ms: reader.read()?,
            block: reader.read()?,
            entries: reader.read()?,
            era: reader.read()?,
            epoch: reader.read()?,
            committee: reader.read()?,
            next: reader.read()?,
            outbound: reader.list(MAX_LEDGERS)?,
            applied: reader.list(MAX_LEDGERS)?,
            adopted: reader.list(MAX_LEDGERS)?,
            settled: reader.list(MAX_LEDGERS)?,
            is_checkpoint: reader.read()?,
            form: HeaderForm::Old,
        })
    }

    /// The same header, with the rows that `narrow` leaves in place of its lists.
    fn with_rows(&self, narrow: impl FnOnce(Checkpoint) -> Checkpoint) -> Self {
        let Some((history, logs)) = self.history().zip(self.logs_root()) else {
            return self.clone();
        };
        let form = HeaderForm::Narrowed { history, rows: narrow(self.first_fields()).rows, logs };
        let (outbound, applied, adopted, settled) = Default::default();
        Self { outbound, applied, adopted, settled, form, ..*self }
    }
}

impl Narrow for Header {
    fn narrowed(&self, peer: LedgerId) -> Self {
        self.with_rows(|it| it.narrowed(peer))
    }

    fn opening(&self) -> Option<&Opening<Row>> {
        let HeaderForm::Narrowed { rows, .. } = &self.form else { return None };
        rows.opening()
    }

    fn with_opening(self, opening: Option<Opening<Row>>) -> Self {
        self.with_rows(|it| it.with_opening(opening))
    }
}

impl Versioned for Header {
    fn rules(&self) -> Rules {
        match &self.form {
            HeaderForm::Old => Rules::ONE,
            HeaderForm::Whole { rules, .. } => *rules,
            HeaderForm::Narrowed { rows, .. } => rows.rules(),
        }
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match self.last_fields() {
            Some(rest) => (Bare(&self.first_fields()), rest).encode(out),
            None => self.encode_listed(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE {
            return Self::decode_listed(reader);
        }
        let Checkpoint {
            network,
            source,
            height,
            time_ms,
            block,
            era,
            epoch,
            committee,
            rows,
            next,
        } = reader.bare(rules)?;
        let (parent, entries, logs, history, is_checkpoint) = reader.read()?;
        let (outbound, applied, adopted, settled) = Default::default();
        let form = HeaderForm::Narrowed { history, rows, logs };
        Ok(Self {
            network,
            ledger: source,
            height,
            parent,
            time_ms,
            block,
            entries,
            era,
            epoch,
            committee,
            next,
            outbound,
            applied,
            adopted,
            settled,
            is_checkpoint,
            form,
        })
    }
}

impl Encode for Header {
    fn encode(&self, out: &mut Vec<u8>) {
        match &self.form {
            HeaderForm::Old => self.encode_listed(out),
            HeaderForm::Whole { rules, history, logs } => {
                Layout::Whole(*rules).encode(out);
                self.encode_listed(out);
                (history, logs).encode(out);
            }
            HeaderForm::Narrowed { .. } => {
                (Layout::Narrowed(self.rules()), Bare(self), self.opening()).encode(out)
            }
        }
    }
}

impl Decode for Header {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read()? {
            Layout::Old => Self::decode_listed(reader),
            Layout::Whole(rules) => {
                let header = Self::decode_listed(reader)?;
                check_signable(header.position(), header.next, header.ledger, header.ledgers())?;
                let (history, logs) = (reader.read()?, reader.list(MAX_LEDGERS)?);
                // The digest would not show padding, and nodes take unequal headers of one height for a fork.
                if logs.len() > header.ledgers() || logs.last() == Some(&Default::default()) {
                    return Err(DecodeError::Invalid("padding of a header's logs"));
                }
                Ok(Self { form: HeaderForm::Whole { rules, history, logs }, ..header })
            }
            Layout::Narrowed(rules) => Ok(reader.bare::<Self>(rules)?.with_opening(reader.read()?)),
        }
    }
}

impl SignedHeader {
    fn encode_signatures(&self, out: &mut Vec<u8>) {
        if self.rules() != Rules::ONE {
            self.revision.encode(out);
        }
        self.signatures.encode(out);
    }

    fn decode_signatures(header: Header, reader: &mut Reader) -> Result<Self, DecodeError> {
        let revision = if header.rules() == Rules::ONE { 0 } else { reader.read()? };
        Ok(Self { header, revision, signatures: reader.list(MAX_MEMBERS)? })
    }
}

signed_value!(SignedHeader { header, revision, signatures });
