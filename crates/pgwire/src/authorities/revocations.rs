//! The revocation lists in a file of authorities. Of each issuer's that are in force, the newest decides.

use std::sync::OnceLock;

use baton_model::HashSet;
use x509_parser::asn1_rs::Tag;
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::OID_X509_EXT_DELTA_CRL_INDICATOR;
use x509_parser::prelude::{
    AttributeTypeAndValue, CertificateRevocationList, FromDer, X509Certificate, X509Name,
};

use super::Doubt;
use crate::LineError;
use crate::sections::Section;

#[derive(Debug)]
pub(super) struct Revocations(Vec<List>);

#[derive(Debug)]
struct List {
    der: Vec<u8>,
    issuer: Vec<(String, String)>,
    /// The issuer's key, once it has been seen. Only a caller's chain may have it.
    signer: OnceLock<Vec<u8>>,
    /// An issuer may divide its certificates among several series of lists.
    series: Option<Vec<u8>>,
    /// When it was issued, and its number.
    age: (i64, Option<BigUint>),
    expiry: Option<i64>,
    serials: HashSet<BigUint>,
}

/// One name may be encoded in several ways, and neither case nor runs of spaces count.
fn folded(name: &X509Name<'_>) -> Vec<(String, String)> {
    let fold = |part: &AttributeTypeAndValue<'_>| {
        let bytes = part.as_slice();
        let text = match part.attr_value().tag() {
            Tag::BmpString => {
                let units = bytes.as_chunks().0.iter().map(|it| u16::from_be_bytes(*it));
                String::from_utf16_lossy(&units.collect::<Vec<_>>())
            }
            Tag::TeletexString => bytes.iter().copied().map(char::from).collect(),
            _ => String::from_utf8_lossy(bytes).into_owned(),
        };
        let words = text.split_ascii_whitespace().collect::<Vec<_>>();
        (part.attr_type().to_id_string(), words.join(" ").to_lowercase())
    };
    name.iter_attributes().map(fold).collect()
}

impl Revocations {
    pub fn read(lists: Vec<Section>, filed: &[X509Certificate<'_>]) -> Result<Self, LineError> {
        let read = |section: Section| {
            let list = List::read(&section.der).map_err(|fault| section.fault(fault))?;
            let named: Vec<_> =
                filed.iter().filter(|it| folded(it.subject()) == list.issuer).collect();
            match named.first().map(|it| it.subject()) {
                Some(name) if !named.iter().any(|it| list.is_signed_by(it)) => {
                    Err(section.fault(format!("the list is not signed by the {name} in this file")))
                }
                _ => Ok(list),
            }
        };
        lists.into_iter().map(read).collect::<Result<_, _>>().map(Self)
    }

    /// An issuer need have no list.
    pub fn test(
        &self,
        certificate: &X509Certificate<'_>,
        issuer: &X509Certificate<'_>,
        now: i64,
    ) -> Result<(), Doubt> {
        let name = folded(issuer.subject());
        let (own, namesakes): (Vec<_>, Vec<_>) =
            self.0.iter().filter(|it| it.issuer == name).partition(|it| it.is_signed_by(issuer));
        // An authority that has replaced its key may sign all its lists with the new one.
        let lists = if own.is_empty() { namesakes } else { own };
        let may_list = issuer.key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.crl_sign()));
        for list in &lists {
            let in_force = lists.iter().filter(|it| it.series == list.series && it.age.0 <= now);
            let newest = in_force.map(|it| &it.age).max();
            if newest.is_some_and(|it| *it > list.age) {
                continue;
            } else if !may_list {
                return Err(Doubt::Use);
            } else if list.serials.contains(&certificate.serial) {
                return Err(Doubt::Revoked);
            } else if newest.is_none() || list.expiry.is_some_and(|it| it < now) {
                return Err(Doubt::StaleList);
            }
        }
        Ok(())
    }
}

impl List {
    fn read(der: &[u8]) -> Result<Self, String> {
        let (_, list) = CertificateRevocationList::from_der(der)
            .or(Err("this is not a revocation list of X.509"))?;
        let mut series = None;
        let of_entries = list.iter_revoked_certificates().flat_map(|it| it.extensions());
        for extension in list.extensions().iter().chain(of_entries) {
            let X509Extension { oid, critical, value, .. } = extension;
            match extension.parsed_extension() {
                ParsedExtension::IssuingDistributionPoint(point) if !point.indirect_crl => {
                    series = Some(value.to_vec());
                }
                _ if *critical || *oid == OID_X509_EXT_DELTA_CRL_INDICATOR => {
                    return Err(format!(
                        "a list must be whole and direct, with no extension {oid}"
                    ));
                }
                _ => {}
            }
        }
        Ok(Self {
            der: der.to_vec(),
            issuer: folded(list.issuer()),
            signer: OnceLock::new(),
            series,
            age: (list.last_update().timestamp(), list.crl_number().cloned()),
            expiry: list.next_update().map(|it| it.timestamp()),
            serials: list.iter_revoked_certificates().map(|it| it.serial().clone()).collect(),
        })
    }

    fn is_signed_by(&self, authority: &X509Certificate<'_>) -> bool {
        let key = authority.public_key();
        let verifies = || {
            let list = CertificateRevocationList::from_der(&self.der);
            list.is_ok_and(|(_, it)| it.verify_signature(key).is_ok())
        };
        if self.signer.get().is_none() && verifies() {
            self.signer.get_or_init(|| key.raw.to_vec());
        }
        self.signer.get().is_some_and(|it| it == key.raw)
    }
}
