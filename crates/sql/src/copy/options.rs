//! The options of a `COPY`, checked against each other.

use baton_syntax::CopyOption;
use baton_values::{NoSession, Result, SqlError, Type, parse_text, sql_error};

use crate::settings::Known;

/// A row's size counts no nulls, and with this the widest row of them is still not huge.
const MAX_NULL_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Layout {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Header {
    Absent,
    Present,
    /// It must name the columns.
    Match,
}

#[derive(Clone, Debug)]
pub(super) struct Options {
    pub layout: Layout,
    pub header: Header,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    /// Each of these has a flag for each column that is copied.
    pub force_quote: Vec<bool>,
    pub force_not_null: Vec<bool>,
    pub force_null: Vec<bool>,
}

impl Options {
    pub fn new(given: &[CopyOption], columns: &[&str], from_client: bool) -> Result<Self> {
        let find = |name: &str| given.iter().find(|option| option.name == name);
        let layout = match find("format").map(value).transpose()? {
            None | Some("text") => Layout::Text,
            Some("csv") => Layout::Csv,
            Some("binary") => Layout::Binary,
            Some(other) => {
                return Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "COPY format \"{other}\" not recognized"
                ));
            }
        };
        for (at, option) in given.iter().enumerate() {
            if given[..at].iter().any(|earlier| earlier.name == option.name) {
                return Err(sql_error!(SYNTAX_ERROR, "conflicting or redundant options"));
            }
            check_applies(option, layout, from_client)?;
        }
        let character =
            |name: &str, default: u8| match find(name).map(value).transpose()?.map(str::as_bytes) {
                None => Ok(default),
                Some(&[byte]) => Ok(byte),
                Some(_) => Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "COPY {name} must be a single one-byte character"
                )),
            };
        let flags = |name: &str| {
            let Some(option) = find(name) else { return Ok(vec![false; columns.len()]) };
            if let Some(other) = option.columns.iter().find(|it| !columns.contains(&it.as_str())) {
                return Err(sql_error!(
                    INVALID_COLUMN_REFERENCE,
                    "{name} column \"{other}\" not referenced by COPY"
                ));
            }
            Ok(columns
                .iter()
                .map(|it| {
                    option.columns.is_empty() || option.columns.iter().any(|named| named == it)
                })
                .collect())
        };
        let (delimiter, null) = if layout == Layout::Csv { (b',', "") } else { (b'\t', "\\N") };
        let quote = character("quote", b'"')?;
        let options = Self {
            layout,
            header: find("header")
                .map_or(Ok(Header::Absent), |option| header(option, from_client))?,
            delimiter: character("delimiter", delimiter)?,
            quote,
            escape: character("escape", quote)?,
            null: find("null").map_or(Ok(null), value)?.to_owned(),
            force_quote: flags("force_quote")?,
            force_not_null: flags("force_not_null")?,
            force_null: flags("force_null")?,
        };
        options.check().map(|()| options)
    }

    /// The characters must leave each other's meaning clear.
    fn check(&self) -> Result<()> {
        if self.null.len() > MAX_NULL_BYTES {
            let message =
                format!("COPY null representation may have at most {MAX_NULL_BYTES} bytes");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        let (csv, delimiter, null) =
            (self.layout == Layout::Csv, self.delimiter, self.null.as_bytes());
        let reads_as_escape = delimiter.is_ascii_lowercase()
            || delimiter.is_ascii_digit()
            || b"\\.".contains(&delimiter);
        let fault = if null.iter().chain([&delimiter]).any(|byte| b"\r\n".contains(byte)) {
            "COPY delimiter and null cannot use newline or carriage return"
        } else if !csv && reads_as_escape || csv && delimiter == self.quote {
            "COPY delimiter cannot be that character"
        } else if null.contains(&delimiter) || csv && null.contains(&self.quote) {
            let message = "COPY delimiter and quote must not appear in the NULL specification";
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}"));
        } else if self.layout == Layout::Binary && self.header != Header::Absent {
            return Err(SqlError::unsupported("HEADER in BINARY mode"));
        } else {
            return Ok(());
        };
        Err(sql_error!(INVALID_PARAMETER_VALUE, "{fault}"))
    }
}

fn check_applies(option: &CopyOption, layout: Layout, from_client: bool) -> Result<()> {
    let name = option.name.as_str();
    let applies = match name {
        "format" | "header" => true,
        // Rows that a transaction has committed never need freezing here.
        "freeze" => flag(option).map(|_| true)?,
        "encoding" => Known::find("client_encoding")
            .expect("it is known")
            .normalize(value(option)?)
            .map(|_| true)?,
        "delimiter" | "null" if layout == Layout::Binary => {
            return Err(sql_error!(SYNTAX_ERROR, "cannot specify {name} in BINARY mode"));
        }
        "delimiter" | "null" => true,
        "quote" | "escape" => layout == Layout::Csv,
        "force_quote" => layout == Layout::Csv && !from_client,
        "force_not_null" | "force_null" => layout == Layout::Csv && from_client,
        _ => return Err(sql_error!(SYNTAX_ERROR, "option \"{name}\" not recognized")),
    };
    match applies {
        true => Ok(()),
        false => {
            Err(SqlError::unsupported(format_args!("COPY {name} in this format and direction")))
        }
    }
}

fn value(option: &CopyOption) -> Result<&str> {
    option
        .value
        .as_deref()
        .ok_or_else(|| sql_error!(SYNTAX_ERROR, "{} requires a parameter", option.name))
}

fn flag(option: &CopyOption) -> Result<bool> {
    let flag = parse_text(&NoSession, Type::Bool, option.value.as_deref().unwrap_or("on"));
    let invalid = |_| sql_error!(SYNTAX_ERROR, "{} requires a Boolean value", option.name);
    Ok(flag.map_err(invalid)?.as_bool())
}

fn header(option: &CopyOption, from_client: bool) -> Result<Header> {
    match option.value.as_deref().map(str::to_ascii_lowercase).as_deref() {
        Some("match") if from_client => Ok(Header::Match),
        Some("match") => Err(SqlError::unsupported("HEADER MATCH in COPY TO")),
        _ => Ok(if flag(option)? { Header::Present } else { Header::Absent }),
    }
}
