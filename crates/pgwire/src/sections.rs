//! Cuts a file in PEM into its sections.
//!
//! The usual readers pass over what they don't recognize, and a revocation list that is passed over
//! admits those whom it names. This one passes over only prose and keys, and knows its lines.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::LineError;

pub(crate) struct Section {
    pub line: usize,
    pub kind: Kind,
    pub der: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Certificate,
    RevocationList,
}

impl Section {
    pub fn fault(&self, fault: impl Into<String>) -> LineError {
        LineError::new(self.line, fault)
    }
}

pub(crate) fn sections(pem: &[u8]) -> Result<Vec<Section>, LineError> {
    let (text, mut sections) = (String::from_utf8_lossy(pem), Vec::new());
    // Files that were joined may each have a byte-order mark.
    let mut lines = (1..).zip(text.lines().map(|it| it.trim_start_matches('\u{feff}').trim_end()));
    while let Some((line, text)) = lines.next() {
        let fault = |fault: &str| LineError::new(line, fault);
        if text.contains(|it: char| it.is_ascii_control() && it != '\t') {
            return Err(fault("this is not text in PEM, but perhaps DER or UTF-16"));
        } else if text.starts_with('#') {
            continue;
        }
        let Some(label) = marker(line, text, "-----BEGIN ")? else { continue };
        let mut body = String::new();
        loop {
            match lines.next() {
                Some((_, text)) if !text.contains("-----") => body.extend(text.split_whitespace()),
                Some((at, text)) if marker(at, text, "-----END ")? == Some(label) => break,
                _ => return Err(fault(&format!("the {label} has no end"))),
            }
        }
        let kind = match label {
            "CERTIFICATE" => Kind::Certificate,
            "X509 CRL" => Kind::RevocationList,
            _ if label.ends_with(" KEY") || label.ends_with(" PARAMETERS") => continue,
            _ => return Err(fault(&format!("{label} is not CERTIFICATE or X509 CRL"))),
        };
        let der = BASE64_STANDARD.decode(body);
        let der = der.map_err(|error| fault(&format!("the {label} is not in base64: {error}")))?;
        sections.push(Section { line, kind, der });
    }
    Ok(sections)
}

/// The label, if the line is the marker that is `wanted`. It must not be any other.
fn marker<'t>(line: usize, text: &'t str, wanted: &str) -> Result<Option<&'t str>, LineError> {
    let label = text.strip_prefix(wanted).and_then(|it| it.strip_suffix("-----"));
    let label = label.filter(|it| !it.contains('-'));
    if label.is_none() && (text.contains("--BEGIN ") || text.contains("--END ")) {
        let fault = "each BEGIN needs its END, and each takes a line of its own with no indent";
        return Err(LineError::new(line, fault));
    }
    Ok(label)
}
