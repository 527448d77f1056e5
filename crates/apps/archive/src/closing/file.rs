//! A day's file, with which a third party checks its figure offline.
//!
//! After [`DAY_FILE_MAGIC`] come frames, each with its length in four bytes: the [`Head`], and then the
//! parts in the order in which a tally wants them. So it is written and read as a stream.

use std::io::{self, Read, Write};

use futures::FutureExt;
use tidewater_aggregator::anchored_genesis;
use tidewater_net::{MAX_FRAME, Network};
use tidewater_protocol::{Admission, Decode, Encode, Genesis, KeyProof, WithAdmission, canonical};

use super::tally::Tally;
use super::{Closing, NoFigure, Terms};

/// The first bytes of a day's file.
pub const DAY_FILE_MAGIC: &[u8] = b"tidewater/day/1\n";

/// The terms, and the proofs of the two ledgers' keys.
pub(super) struct Head {
    terms: Terms,
    admission: Admission,
    keys: Vec<KeyProof>,
}

canonical!(struct Head { terms, admission, keys });

impl Head {
    pub fn new(terms: &Terms, network: &Network) -> Self {
        let file = network.proof_file((), &anchored_genesis(network), &terms.ledgers());
        Self { terms: terms.clone(), admission: file.admission, keys: file.keys }
    }

    /// Verifies the keys, and returns the genesis against which to verify the parts.
    pub fn genesis(&self, network: &Network) -> Result<Genesis, NoFigure> {
        let (admission, keys) = (self.admission.clone(), self.keys.clone());
        let roots = anchored_genesis(network).with_first_keys();
        let found =
            WithAdmission { proof: (), admission, keys }.genesis_for(&roots, &self.terms.ledgers());
        found.map_err(|why| NoFigure::CannotTell(format!("the ledgers' keys are unproved: {why}")))
    }
}

pub(super) fn write_frame(file: &mut impl Write, value: &impl Encode) -> io::Result<()> {
    let bytes = value.to_bytes();
    file.write_all(&(bytes.len() as u32).to_be_bytes())?;
    file.write_all(&bytes)
}

fn read_frame<T: Decode>(file: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    if length > MAX_FRAME {
        return Err(io::Error::other("a part is too large"));
    }
    let mut bytes = vec![0; length];
    file.read_exact(&mut bytes)?;
    T::from_bytes(bytes.into()).map_err(io::Error::other)
}

/// Verifies what follows the magic of a day's file. Also returns genesis with the keys that it has proved.
pub fn verify_day_file(
    mut file: impl Read,
    network: &Network,
) -> Result<(Closing, Genesis), NoFigure> {
    let head: Head = read_frame(&mut file)?;
    let (genesis, lane) = (head.genesis(network)?, head.terms.lane);
    if lane.source >= lane.destination || head.terms.period.start > head.terms.period.end {
        return Err(io::Error::other("its terms are malformed").into());
    }
    let tally = Tally::new(head.terms, &genesis).complete(async |_, _| Ok(read_frame(&mut file)?));
    let closing = tally.now_or_never().expect("reading a file never waits")?;
    if file.read(&mut [0])? > 0 {
        return Err(io::Error::other("it goes on after its last part").into());
    }
    Ok((closing, genesis))
}
