//! The TLS configuration of a connection. Beyond the web's rules, it accepts what libpq does:
//! `verify-ca`, and a server whose own certificate is in the file of authorities.

use std::{fmt::Display, path::Path, sync::Arc};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::ParsedCertificate;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_cert::{Certificate, Version, der::Decode};

use crate::{connection_string::TlsOptions, error::Error};

/// What a connection trusts, and what it presents.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tls {
    /// The trusted certificates, or `None` for the operating system's authorities.
    trusted: Option<Vec<CertificateDer<'static>>>,
    identity: Option<Arc<CertifiedKey>>,
    accepts_any_name: bool,
}

impl Tls {
    /// Reads the files that a connection string names.
    pub fn new(options: TlsOptions) -> Result<Self, Error> {
        let identity = match (options.certificate, options.key) {
            (Some(certificate), Some(file)) => {
                let key = PrivateKeyDer::from_pem_file(&file).map_err(|it| invalid(&file, it))?;
                let key = provider().key_provider.load_private_key(key);
                let key = key.map_err(|it| invalid(&file, it))?;
                Some(Arc::new(CertifiedKey::new(read_certificates(&certificate)?, key)))
            }
            (None, None) => None,
            _ => return Err(Error::Misconfigured("give both sslcert and sslkey".into())),
        };
        let trusted = options.root_certificates.as_deref().map(read_certificates).transpose()?;
        Ok(Self { trusted, identity, accepts_any_name: options.accepts_any_name })
    }

    /// Trusts only the certificates in a PEM file.
    pub fn trust(&mut self, file: &Path) -> Result<(), Error> {
        self.trusted = Some(read_certificates(file)?);
        Ok(())
    }

    /// A configuration that trusts nobody, for a connection without TLS.
    pub fn unused() -> Self {
        Self { trusted: Some(Vec::new()), ..Self::default() }
    }

    pub fn connector(&self) -> Result<MakeRustlsConnect, Error> {
        let (provider, mut authorities) = (provider(), RootCertStore::empty());
        let system = || rustls_native_certs::load_native_certs().certs;
        authorities.add_parsable_certificates(self.trusted.clone().unwrap_or_else(system));
        let verifier = Verifier {
            authorities,
            pinned: self.trusted.clone().unwrap_or_default(),
            // Anybody can get a certificate for some name from a public authority.
            accepts_any_name: self.accepts_any_name && self.trusted.is_some(),
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .map_err(|error| Error::Misconfigured(error.to_string()))?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        Ok(MakeRustlsConnect::new(match self.identity.clone() {
            Some(it) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(it))),
            None => builder.with_no_client_auth(),
        }))
    }
}

#[allow(deprecated, reason = "the rest of Tidewater uses ring too")]
fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn invalid(file: &Path, cause: impl Display) -> Error {
    Error::Misconfigured(format!(
        "cannot read certificates or a key from {}: {cause}",
        file.display()
    ))
}

fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let certificates = CertificateDer::pem_file_iter(file).and_then(Iterator::collect);
    let certificates: Vec<_> = certificates.map_err(|it| invalid(file, it))?;
    if certificates.is_empty() {
        Err(invalid(file, "it has none in PEM"))
    } else {
        Ok(certificates)
    }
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
        // Either the owner has named this very certificate and it is current, or an authority signed it.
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
