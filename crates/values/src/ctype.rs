//! Which characters are letters, and what their other case is.

use icu_casemap::CaseMapper;
use icu_properties::props::{Alphabetic, BinaryProperty, EnumeratedProperty, GeneralCategory};

use crate::Result;
use crate::limits::check_size;
use crate::meter::spend;

/// A locale's `LC_CTYPE`. Text sorts by its bytes under either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ctype {
    /// Only ASCII has letters.
    #[default]
    C,
    /// All of Unicode has. One character maps to one, so `ß` has no upper case.
    Utf8,
}

impl Ctype {
    pub fn name(self) -> &'static str {
        match self {
            Self::C => "C",
            Self::Utf8 => "C.UTF-8",
        }
    }

    fn is_plain(self, c: char) -> bool {
        self == Self::C || c.is_ascii()
    }

    pub(crate) fn lower(self, c: char) -> char {
        if self.is_plain(c) {
            c.to_ascii_lowercase()
        } else {
            CaseMapper::new().simple_lowercase(c)
        }
    }

    pub(crate) fn upper(self, c: char) -> char {
        if self.is_plain(c) {
            c.to_ascii_uppercase()
        } else {
            CaseMapper::new().simple_uppercase(c)
        }
    }

    pub(crate) fn is_alphanumeric(self, c: char) -> bool {
        match self.is_plain(c) {
            true => c.is_ascii_alphanumeric(),
            false => {
                Alphabetic::for_char(c)
                    || GeneralCategory::for_char(c) == GeneralCategory::DecimalNumber
            }
        }
    }

    pub(crate) fn lower_all(self, text: &str) -> Result<String> {
        match self == Self::C || text.is_ascii() {
            true => Ok(text.to_ascii_lowercase()),
            false => map_characters(text, |c| self.lower(c)),
        }
    }

    pub(crate) fn upper_all(self, text: &str) -> Result<String> {
        match self == Self::C || text.is_ascii() {
            true => Ok(text.to_ascii_uppercase()),
            false => map_characters(text, |c| self.upper(c)),
        }
    }

    /// Each word with a capital first letter, and no other.
    pub(crate) fn capitalize(self, text: &str) -> Result<String> {
        let mut in_word = false;
        map_characters(text, |c| {
            let converted = if in_word { self.lower(c) } else { self.upper(c) };
            in_word = self.is_alphanumeric(converted);
            converted
        })
    }
}

/// A letter's other case may take more bytes.
fn map_characters(text: &str, convert: impl FnMut(char) -> char) -> Result<String> {
    let converted: String = text.chars().inspect(|_| spend(2)).map(convert).collect();
    check_size(converted.len()).map(|()| converted)
}

#[cfg(test)]
mod tests {
    use super::Ctype::Utf8;

    #[test]
    fn the_tables_are_those_that_stored_indexes_were_built_with() {
        let facts = ('\0'..=char::MAX).flat_map(|c| {
            [Utf8.lower(c).into(), Utf8.upper(c).into(), u64::from(Utf8.is_alphanumeric(c))]
        });
        let sum = facts.fold(0_u64, |sum, fact| sum.wrapping_mul(31).wrapping_add(fact));
        assert_eq!(
            sum, 0x05bc_782d_cc41_3f43,
            "a new version of Unicode needs a new version of `Semantics`"
        );
    }
}
