//! Users' domains and composite types, and types as declarations name them.

use baton_values::{
    CastContext, Category, Context, NO_TYPMOD, Oid, Result, RowField, RowType, Type, Typmod, Value,
    parse_literal,
};

use super::{Check, Collation, Column, Directory, Header, Relation, StoredSql};

/// A type as a column, a parameter or a variable has it. A domain's values are those of the type at
/// its bottom, which `ty` and `typmod` give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declared {
    pub ty: Type,
    pub typmod: Typmod,
    /// The OID of a domain, which is even, or the next one for its array.
    pub domain: Option<Oid>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Domain {
    pub header: Header,
    /// It may be another domain, whose rules then hold as well.
    pub base: Declared,
    pub collation: Option<Collation>,
    pub not_null: bool,
    pub default: Option<StoredSql>,
    /// Conditions on `VALUE`, in the order of their names.
    pub checks: Vec<Check>,
}

/// What `CREATE TYPE ... AS (...)` makes. As in PostgreSQL, it is a relation without rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Composite {
    pub header: Header,
    pub columns: Vec<Column>,
}

impl Declared {
    /// As the system tables have it.
    pub fn oid(self) -> Oid {
        self.domain.unwrap_or(self.ty.oid())
    }

    /// Likewise. A domain's modifier is shown only with the domain.
    pub fn own_typmod(self) -> Typmod {
        if self.domain.is_some() { NO_TYPMOD } else { self.typmod }
    }

    /// The domain, enum or relation that defines it, if it is a user's type or the array of one.
    pub fn object(self) -> Option<Oid> {
        match (self.domain, self.ty.element().unwrap_or(self.ty)) {
            (Some(domain), _) => Some(domain & !1),
            (None, Type::Enum(oid) | Type::Composite(oid)) => Some(oid),
            (None, _) => None,
        }
    }

    /// That of its items, if it is an array.
    pub fn element(self, directory: &Directory) -> Option<Self> {
        let mut array = self;
        while let Some(domain) = array.domain.and_then(|oid| directory.domain(oid)) {
            array = domain.base;
        }
        Some(Self { ty: array.ty.element()?, domain: array.domain.map(|oid| oid & !1), ..array })
    }

    /// The array of its items' domain, if they have one. That is not itself if it is a domain over that array.
    pub fn array_of_domain(self, directory: &Directory) -> Option<Self> {
        Some(Self { domain: Some(self.element(directory)?.domain? + 1), ..self })
    }

    /// Whether a value of type `from` comes in as input, for [`Declared::read`], even by an explicit cast.
    /// Any other is converted to the base type, and only then fitted to the modifier.
    pub fn takes_as_input(self, from: Type, directory: &Directory) -> bool {
        let is_text = matches!(from.category(), Category::String | Category::Unknown);
        self.typmod != NO_TYPMOD
            && (from == Type::Unknown && self.ty == Type::Interval
                || is_text && self.array_of_domain(directory).is_some())
    }

    /// Reads input under its modifier, which says whether `3` is days or seconds. An item that is too long
    /// is refused, and never cut. A domain's rules are the caller's business.
    pub fn read(self, context: &dyn Context, text: &str) -> Result<Value> {
        parse_literal(context, self.ty, self.typmod, text, CastContext::Assignment)
    }

    /// The same for a cast, which up to release 0.8 applied the modifier afterwards.
    pub fn read_cast(self, context: &dyn Context, text: &str) -> Result<Value> {
        baton_values::revised(context, baton_model::Level::THIRD, self.read(context, text)?, || {
            let value = baton_values::parse_text(context, self.ty, text)?;
            baton_values::apply_typmod(value, self.ty, self.typmod, CastContext::Explicit)
        })
    }

    /// As much of it as a default needs when it is defined. The rest is applied each time that it is used.
    #[must_use]
    pub fn for_default(self, directory: &Directory) -> Self {
        match self.ty {
            _ if !self.takes_as_input(Type::Unknown, directory) => self.ty.into(),
            Type::Interval => Self { domain: None, ..self },
            _ => self.array_of_domain(directory).unwrap_or(self),
        }
    }

    /// Without its modifier, unless that is a domain's.
    #[must_use]
    pub fn unmodified(self) -> Self {
        if self.domain.is_some() { self } else { self.ty.into() }
    }

    /// That of one field of a row type.
    pub fn of_field(row: &RowType, field: usize) -> Self {
        let RowField { typmod, domain, .. } = row.fields[field];
        Self { ty: row.shape[field].1, typmod, domain }
    }
}

impl From<Type> for Declared {
    fn from(ty: Type) -> Self {
        Self::from((ty, NO_TYPMOD))
    }
}

impl From<(Type, Typmod)> for Declared {
    fn from((ty, typmod): (Type, Typmod)) -> Self {
        Self { ty, typmod, domain: None }
    }
}

impl Column {
    pub fn of(name: &str, Declared { ty, typmod, domain }: Declared) -> Self {
        Self { typmod, domain, ..Self::new(name, ty) }
    }

    pub fn declared(&self) -> Declared {
        Declared { ty: self.ty, typmod: self.typmod, domain: self.domain }
    }
}

impl Domain {
    /// What it can't do without: its base type, and the objects in its default.
    pub fn objects(&self) -> impl Iterator<Item = Oid> {
        self.base.object().into_iter().chain(self.default.iter().flat_map(StoredSql::objects))
    }

    /// Whether it or one of its checks depends on an object.
    pub fn refers_to(&self, object: Oid) -> bool {
        let in_checks = self.checks.iter().flat_map(|check| check.expression.objects());
        self.objects().chain(in_checks).any(|needed| needed == object)
    }
}

impl std::ops::Deref for Domain {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.header
    }
}

impl Relation {
    /// The columns that make its row type, dropped ones included. A sequence has no row type.
    pub fn row_columns(&self) -> Option<&[Column]> {
        match self {
            Relation::Table(table) => Some(&table.columns),
            Relation::View(view) => Some(&view.columns),
            Relation::Composite(composite) => Some(&composite.columns),
            Relation::Virtual(table) => Some(&table.columns),
            Relation::Sequence(_) => None,
        }
    }

    pub fn row_type(&self) -> Option<RowType> {
        let live = self.row_columns()?.iter().enumerate().filter(|(_, column)| !column.dropped);
        let shape = live.clone().map(|(_, it)| (it.name.as_str().into(), it.ty)).collect();
        let fields = live
            .map(|(position, it)| RowField {
                position,
                typmod: it.typmod,
                domain: it.domain,
                is_collated_c: it.collation.is_some_and(|it| it != Collation::Default),
            })
            .collect();
        let parent = match self {
            Relation::Table(table) => table.partition_of.as_ref().map(|of| of.parent),
            _ => None,
        };
        Some(RowType {
            oid: self.oid,
            schema: self.schema,
            name: self.name.clone(),
            parent,
            shape,
            fields,
        })
    }
}
