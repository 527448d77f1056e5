//! What is kept for ever of the end of each epoch, and of the start of each era.

use tidewater_protocol::{
    AppliedChange, Certificate, Committee, Decode, DecodeError, Encode, Handover, Header,
    JumpedEpoch, Reader, Recovery, Rules, SignedHeader, Versioned, canonical,
};

/// The end of one of this ledger's epochs, with the parts of its proof that have been submitted so
/// far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochChange {
    /// The epoch's last header.
    pub header: Header,
    /// The validators' decision that ended the epoch.
    pub change: AppliedChange,
    /// The header's finality proof, once a replica has submitted it.
    pub signed_header: Option<SignedHeader>,
    pub(super) certificate: Option<Certificate>,
}

canonical!(struct EpochChange { header, change, signed_header, certificate });

impl EpochChange {
    /// The committee of the next epoch.
    pub fn next(&self) -> &Committee {
        &self.change.committee
    }

    /// Whether the outgoing committee's certificate is still missing.
    pub fn awaits_certificate(&self) -> bool {
        self.certificate.is_none()
    }

    /// The handover for other ledgers to follow, once its certificate is stored.
    pub fn handover(&self) -> Option<Handover> {
        Some(Handover {
            certificate: self.certificate.clone()?,
            next: self.change.proposal.next.clone(),
        })
    }
}

/// The beginning of one of this ledger's eras.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EraStart {
    /// The recovery that the governors signed.
    pub recovery: Recovery,
    /// The era's first header.
    pub header: Header,
    /// That header's finality proof, once a replica has submitted it.
    pub signed_header: Option<SignedHeader>,
    /// The committees that the recovery jumped over, but for those that this ledger knew already.
    pub jumped: Vec<JumpedEpoch>,
}

impl Encode for EraStart {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_recovery(&self.recovery, &self.jumped, out);
        (&self.header, &self.signed_header).encode(out);
    }
}

impl Decode for EraStart {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let ((recovery, jumped), (header, signed_header)) =
            (decode_recovery(reader)?, reader.read()?);
        Ok(Self { recovery, header, signed_header, jumped })
    }
}

/// Stores a recovery with the committees that it jumped over. One of rules 1 has no such list.
pub(super) fn encode_recovery(recovery: &Recovery, jumped: &[JumpedEpoch], out: &mut Vec<u8>) {
    recovery.encode(out);
    if recovery.rules() != Rules::ONE {
        jumped.encode(out);
    }
}

pub(super) fn decode_recovery(
    reader: &mut Reader,
) -> Result<(Recovery, Vec<JumpedEpoch>), DecodeError> {
    let recovery: Recovery = reader.read()?;
    let jumped = if recovery.rules() == Rules::ONE { Vec::new() } else { reader.read()? };
    Ok((recovery, jumped))
}
