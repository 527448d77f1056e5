//! The encoding of a bundle: one round's deliveries to one ledger, with their table of votes.

use tidewater_protocol::{
    Bytes, Decode, DecodeError, Delivery, Encode, Reader, Submission, VoteTableReader,
    VoteTableWriter,
};

use crate::pb::SubmitRequest;

impl SubmitRequest {
    /// The request that holds `deliveries` as a bundle.
    pub fn of_bundle(deliveries: Vec<Delivery>) -> Self {
        let submissions = Vec::from_iter(deliveries.iter().cloned().map(Submission::Delivery));
        let Some(mut table) = VoteTableWriter::new(&submissions) else {
            return Self {
                bundle: deliveries.iter().map(Encode::to_bytes).collect(),
                ..Self::default()
            };
        };
        let bundle = submissions.iter().map(|submission| {
            let mut bytes = Vec::new();
            table.write(submission, &mut bytes);
            bytes.into()
        });
        Self { bundle: bundle.collect(), vote_table: table.to_bytes(), ..Self::default() }
    }

    /// The size of its bundle.
    pub fn bundle_bytes(&self) -> usize {
        self.bundle.iter().chain([&self.vote_table]).map(Bytes::len).sum()
    }

    /// The deliveries of its bundle.
    pub fn deliveries(&self) -> Result<Vec<Delivery>, DecodeError> {
        if self.vote_table.is_empty() {
            return self.bundle.iter().cloned().map(Delivery::from_bytes).collect();
        }
        let mut table = VoteTableReader::from_bytes(self.vote_table.clone())?;
        let read = |bytes: &Bytes| {
            // A delivery has no BLS key, and nothing else may cause the work of decoding one.
            let mut reader = Reader::with_keys_up_to(0, bytes.clone());
            match table.read(&mut reader)? {
                Submission::Delivery(delivery) => reader.finish().map(|()| delivery),
                _ => Err(DecodeError::Invalid("delivery in a bundle")),
            }
        };
        self.bundle.iter().map(read).collect()
    }
}
