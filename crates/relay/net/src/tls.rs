//! TLS 1.3 with pinned Ed25519 keys.
//!
//! A certificate only carries the key. Its names, dates and issuer are ignored, so no authority and
//! no clock is trusted. Servers always prove their key, and clients may stay anonymous.

use std::sync::Arc;

use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring, verify_tls13_signature},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ParsedCertificate,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
};
use tidewater_protocol::{SigningKey, VerifyingKey};

/// The DER that comes before an Ed25519 seed, and before a public key (RFC 8410).
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// How the error for a server with another key begins. rustls carries it only as text.
pub(crate) const OTHER_KEY: &str = "the node is not";

const SUPPORTED: &str = "ring supports TLS 1.3, and takes any 32 bytes as an Ed25519 seed";

/// AES-128 comes first because backlogs are bound by the cipher's speed. The key exchange is X25519
/// alone: a caller who may choose P-384 makes a handshake cost several times as much.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs no CMake to build")]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

/// Returns a key with its self-signed certificate.
pub(crate) fn credentials(key: &SigningKey) -> Arc<SingleCertAndKey> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &key.seed()].concat());
    let pair = rcgen::KeyPair::try_from(&secret).expect(SUPPORTED);
    let envelope = rcgen::CertificateParams::default().self_signed(&pair).expect(SUPPORTED);
    let certified = CertifiedKey::from_der(vec![envelope.into()], secret.into(), &provider());
    Arc::new(certified.expect(SUPPORTED).into())
}

/// The key that a certificate carries.
pub(crate) fn identity(certificate: &CertificateDer<'_>) -> Option<VerifyingKey> {
    let info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    info.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(VerifyingKey)
}

/// Without a key for the `server`, any is accepted.
pub(crate) fn client(
    own: Option<Arc<SingleCertAndKey>>,
    server: Option<VerifyingKey>,
) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pinned(server)));
    let mut config = match own {
        Some(credentials) => builder.with_client_cert_resolver(credentials),
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.resumption = Resumption::disabled();
    config
}

pub(crate) fn server(key: &SigningKey) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(Arc::new(AnyKey))
        .with_cert_resolver(credentials(key));
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.send_tls13_tickets = 0;
    config
}

/// The methods that both verifiers share, which check that the certificate's key signed the
/// handshake.
macro_rules! require_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("only TLS 1.3 is spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

/// A verifier that accepts only the server with this key.
#[derive(Debug)]
struct Pinned(Option<VerifyingKey>);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.0.filter(|expected| identity(certificate) != Some(*expected)) {
            None => Ok(ServerCertVerified::assertion()),
            Some(expected) => {
                Err(Error::General(format!("{OTHER_KEY} {expected}: is it of another network?")))
            }
        }
    }

    require_possession!();
}

/// A verifier that accepts every client. One that presents a key must prove it.
#[derive(Debug)]
struct AnyKey;

impl ClientCertVerifier for AnyKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    require_possession!();
}
