//! The certificates that callers show.
//!
//! The handshake takes any, and only makes the caller prove that it has the key. What it is good for is
//! decided afterwards, so a client that needs none is not turned away for the one that it happens to have.

use std::sync::Arc;

use parking_lot::RwLock;
use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use super::{Authorities, Holder, authorities};
use crate::LineError;
use crate::handshake::Handshakes;
use crate::tls::{Field, field_of, fields_of};

const COMMON_NAME: [u64; 4] = [2, 5, 4, 3];

/// Those who sign clients' certificates. Clones share them, and so see them renewed.
#[derive(Clone, Debug, Default)]
pub struct ClientAuthorities(Arc<RwLock<Option<Arc<Authorities>>>>);

/// What has come of a client's certificate.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Shown {
    #[default]
    Nothing,
    /// With the cause.
    Doubted(String),
    /// With its common name, which is empty if it has not just one.
    Certified(String),
}

impl ClientAuthorities {
    /// Goes by the certificates and the revocation lists in this text from now on.
    pub fn set(&self, pem: &[u8]) -> Result<(), LineError> {
        let renewed = authorities(pem)?.into();
        // The old lists may be long, and are freed only after the lock.
        let old = self.0.write().replace(renewed);
        drop(old);
        Ok(())
    }

    pub(crate) fn are_set(&self) -> bool {
        self.0.read().is_some()
    }

    /// Whom they vouch for now. That takes about as long as the handshake, and so shares its threads.
    pub(crate) async fn judge(
        &self,
        chain: Vec<CertificateDer<'static>>,
        handshakes: &Handshakes,
    ) -> Shown {
        let authorities = self.0.read().clone().filter(|_| !chain.is_empty());
        let Some(authorities) = authorities else { return Shown::Nothing };
        let judge = move || match authorities.verify(
            &chain[0],
            &chain[1..],
            Holder::Client,
            UnixTime::now(),
        ) {
            Ok(()) => Shown::Certified(common_name(&chain[0]).unwrap_or_default()),
            Err(doubt) => Shown::Doubted(doubt.to_string()),
        };
        handshakes.beside(judge).await
    }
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
