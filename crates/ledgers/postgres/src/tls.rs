//! The TLS configuration of a connection. Beyond the web's rules, it accepts what libpq does:
//! `verify-ca`, and a server whose own certificate is in the file of authorities.

use std::{fmt::Display, path::Path, sync::Arc};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tidewater_tls_verifier::{client_config, provider};
use tokio_postgres_rustls::MakeRustlsConnect;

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
        let builder = client_config(self.trusted.clone(), self.accepts_any_name)
            .map_err(|error| Error::Misconfigured(error.to_string()))?;
        Ok(MakeRustlsConnect::new(match self.identity.clone() {
            Some(it) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(it))),
            None => builder.with_no_client_auth(),
        }))
    }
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
