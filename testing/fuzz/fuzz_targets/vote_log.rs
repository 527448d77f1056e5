//! Damages a validator's write-ahead log. The first byte says how many votes it holds, and each four after
//! it name a place and the bits to flip there. Damage to the last writes looks like a power cut
//! before them, so it is played only against the very last, or against records before an intact one.

#![no_main]

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use tidewater_protocol::testing::{Testnet, finalize, vote_key};
use tidewater_protocol::{Checkpoint, LedgerId};
use tidewater_validator::{Signer, VoteLog, WalStorage, new_vote_log};

const SOURCE: LedgerId = LedgerId(0);
/// Three for each value of a byte, which fills a half several times.
const VOTES: usize = 3 * 256;

static NETWORK: LazyLock<Testnet> = LazyLock::new(|| Testnet::new(1, 1));

/// Each checkpoint that was signed, and the write that recorded it.
static WRITES: LazyLock<Vec<(Checkpoint, Write)>> = LazyLock::new(|| {
    let (genesis, writes) = (Arc::new(NETWORK.genesis.clone()), RefCell::default());
    let mut journal = VoteLog::open(Image(blank(), &writes), &genesis).unwrap();
    let (mut signer, mut source) =
        (Signer::new(&genesis, vote_key(0), journal.histories()), NETWORK.source(SOURCE));
    let sign = |_| {
        let block = finalize(&source.cut()).verify(&genesis).unwrap();
        signer.on_header(&block, &[]).unwrap();
        journal.record(&signer.take_batch().unwrap()).unwrap();
        (block.header().checkpoint(), writes.borrow_mut().pop().unwrap())
    };
    (0..VOTES).map(sign).collect()
});

type Write = (Range<usize>, Vec<u8>);

struct Image<'a>(Vec<u8>, &'a RefCell<Vec<Write>>);

impl WalStorage for Image<'_> {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.0.clone())
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.1.borrow_mut().push((offset..offset + bytes.len(), bytes.to_vec()));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn blank() -> Vec<u8> {
    new_vote_log(1)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [count, edits @ ..] = data else { return };
    let (writes, mut image) = (&WRITES[..3 + 3 * usize::from(*count)], blank());
    writes.iter().for_each(|(_, (place, bytes))| image[place.clone()].copy_from_slice(bytes));
    let length = image.len();
    for &[a, b, c, change] in edits.as_chunks().0 {
        image[u32::from_be_bytes([0, a, b, c]) as usize % length] ^= change;
    }
    let mut newest = writes.iter().rev().take(2);
    let Some(intact) = newest.position(|(_, (place, bytes))| image[place.clone()] == **bytes)
    else {
        return drop(VoteLog::open(Image(image, &RefCell::default()), &NETWORK.genesis));
    };
    if let Ok(journal) = VoteLog::open(Image(image, &RefCell::default()), &NETWORK.genesis) {
        for (signed, _) in writes.iter().rev().skip(intact).take(32) {
            assert_eq!(journal.histories()[&SOURCE].at(signed.height), Some(signed));
        }
    }
});
