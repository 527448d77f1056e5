//! Verifies the certificate of a ledger's own server, such as its database or its chain's node.
//!
//! Beyond the web's rules, it accepts what OpenSSL does: a server whose own certificate is among the trusted
//! ones. A self-signed certificate usually says that it is an authority's, which rustls alone refuses.

use std::fmt::Display;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{
    WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore,
    SignatureScheme,
};
use x509_cert::{Certificate, Version, der::Decode};

/// The cryptography of these connections.
#[allow(deprecated, reason = "the rest of Tidewater uses ring too")]
pub fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// A client that trusts the `named` certificates, or else the system's, which `SSL_CERT_FILE` replaces.
///
/// `accepts_any_name` counts only with named ones, since anybody can get a certificate for some name from a
/// public authority.
pub fn client_config(
    named: Option<Vec<CertificateDer<'static>>>,
    accepts_any_name: bool,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, rustls::Error> {
    let accepts_any_name = accepts_any_name && named.is_some();
    let pinned = named.unwrap_or_else(|| rustls_native_certs::load_native_certs().certs);
    let (provider, mut authorities) = (provider(), RootCertStore::empty());
    authorities.add_parsable_certificates(pinned.clone());
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Verifier { authorities, pinned, accepts_any_name, algorithms };
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)))
}

#[derive(Debug)]
struct Verifier {
    authorities: RootCertStore,
    /// The certificates that a server may present as its own, such as a self-signed one.
    pinned: Vec<CertificateDer<'static>>,
    accepts_any_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let reissue = |problem: &dyn Display| {
            rustls::Error::General(format!(
                "{problem}. Give the server a certificate of version 3 with {} in its \
                 subjectAltName, as `openssl x509 -req -extfile` can",
                host.to_str()
            ))
        };
        let fields = Certificate::from_der(certificate).map(|it| it.tbs_certificate);
        if fields.as_ref().is_ok_and(|it| it.version != Version::V3) {
            return Err(reissue(&"invalid peer certificate: its X.509 version is too old"));
        }
        let parsed = ParsedCertificate::try_from(certificate)?;
        // Either this very certificate is trusted and current, or an authority signed it.
        if self.pinned.contains(certificate) {
            let validity = fields.map_err(|_| CertificateError::BadEncoding)?.validity;
            if now.as_secs() < validity.not_before.to_unix_duration().as_secs() {
                return Err(CertificateError::NotValidYet.into());
            } else if now.as_secs() > validity.not_after.to_unix_duration().as_secs() {
                return Err(CertificateError::Expired.into());
            }
        } else {
            let (roots, algorithms) = (&self.authorities, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(&parsed, roots, chain, now, algorithms)?;
        }
        // It is this host's.
        if !self.accepts_any_name {
            verify_server_name(&parsed, host).map_err(|it| reissue(&it))?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
