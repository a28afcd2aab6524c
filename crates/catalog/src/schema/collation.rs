//! The names of the one collation, which compares bytes.

use baton_values::Type;

/// A name that a column or an index was given. It is kept only for dumps, since PostgreSQL's default
/// may be another order, and for the tools that compare schemas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collation {
    Default,
    C,
    Posix,
    UcsBasic,
}

impl Collation {
    pub const ALL: [Self; 4] = [Self::Default, Self::C, Self::Posix, Self::UcsBasic];

    pub fn name(self) -> &'static str {
        match self {
            Self::Default => "default",
            Self::C => "C",
            Self::Posix => "POSIX",
            Self::UcsBasic => "ucs_basic",
        }
    }

    /// The one that a value has if it is declared so.
    pub fn implied(declared: Option<Self>, ty: Type) -> Self {
        let is_name = ty.element().unwrap_or(ty) == Type::Name;
        declared.unwrap_or(if is_name { Self::C } else { Self::Default })
    }
}
