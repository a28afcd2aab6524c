//! TLS for clients.
//!
//! A self-signed certificate needs no managing, and is still worth having: SCRAM with channel
//! binding proves to the client that the certificate belongs to a server that knows its password.

use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use ring::digest;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::NoServerSessionStorage;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{self, ServerConfig};
use tokio_rustls::server::TlsStream;
use x509_parser::prelude::{FromDer, Validity, X509Certificate};

use crate::LineError;
use crate::authorities::AnyCaller;
use crate::sections::{Section, sections};

/// The certificate that a node shows. Clones share it, and so see it renewed.
#[derive(Clone, Debug)]
pub struct Tls(Arc<RwLock<Certificate>>);

/// A certificate and its key.
#[derive(Clone, Debug)]
pub struct Certificate {
    pub(crate) config: Arc<ServerConfig>,
    /// The same, but it asks the caller for a certificate too.
    pub(crate) asking: Arc<ServerConfig>,
    certified: Arc<SingleCertAndKey>,
    end_point: Option<digest::Digest>,
}

/// The certificates of the proxies to which clients may bind their passwords, and whose word the log-in
/// rules take. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct ProxyCertificates(Arc<RwLock<Vec<Listed>>>);

#[derive(Debug)]
struct Listed {
    end_point: digest::Digest,
    dates: Validity,
}

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("the TLS certificate is not in PEM form: {0}")]
    Certificate(pem::Error),
    #[error("the TLS certificate is not an X.509 certificate")]
    NotX509,
    #[error("the TLS key is not an unencrypted key in PEM form: {0}")]
    Key(pem::Error),
    #[error("the TLS certificate and key can't be used: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("cannot make a TLS certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

impl Tls {
    /// Makes a key, which never leaves memory, and a certificate for it.
    pub fn self_signed() -> Result<Self, TlsError> {
        // Each handshake signs once, and this is the curve that ring is quickest on.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new(["baton".into()])?.self_signed(&key)?;
        Self::new(vec![certificate.into()], PrivateKeyDer::Pkcs8(key.serialize_der().into()))
    }

    /// `chain` has the server's certificate first.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, TlsError> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain).collect();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(TlsError::Key)?;
        Self::new(chain.map_err(TlsError::Certificate)?, key)
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        let own = chain.first().ok_or(TlsError::Certificate(pem::Error::NoItemsFound))?;
        let end_point = end_point_of(own);
        let provider = tls_provider();
        // rustls would compare the keys itself, but reads only certificates of version 3.
        let key = provider.key_provider.load_private_key(key)?;
        let certified = field_of(own, Field::PublicKey).ok_or(TlsError::NotX509)?;
        if key.public_key().is_some_and(|public| *public != certified) {
            return Err(rustls::Error::from(rustls::InconsistentKeys::KeyMismatch).into());
        }
        let certified = Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, key)));
        let any_caller = Arc::new(AnyCaller(provider.signature_verification_algorithms));
        let builder =
            ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let builders =
            [builder.clone().with_no_client_auth(), builder.with_client_cert_verifier(any_caller)];
        let [config, asking] = builders.map(|builder| {
            let mut config = builder.with_cert_resolver(certified.clone());
            config.alpn_protocols = vec![b"postgresql".to_vec()];
            // PostgreSQL's clients never resume a session.
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Arc::new(config)
        });
        Ok(Self(Arc::new(RwLock::new(Certificate { config, asking, certified, end_point }))))
    }

    /// Shows the certificate of `renewed` to those who connect from now on.
    pub fn renew(&self, renewed: &Self) {
        let certificate = renewed.current();
        *self.0.write() = certificate;
    }

    /// A log-in keeps the one that it began with, because the password is bound to it.
    pub fn current(&self) -> Certificate {
        self.0.read().clone()
    }
}

impl ProxyCertificates {
    /// Lists just the certificates in this text from now on, which may be none.
    pub fn set(&self, pem: &[u8]) -> Result<(), LineError> {
        let fault = "a proxy is listed by a certificate that is signed with RSA (PKCS #1) or ECDSA over SHA-2";
        let read = |der: &[u8]| {
            let dates = X509Certificate::from_der(der).ok()?.1.validity().clone();
            Some(Listed { end_point: end_point_of(der)?, dates })
        };
        let listed = |it: &Section| read(&it.der).ok_or_else(|| it.fault(fault));
        *self.0.write() = sections(pem)?.iter().map(listed).collect::<Result<_, _>>()?;
        Ok(())
    }

    pub(crate) fn has(&self, end_point: &[u8]) -> bool {
        self.0.read().iter().any(|it| it.end_point.as_ref() == end_point)
    }

    /// Whether it is listed, and within its dates.
    pub(crate) fn has_valid(&self, end_point: &[u8]) -> bool {
        self.0.read().iter().any(|it| it.end_point.as_ref() == end_point && it.dates.is_valid())
    }
}

/// Whether the two are clones.
impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.certified, &other.certified)
    }
}

impl Certificate {
    /// The same certificate, for a port that speaks something else.
    #[must_use]
    pub fn for_protocol(mut self, name: &[u8]) -> Self {
        Arc::make_mut(&mut self.config).alpn_protocols = vec![name.into()];
        self
    }

    /// Has a client show it to a server that asks.
    pub fn show_in(&self, client: &mut rustls::ClientConfig) {
        client.client_auth_cert_resolver = self.certified.clone();
    }

    /// It signs on this thread, and so is for a port that has a thread of its own.
    pub async fn accept<S>(&self, socket: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        tokio_rustls::TlsAcceptor::from(self.config.clone()).accept(socket).await
    }

    /// The `tls-server-end-point` channel binding, if the certificate defines one.
    pub(crate) fn end_point(&self) -> Option<&[u8]> {
        self.end_point.as_ref().map(AsRef::as_ref)
    }
}

pub fn tls_provider() -> Arc<rustls::crypto::CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with cc alone")]
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The `tls-server-end-point` channel binding of a certificate, if it defines one.
pub fn end_point_of(certificate: &[u8]) -> Option<digest::Digest> {
    signature_hash(certificate).map(|hash| digest::digest(hash, certificate))
}

/// The serial number, the algorithm, the issuer and the validity come before these.
pub(crate) enum Field {
    Subject = 4,
    PublicKey = 5,
}

/// For a certificate of any version.
pub(crate) fn field_of(certificate: &[u8], field: Field) -> Option<Vec<u8>> {
    const VERSION_TAG: u8 = 0xA0;
    let signed_part = fields_of(fields_of(certificate)?.first()?)?;
    signed_part.into_iter().skip_while(|it| it.starts_with(&[VERSION_TAG])).nth(field as usize)
}

pub(crate) fn fields_of(sequence: &[u8]) -> Option<Vec<Vec<u8>>> {
    yasna::parse_der(sequence, |it| it.collect_sequence_of(|field| field.read_der())).ok()
}

/// The hash that the certificate was signed with, if that was RSA or ECDSA over SHA-2.
fn signature_hash(certificate: &[u8]) -> Option<&'static digest::Algorithm> {
    let algorithm = yasna::parse_der(certificate, |certificate| {
        certificate.read_sequence(|parts| {
            let _signed_part = parts.next().read_der()?;
            let algorithm = parts.next().read_sequence(|algorithm| {
                let id = algorithm.next().read_oid()?;
                algorithm.read_optional(|parameters| parameters.read_der()).map(|_| id)
            })?;
            parts.next().read_der().map(|_signature| algorithm)
        })
    });
    match algorithm.ok()?.components()[..] {
        [1, 2, 840, 113549, 1, 1, 11] | [1, 2, 840, 10045, 4, 3, 2] => Some(&digest::SHA256),
        [1, 2, 840, 113549, 1, 1, 12] | [1, 2, 840, 10045, 4, 3, 3] => Some(&digest::SHA384),
        [1, 2, 840, 113549, 1, 1, 13] | [1, 2, 840, 10045, 4, 3, 4] => Some(&digest::SHA512),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sequence(fields: &[Vec<u8>]) -> Vec<u8> {
        yasna::construct_der(|writer| {
            writer.write_sequence(|all| fields.iter().for_each(|it| all.next().write_der(it)));
        })
    }

    #[test]
    fn a_certificate_of_version_1_serves_but_only_with_its_own_key() {
        let [key, other] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
        let made = rcgen::CertificateParams::new([]).unwrap().self_signed(&key).unwrap();
        // Version 1 has neither the first field nor any extension. A server checks no signature.
        let mut parts = fields_of(made.der()).unwrap();
        parts[0] = sequence(&fields_of(&parts[0]).unwrap()[1..7]);
        for certificate in [made.der().to_vec(), sequence(&parts)] {
            let serves = |key: &rcgen::KeyPair| {
                let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
                Tls::new(vec![certificate.clone().into()], key).is_ok()
            };
            assert_eq!((serves(&key), serves(&other)), (true, false));
        }
    }
}
