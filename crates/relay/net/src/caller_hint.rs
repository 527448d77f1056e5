//! The caller hint: a caller's key and signature, sent as the TLS server name (SNI).
//!
//! A server learns a caller's identity only at the end of a handshake, and unauthenticated clients
//! can fill the queue of handshakes. A listed key that sends a hint gets its own queue, and nothing
//! more: an eavesdropper can replay the hint, so only the handshake authenticates.

use rustls::pki_types::ServerName;
use tidewater_protocol::{Signature, SigningKey, VerifyingKey};

const TAG: &str = "tidewater/caller/1";
const SUFFIX: &str = ".tidewater";
/// The bytes in each DNS label of the name. A label has room for 63 hexadecimal digits.
const LABEL_BYTES: usize = 24;

/// The name under which `caller` calls `server`: its key and signature, in hexadecimal.
pub(crate) fn server_name(caller: &SigningKey, server: VerifyingKey) -> ServerName<'static> {
    let bytes = [&caller.verifying_key().0[..], &caller.sign(TAG, &server.0).0].concat();
    let labels = Vec::from_iter(bytes.chunks(LABEL_BYTES).map(hex::encode));
    (labels.join(".") + SUFFIX).try_into().expect("it has 205 characters, in short labels")
}

/// A caller's unverified claim to a key.
#[derive(Clone, Copy)]
pub(crate) struct CallerHint {
    pub key: VerifyingKey,
    pub signature: Signature,
}

impl CallerHint {
    /// The hint in a connection's first bytes, if they are a whole `ClientHello` that has one.
    pub fn read(mut first_bytes: &[u8]) -> Option<Self> {
        let mut acceptor = rustls::server::Acceptor::default();
        acceptor.read_tls(&mut first_bytes).ok()?;
        let accepted = acceptor.accept().ok()??;
        let digits = accepted.client_hello().server_name()?.strip_suffix(SUFFIX)?.replace('.', "");
        let bytes = hex::decode(digits).ok()?;
        let (key, signature) = bytes.split_first_chunk()?;
        Some(Self { key: VerifyingKey(*key), signature: Signature(signature.try_into().ok()?) })
    }

    /// Returns whether the hint's key signed it for `server`.
    pub fn is_signed_for(&self, server: VerifyingKey) -> bool {
        self.key.verify(TAG, &server.0, &self.signature).is_ok()
    }
}
