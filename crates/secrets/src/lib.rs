//! Reads a process's secrets. Each comes from a variable, or from the file that the same name with `_FILE` gives.
//!
//! Anyone who may look at a process can read its first environment and its command line, and a handler of
//! core dumps logs both. So the program calls [`withdraw`] as it starts.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it is part of the shell")]

mod startup;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub use startup::{hide_option, withdraw};

const MAX_FILE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Secret,
    OtherSecret,
    Password,
    ClientPassword,
    BucketKeyId,
    BucketKey,
    BucketToken,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("both {0} and {0}_FILE are set; unset one of them")]
    Both(&'static str),
    #[error("{0} is not UTF-8 text")]
    NotText(&'static str),
    #[error("cannot use {} as {variable}_FILE: {reason}", path.display())]
    File { variable: &'static str, path: PathBuf, reason: io::Error },
}

/// What each variable held before it was withdrawn.
static WITHDRAWN: Mutex<BTreeMap<Name, OsString>> = Mutex::new(BTreeMap::new());
/// A file may be a pipe, which can be read only once.
static READ: Mutex<BTreeMap<Name, Option<String>>> = Mutex::new(BTreeMap::new());

impl Name {
    pub const ALL: [Self; 7] = [
        Self::Secret,
        Self::OtherSecret,
        Self::Password,
        Self::ClientPassword,
        Self::BucketKeyId,
        Self::BucketKey,
        Self::BucketToken,
    ];

    pub fn variable(self) -> &'static str {
        match self {
            Self::Secret => "BATON_SECRET",
            Self::OtherSecret => "BATON_OTHER_SECRET",
            Self::Password => "BATON_PASSWORD",
            Self::ClientPassword => "PGPASSWORD",
            Self::BucketKeyId => "AWS_ACCESS_KEY_ID",
            Self::BucketKey => "AWS_SECRET_ACCESS_KEY",
            Self::BucketToken => "AWS_SESSION_TOKEN",
        }
    }

    pub fn file_variable(self) -> String {
        format!("{}_FILE", self.variable())
    }

    /// `None` if it is not given. An empty variable counts as unset.
    pub fn get(self) -> Result<Option<String>, Error> {
        let mut read = READ.lock().expect("no reader panics");
        if let Some(known) = read.get(&self) {
            return Ok(known.clone());
        }
        let withdrawn = WITHDRAWN.lock().expect("no reader panics").get(&self).cloned();
        let value = withdrawn.or_else(|| std::env::var_os(self.variable()));
        let secret = self.choose(value, std::env::var_os(self.file_variable()))?;
        Ok(read.entry(self).or_insert(secret).clone())
    }

    fn choose(
        self,
        value: Option<OsString>,
        file: Option<OsString>,
    ) -> Result<Option<String>, Error> {
        let variable = self.variable();
        match [value, file].map(|it| it.filter(|it| !it.is_empty())) {
            [None, None] => Ok(None),
            [Some(_), Some(_)] => Err(Error::Both(variable)),
            [Some(value), None] => {
                value.into_string().map(Some).map_err(|_| Error::NotText(variable))
            }
            [None, Some(path)] => match read(path.as_ref()) {
                Ok(secret) => Ok(Some(secret)),
                // It is there only while the secret is being replaced.
                Err(error)
                    if self == Self::OtherSecret && error.kind() == io::ErrorKind::NotFound =>
                {
                    Ok(None)
                }
                Err(reason) => Err(Error::File { variable, path: path.into(), reason }),
            },
        }
    }
}

/// The secret in a file with this text: what `$(cat FILE)` gives, whichever editor has saved it.
pub fn in_file(text: &str) -> String {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    text.trim_end_matches(['\r', '\n']).replace("\r\n", "\n")
}

/// The secret in a file.
pub fn read(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("it is longer than {} KiB", MAX_FILE_BYTES >> 10)));
    }
    let text = str::from_utf8(&bytes).ok().filter(|text| !text.contains('\0'));
    let secret = in_file(text.ok_or_else(|| io::Error::other("it is not UTF-8 text"))?);
    if secret.is_empty() { Err(io::Error::other("it is empty")) } else { Ok(secret) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_file(name: Name, bytes: &[u8]) -> Result<Option<String>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        name.choose(None, Some(file.path().into())).map_err(|error| error.to_string())
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        for text in [" pass word ", " pass word \n", "\u{feff} pass word \r\n", " pass word \n\n"] {
            assert_eq!(from_file(Name::Password, text.as_bytes()).unwrap().unwrap(), " pass word ");
        }
        assert_eq!(from_file(Name::Secret, b"two\r\nlines\r\n").unwrap().unwrap(), "two\nlines");
    }

    #[test]
    fn a_file_that_holds_no_secret_is_refused_with_the_reason() {
        for (bytes, reason) in [
            (&b"\r\n"[..], "it is empty"),
            (b"\xff\xfea\0", "it is not UTF-8 text"),
            (b"a\0b\0", "it is not UTF-8 text"),
            (&[b'a'; MAX_FILE_BYTES + 1], "it is longer than 64 KiB"),
        ] {
            let error = from_file(Name::OtherSecret, bytes).unwrap_err();
            assert!(error.ends_with(&format!("as BATON_OTHER_SECRET_FILE: {reason}")), "{error}");
        }
    }

    #[test]
    fn only_the_second_secrets_file_may_be_missing() {
        let folder = tempfile::tempdir().unwrap();
        for name in Name::ALL {
            let secret = name.choose(None, Some(folder.path().join("missing").into()));
            assert_eq!(matches!(secret, Ok(None)), name == Name::OtherSecret, "{secret:?}");
        }
    }

    #[test]
    fn a_variable_and_a_file_exclude_each_other_unless_one_is_empty() {
        let choose =
            |value: &str, file: &str| Name::Secret.choose(Some(value.into()), Some(file.into()));
        assert!(matches!(choose("one", "a file"), Err(Error::Both("BATON_SECRET"))));
        assert_eq!(choose("one", "").unwrap().unwrap(), "one");
        assert_eq!(choose("", "").unwrap(), None);
    }
}
