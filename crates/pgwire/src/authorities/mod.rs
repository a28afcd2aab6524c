//! A file of authorities, and the chains that it vouches for.
//!
//! As in PostgreSQL, only a certificate that signs itself is a root. Any other in the file is a link,
//! which is tested as if the caller had shown it. webpki finds the path, but tests no root, and only one
//! revocation list for each name, so that is done here.

mod clients;
mod revocations;
mod uses;

use std::cell::Cell;

use tokio_rustls::rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};
use x509_parser::extensions::ParsedExtension;
use x509_parser::prelude::{FromDer, X509Certificate};

pub use self::clients::ClientAuthorities;
pub(crate) use self::clients::{AnyCaller, Shown};
use self::revocations::Revocations;
use crate::LineError;
use crate::sections::{Kind, sections};
use crate::tls::{Field, field_of, tls_provider};

/// With the holder's own. A path has at most eight, and a few more may be of another.
const LONGEST_CHAIN: usize = 10;
/// The search tries every order of those that have one name. An authority may have two, if it has
/// replaced its key or if two roots have signed it.
const MOST_OF_ONE_NAME: usize = 2;

#[derive(Debug)]
pub struct Authorities {
    roots: Vec<CertificateDer<'static>>,
    /// One for each root.
    anchors: Vec<TrustAnchor<'static>>,
    intermediates: Vec<CertificateDer<'static>>,
    revocations: Revocations,
}

#[derive(Clone, Copy)]
pub(crate) enum Holder {
    Client,
    Server,
}

/// Why a chain is not believed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Doubt {
    #[error(
        "the chain has over {LONGEST_CHAIN} certificates, or over {MOST_OF_ONE_NAME} of one name"
    )]
    Size,
    #[error("a certificate in the chain is malformed, or not of version 3")]
    Form,
    #[error("the chain leads to no root that is trusted")]
    Path,
    #[error("a certificate in the chain has expired, or is not valid yet")]
    Dates,
    #[error("a certificate in the chain is not meant for this use")]
    Use,
    #[error("a certificate in the chain has been revoked")]
    Revoked,
    #[error("the revocation list for a certificate in the chain has expired, or is not valid yet")]
    StaleList,
}

/// The certificates and revocation lists in a text, which must have a root.
pub fn authorities(pem: &[u8]) -> Result<Authorities, LineError> {
    let (certificates, lists): (Vec<_>, Vec<_>) =
        sections(pem)?.into_iter().partition(|it| it.kind == Kind::Certificate);
    if certificates.is_empty() {
        return Err(LineError::new(1, "there is no certificate in PEM"));
    }
    let (mut roots, mut anchors, mut intermediates, mut all) = (vec![], vec![], vec![], vec![]);
    for section in &certificates {
        let malformed = || section.fault("this is not an X.509 certificate");
        let certificate = parse(&section.der).map_err(|_| malformed())?;
        let der = CertificateDer::from(section.der.clone());
        if is_root(&certificate) {
            anchors
                .push(webpki::anchor_from_trusted_cert(&der).map_err(|_| malformed())?.to_owned());
            roots.push(der);
        } else {
            intermediates.push(der);
        }
        all.push(certificate);
    }
    if roots.is_empty() {
        let issuer = all[0].issuer();
        return Err(certificates[0].fault(format!("{issuer} signs this, and the file has no root")));
    }
    Ok(Authorities { roots, anchors, intermediates, revocations: Revocations::read(lists, &all)? })
}

impl Authorities {
    /// `others` are those that the holder has shown behind its own.
    pub(crate) fn verify(
        &self,
        own: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        holder: Holder,
        now: UnixTime,
    ) -> Result<(), Doubt> {
        require_small(others)?;
        let own = EndEntityCert::try_from(own).map_err(|_| Doubt::Form)?;
        let links = self.intermediates.iter().map(|it| it.as_ref());
        let links = links.chain(others.iter().map(|it| it.as_ref())).map(CertificateDer::from);
        let (links, doubt): (Vec<_>, _) = (links.collect(), Cell::new(None));
        // After an error the search goes on, since another path may be sound.
        let test = |path: &VerifiedPath<'_>| {
            let tested = self.test(path, holder, now.as_secs().cast_signed());
            tested.inspect_err(|it| doubt.set(Some(*it))).or(Err(webpki::Error::UnknownIssuer))
        };
        let usage = match holder {
            Holder::Client => KeyUsage::client_auth(),
            Holder::Server => KeyUsage::server_auth(),
        };
        let algorithms = tls_provider().signature_verification_algorithms.all;
        let found =
            own.verify_for_usage(algorithms, &self.anchors, &links, now, usage, None, Some(&test));
        found.map(drop).map_err(|error| doubt.get().unwrap_or(error.into()))
    }

    /// What webpki leaves out, for a path whose signatures are right.
    fn test(&self, path: &VerifiedPath<'_>, holder: Holder, now: i64) -> Result<(), Doubt> {
        let root = self.anchors.iter().position(|it| std::ptr::eq(it, path.anchor()));
        let mut chain = vec![path.end_entity().der()];
        chain.extend(path.intermediate_certificates().map(|it| it.der()));
        chain.push(self.roots[root.ok_or(Doubt::Path)?].as_ref().into());
        // A certificate that is itself in the file needs no right to sign.
        chain.dedup();
        let chain = chain.iter().map(|it| parse(it)).collect::<Result<Vec<_>, _>>()?;
        for (at, certificate) in chain.iter().enumerate() {
            let dates = certificate.validity();
            if !(dates.not_before.timestamp()..=dates.not_after.timestamp()).contains(&now) {
                return Err(Doubt::Dates);
            } else if uses::is_fit(&chain, at, holder) != Some(true) {
                return Err(Doubt::Use);
            }
            self.revocations.test(certificate, chain.get(at + 1).unwrap_or(certificate), now)?;
        }
        Ok(())
    }
}

impl From<webpki::Error> for Doubt {
    fn from(error: webpki::Error) -> Self {
        use webpki::Error::*;
        match error {
            CertExpired { .. } | CertNotValidYet { .. } => Self::Dates,
            CaUsedAsEndEntity
            | EndEntityUsedAsCa
            | NameConstraintViolation
            | PathLenConstraintViolated
            | RequiredEkuNotFoundContext(_) => Self::Use,
            _ => Self::Path,
        }
    }
}

fn require_small(others: &[CertificateDer<'_>]) -> Result<(), Doubt> {
    if others.len() >= LONGEST_CHAIN {
        return Err(Doubt::Size);
    }
    let names = others.iter().map(|it| field_of(it, Field::Subject)).collect::<Option<Vec<_>>>();
    let names = names.ok_or(Doubt::Form)?;
    let is_rare = |name| names.iter().filter(|it| *it == name).count() <= MOST_OF_ONE_NAME;
    if names.iter().all(is_rare) { Ok(()) } else { Err(Doubt::Size) }
}

fn parse(der: &[u8]) -> Result<X509Certificate<'_>, Doubt> {
    X509Certificate::from_der(der).map(|(_, it)| it).or(Err(Doubt::Form))
}

/// One that has its issuer's name may still be for a new key, which the old one has signed.
fn is_root(certificate: &X509Certificate<'_>) -> bool {
    let (mut own_key, mut signing_key) = (None, None);
    for extension in certificate.extensions() {
        match extension.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(key) => own_key = Some(key),
            ParsedExtension::AuthorityKeyIdentifier(it) => signing_key = it.key_identifier.as_ref(),
            _ => {}
        }
    }
    is_self_issued(certificate) && own_key.zip(signing_key).is_none_or(|(own, other)| own == other)
}

fn is_self_issued(certificate: &X509Certificate<'_>) -> bool {
    certificate.subject().as_raw() == certificate.issuer().as_raw()
}
