//! What a certificate's extensions allow, where webpki doesn't look. Each test gives `None` for a malformed one.

use x509_parser::extensions::{GeneralName, GeneralSubtree, ParsedExtension};
use x509_parser::prelude::{X509Certificate, X509Version};

use super::{Holder, is_self_issued};

/// Whether the certificate at `at` may stand there. The chain begins with the holder's own.
pub(super) fn is_fit(chain: &[X509Certificate<'_>], at: usize, holder: Holder) -> Option<bool> {
    let (certificate, below) = (&chain[at], &chain[..at]);
    let has_right = match below {
        [] => may_be_shown(certificate, holder)?,
        [_, between @ ..] => {
            may_sign(certificate, between, holder)? && allows_addresses(certificate, below)?
        }
    };
    Some(has_right && is_understood(certificate))
}

/// Whether every critical extension is one that PostgreSQL accepts too.
fn is_understood(certificate: &X509Certificate<'_>) -> bool {
    use ParsedExtension::*;
    certificate.extensions().iter().filter(|it| it.critical).all(|it| {
        matches!(
            it.parsed_extension(),
            BasicConstraints(_)
                | CRLDistributionPoints(_)
                | CertificatePolicies(_)
                | ExtendedKeyUsage(_)
                | InhibitAnyPolicy(_)
                | KeyUsage(_)
                | NSCertType(_)
                | NameConstraints(_)
                | PolicyConstraints(_)
                | PolicyMappings(_)
                | SubjectAlternativeName(_)
        )
    })
}

fn may_be_shown(own: &X509Certificate<'_>, holder: Holder) -> Option<bool> {
    let is_server = matches!(holder, Holder::Server);
    let suits_key = own.key_usage().ok()?.map(|it| it.value).is_none_or(|it| {
        it.digital_signature() || it.key_agreement() || is_server && it.key_encipherment()
    });
    let suits_type = own.extensions().iter().all(|it| match it.parsed_extension() {
        ParsedExtension::NSCertType(kind) if is_server => kind.ssl_server(),
        ParsedExtension::NSCertType(kind) => kind.ssl_client(),
        _ => true,
    });
    Some(suits_key && suits_type)
}

/// `below` are the authorities between it and the holder.
fn may_sign(
    authority: &X509Certificate<'_>,
    below: &[X509Certificate<'_>],
    holder: Holder,
) -> Option<bool> {
    let signs = authority.key_usage().ok()?.map(|it| it.value.key_cert_sign());
    let depth = below.iter().filter(|it| !is_self_issued(it)).count() as u32;
    let is_authority = match authority.basic_constraints().ok()?.map(|it| it.value) {
        Some(it) => it.ca && it.path_len_constraint.is_none_or(|most| depth <= most),
        None => authority.version() == X509Version::V1 || signs.is_some(),
    };
    let is_for_holder = authority.extended_key_usage().ok()?.is_none_or(|it| match holder {
        Holder::Client => it.value.client_auth,
        Holder::Server => it.value.server_auth,
    });
    Some(is_authority && signs != Some(false) && is_for_holder)
}

/// Whether the mail addresses in the subjects of those `below` are within the authority's limits.
fn allows_addresses(
    authority: &X509Certificate<'_>,
    below: &[X509Certificate<'_>],
) -> Option<bool> {
    let Some(limits) = authority.name_constraints().ok()? else { return Some(true) };
    let patterns = |trees: &Option<Vec<GeneralSubtree<'_>>>| -> Vec<String> {
        let pattern = |tree: &GeneralSubtree<'_>| match tree.base {
            GeneralName::RFC822Name(pattern) => Some(pattern.to_owned()),
            _ => None,
        };
        trees.iter().flatten().filter_map(pattern).collect()
    };
    let (permitted, excluded) =
        (patterns(&limits.value.permitted_subtrees), patterns(&limits.value.excluded_subtrees));
    for address in below.iter().flat_map(|it| it.subject().iter_email()) {
        let (mailbox, host) = address.as_str().ok()?.rsplit_once('@')?;
        let covers = |pattern: &String| match pattern.rsplit_once('@') {
            Some((only, at)) => {
                (only.is_empty() || only == mailbox) && at.eq_ignore_ascii_case(host)
            }
            None if pattern.starts_with('.') => {
                host.to_ascii_lowercase().ends_with(&pattern.to_ascii_lowercase())
            }
            None => pattern.eq_ignore_ascii_case(host),
        };
        if excluded.iter().any(covers) || !permitted.is_empty() && !permitted.iter().any(covers) {
            return Some(false);
        }
    }
    Some(true)
}
