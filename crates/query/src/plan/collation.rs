//! The collation that an expression derives from its parts. All collations sort alike, so it decides
//! only which characters are letters.

use baton_catalog::Collation;
use baton_values::{Ctype, Type};

use super::Expr;

/// Where several meet, the greatest prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Collated {
    /// It comes from a `COLLATE` clause in the expression itself.
    pub is_explicit: bool,
    /// It is not the database's.
    pub is_c: bool,
}

impl Collated {
    pub fn implied(declared: Option<Collation>, ty: Type) -> Self {
        Self { is_explicit: false, is_c: Collation::implied(declared, ty) != Collation::Default }
    }

    /// That of those which have one.
    fn of<'e>(parts: impl IntoIterator<Item = &'e Expr>) -> Option<Self> {
        let has_one = |part: &&Expr| part.ty.is_collatable() || part.collation.is_explicit;
        parts.into_iter().filter(has_one).map(|part| part.collation).max()
    }

    /// That of a value of this type that is computed from these.
    pub fn derived<'e>(ty: Type, parts: impl IntoIterator<Item = &'e Expr>) -> Self {
        ty.is_collatable().then(|| Self::of(parts)).flatten().unwrap_or(Self::implied(None, ty))
    }

    /// For a function of these arguments.
    pub fn ctype(args: &[Expr], database: Ctype) -> Ctype {
        if Self::of(args).is_some_and(|it| it.is_c) { Ctype::C } else { database }
    }

    /// As the column of a subquery has it.
    #[must_use]
    pub fn implicit(self) -> Self {
        Self { is_explicit: false, ..self }
    }
}

impl Expr {
    #[must_use]
    pub fn collated(self, collation: Collated) -> Self {
        Self { collation, ..self }
    }
}
