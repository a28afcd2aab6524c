//! The catalogs of types, and of the collations that `pg_type` refers to.

use baton_catalog::{Collation, Column, Domain, OperatorClass, PG_CATALOG, Relation, SUPERUSER};
use baton_values::{Category, Oid, Type};

use super::Source;
use super::built_ins::{INNER_TYPES, codec_names, first_procedure_named};
use super::definitions::enclosed;
use super::directory::index_method;
use super::relations::row_type;
use super::table::{Output, row, set};

/// Enums' labels have no OIDs of their own, so they are numbered from here as they are listed.
const FIRST_LABEL: Oid = 3 << 30;

/// An operator class is numbered by adding this to the OID of the type that it orders.
const FIRST_OPERATOR_CLASS: Oid = 10_000;

/// How PostgreSQL would store a type. Tools compare a column's with its type's.
pub struct Layout {
    pub by_value: bool,
    pub align: &'static str,
    pub storage: &'static str,
}

impl Layout {
    pub fn of(ty: Type) -> Self {
        let (by_value, align) = match (ty, ty.length()) {
            (Type::Name | Type::Uuid, _) => (false, "c"),
            (Type::Interval | Type::Composite(_), _) => (false, "d"),
            (_, 1) => (true, "c"),
            (_, 2) => (true, "s"),
            (_, 4) => (true, "i"),
            (_, 8) => (true, "d"),
            _ if ty.element().is_some_and(|element| Self::of(element).align == "d") => (false, "d"),
            _ => (false, "i"),
        };
        let storage = match ty {
            Type::Numeric | Type::Inet | Type::Cidr => "m",
            _ if ty.length() == -1 => "x",
            _ => "p",
        };
        Self { by_value, align, storage }
    }
}

fn collation_oid(collation: Collation) -> Oid {
    match collation {
        Collation::Default => 100,
        Collation::C => 950,
        Collation::Posix => 951,
        Collation::UcsBasic => 962,
    }
}

fn collation(ty: Type) -> Oid {
    match ty.element().unwrap_or(ty) {
        Type::Name => collation_oid(Collation::C),
        scalar if scalar.category() == Category::String => collation_oid(Collation::Default),
        _ => 0,
    }
}

/// All of them compare bytes.
pub fn collations(out: &mut Output) {
    for collation in Collation::ALL {
        let (oid, name) = (collation_oid(collation), collation.name());
        let locale = match collation {
            Collation::Default => None,
            Collation::UcsBasic => Some("C"),
            _ => Some(name),
        };
        row!(out, oid = oid, collname = name, collnamespace = PG_CATALOG, collowner = SUPERUSER);
        set!(
            out,
            collprovider = locale.map_or("d", |_| "c"),
            collcollate = locale,
            collctype = locale
        );
    }
}

/// The type whose operator class an index on `ty` has.
fn ordered_as(ty: Type) -> Type {
    match ty {
        Type::Varchar => Type::Text,
        Type::Cidr => Type::Inet,
        Type::Enum(_) => Type::AnyEnum,
        Type::Composite(_) => Type::Record,
        Type::Array(_) => Type::AnyArray,
        _ => ty,
    }
}

pub fn operator_class(ty: Type) -> Oid {
    FIRST_OPERATOR_CLASS + ordered_as(ty).oid()
}

pub fn named_class(class: OperatorClass) -> Oid {
    match class {
        OperatorClass::Text => 4217,
        OperatorClass::Varchar => 4218,
        OperatorClass::Bpchar => 4219,
        OperatorClass::Array => 9900,
        OperatorClass::Jsonb => 9901,
        OperatorClass::JsonbPath => 9902,
    }
}

/// Each class is alone in a family, which has its OID and its name.
pub fn operator_families(out: &mut Output) {
    for Class { oid, name, is_inverted, .. } in classes() {
        row!(out, oid = oid, opfmethod = index_method(is_inverted), opfname = name);
        set!(out, opfnamespace = PG_CATALOG, opfowner = SUPERUSER);
    }
}

pub fn operator_classes(out: &mut Output) {
    for Class { oid, name, input, is_inverted, is_default } in classes() {
        row!(out, oid = oid, opcmethod = index_method(is_inverted), opcname = name);
        set!(out, opcnamespace = PG_CATALOG, opcowner = SUPERUSER, opcfamily = oid);
        set!(out, opcintype = input.oid(), opcdefault = is_default);
    }
}

struct Class {
    oid: Oid,
    name: String,
    input: Type,
    is_inverted: bool,
    is_default: bool,
}

/// Each type has one order, which all of its classes give.
fn classes() -> impl Iterator<Item = Class> {
    let has_class = |ty: &&Type| match ty {
        Type::AnyEnum | Type::AnyArray | Type::Record => true,
        _ => {
            ty.is_ordered()
                && ordered_as(**ty) == **ty
                && !matches!(ty.category(), Category::Pseudo | Category::Unknown)
        }
    };
    let orders = Type::BUILT_IN.iter().filter(has_class).map(|&input| Class {
        oid: operator_class(input),
        name: format!("{}_ops", input.name().trim_start_matches("any")),
        input,
        is_inverted: false,
        is_default: true,
    });
    orders.chain(OperatorClass::ALL.map(|class| Class {
        oid: named_class(class),
        name: class.name().into(),
        input: class.input(),
        is_inverted: class.is_inverted(),
        is_default: class.is_default(),
    }))
}

impl Source<'_> {
    pub(super) fn collation_of(&self, column: &Column) -> Oid {
        let named =
            column.collation.or_else(|| self.names.directory.collation_of(column.declared()));
        named.map_or_else(|| collation(column.ty), collation_oid)
    }

    /// The schema and `typname` of a type.
    pub(super) fn type_name(&self, oid: Oid) -> (Oid, String) {
        match (Type::from_oid(oid).unwrap_or(Type::Unknown), self.names.users_type(oid)) {
            (Type::Array(element), _) => {
                let (schema, name) = self.type_name(element);
                let is_type = |name: &str| self.names.find_type(&[schema], name).is_some();
                (schema, baton_catalog::array_name(&name, is_type))
            }
            (_, Some((schema, name))) => (schema, name.into()),
            (built_in, None) => (PG_CATALOG, built_in.name().into()),
        }
    }

    pub(super) fn types(&self, out: &mut Output) {
        let directory = &self.names.directory;
        let built_in = Type::BUILT_IN.iter().filter(|_| self.is_first).map(|&ty| (ty, SUPERUSER));
        let enums = self.share(&directory.enums).map(|it| (Type::Enum(it.oid), it.owner));
        let (system, users): (Vec<_>, Vec<_>) = (self.scope.iter())
            .filter(|it| row_type(it).is_some())
            .partition(|it| matches!(it, Relation::Virtual(_)));
        let rows = users.iter().map(|it| (Type::Composite(it.oid), it.owner));
        for (scalar, owner) in built_in.chain(enums).chain(rows) {
            for ty in [scalar].into_iter().chain(scalar.array()) {
                self.start_type_row(ty.oid(), ty, owner, out);
                set!(out, typrelid = ty.relation().filter(|_| ty.is_row()).unwrap_or(0));
            }
        }
        for table in system {
            self.start_type_row(table.oid, Type::Composite(table.oid), table.owner, out);
            set!(out, typrelid = table.oid, typarray = 0);
        }
        for (oid, name) in INNER_TYPES.into_iter().filter(|_| self.is_first) {
            self.start_type_row(Type::Void.oid(), Type::Void, SUPERUSER, out);
            set!(out, oid = oid, typname = name);
        }
        for domain @ Domain { base, .. } in self.share(&directory.domains) {
            let collation = domain.collation.map_or_else(|| collation(base.ty), collation_oid);
            let default = self.domain_default_text(domain);
            self.start_type_row(domain.oid, base.ty, domain.owner, out);
            set!(out, typtype = "d", typbasetype = base.oid(), typnotnull = domain.not_null);
            set!(out, typelem = 0, typarray = domain.oid + 1, typispreferred = false);
            set!(
                out,
                typtypmod = base.own_typmod(),
                typndims = i32::from(base.ty.element().is_some())
            );
            set!(
                out,
                typcollation = collation,
                typdefault = default.as_deref().map(enclosed),
                typdefaultbin = self.tree(|| self.domain_default_text(domain))
            );
            let array = base.ty.array().unwrap_or(base.ty);
            self.start_type_row(domain.oid + 1, array, domain.owner, out);
            set!(out, typelem = domain.oid, typcollation = collation);
        }
    }

    /// The values of the type with this OID are those of `ty`.
    fn start_type_row(&self, oid: Oid, ty: Type, owner: Oid, out: &mut Output) {
        let ((schema, name), layout) = (self.type_name(oid), Layout::of(ty));
        let [input, output, receive, send] = codec_names(ty).map(|it| first_procedure_named(&it));
        let kind = match ty.category() {
            Category::Composite => "c",
            Category::Enum => "e",
            Category::Pseudo | Category::Unknown => "p",
            _ => "b",
        };
        row!(out, oid = oid, typname = name, typnamespace = schema, typowner = owner);
        set!(out, typlen = ty.length(), typtype = kind, typispreferred = ty.is_preferred());
        set!(out, typcategory = char::from(ty.category() as u8).to_string());
        set!(out, typelem = ty.element().map_or(0, Type::oid), typcollation = collation(ty));
        set!(out, typarray = ty.array().map_or(0, Type::oid), typbyval = layout.by_value);
        set!(out, typalign = layout.align, typstorage = layout.storage);
        set!(out, typinput = input, typoutput = output, typreceive = receive, typsend = send);
    }

    pub(super) fn enum_labels(&self, out: &mut Output) {
        let enums = &self.names.directory.enums;
        let earlier = enums.iter().take(self.places.start).map(|it| it.definition.labels.len());
        let mut oids = FIRST_LABEL + earlier.sum::<usize>() as Oid..;
        for found in self.share(enums) {
            for (order, (_, label)) in (1..).zip(&found.definition.labels) {
                row!(out, oid = oids.next(), enumtypid = found.oid, enumlabel = label.as_str());
                set!(out, enumsortorder = f64::from(order));
            }
        }
    }
}
