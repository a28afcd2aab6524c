//! The collations, all of which compare bytes.

use baton_values::Type;

/// The default one has the letters of its database's [`baton_values::Ctype`], and the others those of C.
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
