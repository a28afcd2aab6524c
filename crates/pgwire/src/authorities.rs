//! The certificates that callers show.
//!
//! The handshake takes any, and only makes the caller prove that it has the key. What it is good for is
//! decided afterwards, so a client that needs none is not turned away for the one that it happens to have.

use std::sync::Arc;

use parking_lot::RwLock;
use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
};

use crate::TlsError;
use crate::tls::{Field, field_of, fields_of, tls_provider};

const COMMON_NAME: [u64; 4] = [2, 5, 4, 3];

/// Those who sign clients' certificates. Clones share them, and so see them renewed.
#[derive(Clone, Debug, Default)]
pub struct ClientAuthorities(Arc<RwLock<Option<Arc<dyn ClientCertVerifier>>>>);

impl ClientAuthorities {
    /// Goes by the certificates and the revocation lists in this text from now on.
    pub fn set(&self, pem: &[u8]) -> Result<(), TlsError> {
        let lists: Result<Vec<_>, _> = CertificateRevocationListDer::pem_slice_iter(pem).collect();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(authorities(pem)?.into(), tls_provider())
                .with_crls(lists.map_err(TlsError::Certificate)?)
                .allow_unknown_revocation_status();
        *self.0.write() = Some(verifier.build()?);
        Ok(())
    }

    pub(crate) fn are_set(&self) -> bool {
        self.0.read().is_some()
    }

    /// The name that one of them vouches for now. It is empty if the certificate has not just one.
    pub(crate) fn certified(&self, chain: &[CertificateDer<'_>]) -> Option<String> {
        let (verifier, (own, others)) = (self.0.read().clone()?, chain.split_first()?);
        let verified = verifier.verify_client_cert(own, others, UnixTime::now());
        verified.inspect_err(|error| tracing::debug!(%error, "a client's certificate")).ok()?;
        Some(common_name(own).unwrap_or_default())
    }
}

/// The certificates in a text, of which there must be one.
pub fn authorities(pem: &[u8]) -> Result<RootCertStore, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate.map_err(TlsError::Certificate)?)?;
    }
    if roots.is_empty() {
        return Err(TlsError::Certificate(pem::Error::NoItemsFound));
    }
    Ok(roots)
}

fn common_name(certificate: &[u8]) -> Option<String> {
    let mut names = Vec::new();
    for set in fields_of(&field_of(certificate, Field::Subject)?)? {
        let attribute = |it: yasna::BERReader<'_, '_>| {
            it.read_sequence(|pair| Ok((pair.next().read_oid()?, pair.next().read_tagged_der()?)))
        };
        let attributes = yasna::parse_der(&set, |it| it.collect_set_of(attribute)).ok()?;
        names.extend(attributes.into_iter().filter(|it| *it.0.components() == COMMON_NAME));
    }
    let [(_, name)] = &names[..] else { return None };
    String::from_utf8(name.value().to_vec()).ok().filter(|it| it.len() < 256 && !it.contains('\0'))
}

/// Asks for a certificate, and takes any or none.
#[derive(Debug)]
pub(crate) struct AnyCaller(pub WebPkiSupportedAlgorithms);

impl ClientCertVerifier for AnyCaller {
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

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
