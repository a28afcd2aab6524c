//! The catalogs of types, and of the functions and collations that `pg_type` refers to.

use std::sync::LazyLock;

use baton_catalog::{PG_CATALOG, SUPERUSER};
use baton_values::{Category, Oid, Type};

use super::Source;
use super::relations::has_row_type;
use super::table::{Output, row, set};

const DEFAULT_COLLATION: Oid = 100;
const C_COLLATION: Oid = 950;
const FIRST_PROCEDURE: Oid = 8000;
/// Enums' labels have no OIDs of their own, so they are numbered from here as they are listed.
const FIRST_LABEL: Oid = 3 << 30;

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
            (Type::Interval, _) => (false, "d"),
            (_, 1) => (true, "c"),
            (_, 2) => (true, "s"),
            (_, 4) => (true, "i"),
            (_, 8) => (true, "d"),
            _ if ty.element().is_some_and(|element| Self::of(element).align == "d") => (false, "d"),
            _ => (false, "i"),
        };
        let storage = match ty {
            Type::Numeric => "m",
            _ if ty.length() == -1 => "x",
            _ => "p",
        };
        Self { by_value, align, storage }
    }
}

pub fn collation(ty: Type) -> Oid {
    match ty.element().unwrap_or(ty) {
        Type::Name => C_COLLATION,
        scalar if scalar.category() == Category::String => DEFAULT_COLLATION,
        _ => 0,
    }
}

/// The names of a type's input, output, receive and send functions, by which some drivers choose
/// their codecs.
fn codec_names(ty: Type) -> [String; 4] {
    use Type::*;
    let separated = matches!(ty.category(), Category::DateTime | Category::Pseudo)
        || matches!(ty, Array(_) | Enum(_) | Interval | Numeric | Uuid | Json | Jsonb | NodeTree);
    let separator = if separated { "_" } else { "" };
    ["in", "out", "recv", "send"].map(|verb| format!("{}{separator}{verb}", ty.name()))
}

/// The types of those functions' arguments, as `regprocedure` lists them.
fn codec_arguments(ty: Type) -> [String; 4] {
    use Type::*;
    let more = match ty {
        Array(_) | Bpchar | Varchar | Numeric | Time | Timestamp | Timestamptz | Interval
        | Record => ",oid,integer",
        Enum(_) => ",oid",
        _ => "",
    };
    let own = match ty {
        Array(_) => AnyArray,
        Enum(_) => AnyEnum,
        _ => ty,
    };
    [format!("cstring{more}"), own.to_string(), format!("internal{more}"), own.to_string()]
}

/// Each function's name and arguments.
static PROCEDURES: LazyLock<Vec<(String, String)>> = LazyLock::new(|| {
    let types = Type::BUILT_IN.iter().copied().chain([Type::TEXT_ARRAY, Type::Enum(0)]);
    types.flat_map(|ty| codec_names(ty).into_iter().zip(codec_arguments(ty))).collect()
});

fn procedure(oid: Oid) -> Option<&'static (String, String)> {
    PROCEDURES.get(oid.checked_sub(FIRST_PROCEDURE)? as usize)
}

pub fn procedure_signature(oid: Oid) -> Option<String> {
    procedure(oid).map(|(name, arguments)| format!("{name}({arguments})"))
}

/// Whether a list such as `cstring, oid, int4` gives the types of a function's arguments.
pub fn procedure_takes(oid: Oid, arguments: &str) -> bool {
    let spell = |name: &str| match baton_values::parse_type(name) {
        Ok(Some((ty, _))) => ty.to_string(),
        _ => name.trim().to_lowercase(),
    };
    procedure(oid).is_some_and(|(_, own)| arguments.split(',').map(spell).eq(own.split(',')))
}

pub fn procedure_name(oid: Oid) -> Option<&'static str> {
    procedure(oid).map(|(name, _)| name.as_str())
}

pub fn procedure_named(name: &str) -> Option<Oid> {
    (FIRST_PROCEDURE..).zip(&*PROCEDURES).find(|(_, (known, _))| known == name).map(|(oid, _)| oid)
}

pub fn procedures(out: &mut Output) {
    for (oid, (name, _)) in (FIRST_PROCEDURE..).zip(&*PROCEDURES) {
        row!(out, oid = oid, proname = name, pronamespace = PG_CATALOG, proowner = SUPERUSER);
    }
}

/// All of them compare bytes.
pub fn collations(out: &mut Output) {
    for (oid, name) in [(DEFAULT_COLLATION, "default"), (C_COLLATION, "C"), (951, "POSIX")] {
        let locale = Some(name).filter(|_| oid != DEFAULT_COLLATION);
        row!(out, oid = oid, collname = name, collnamespace = PG_CATALOG, collowner = SUPERUSER);
        set!(
            out,
            collprovider = locale.map_or("d", |_| "c"),
            collcollate = locale,
            collctype = locale
        );
    }
}

impl Source<'_> {
    /// The schema and `typname` of a type.
    pub(super) fn type_name(&self, ty: Type) -> (Oid, String) {
        match (ty, ty.element()) {
            (Type::Array(_), Some(element)) => {
                let (schema, name) = self.type_name(element);
                (schema, format!("_{name}"))
            }
            _ => match self.names.directory.enum_type(ty.oid()) {
                Some(found) => (found.schema, found.definition.name.clone()),
                None => (PG_CATALOG, ty.name().into()),
            },
        }
    }

    pub(super) fn types(&self, out: &mut Output) {
        let built_in = Type::BUILT_IN.iter().map(|&ty| (ty, SUPERUSER));
        let enums = self.names.directory.enums.iter().map(|it| (Type::Enum(it.oid), it.owner));
        for (scalar, owner) in built_in.chain(enums) {
            for ty in [scalar].into_iter().chain(scalar.array()) {
                let ((schema, name), layout) = (self.type_name(ty), Layout::of(ty));
                let [input, output, receive, send] = codec_names(ty).map(|it| procedure_named(&it));
                let kind = match ty.category() {
                    Category::Enum => "e",
                    Category::Pseudo | Category::Unknown => "p",
                    _ => "b",
                };
                row!(out, oid = ty.oid(), typname = name, typnamespace = schema, typowner = owner);
                set!(out, typlen = ty.length(), typtype = kind, typispreferred = ty.is_preferred());
                set!(out, typcategory = char::from(ty.category() as u8).to_string());
                set!(
                    out,
                    typelem = ty.element().map_or(0, Type::oid),
                    typcollation = collation(ty)
                );
                set!(out, typarray = ty.array().map_or(0, Type::oid), typbyval = layout.by_value);
                set!(out, typalign = layout.align, typstorage = layout.storage);
                set!(
                    out,
                    typinput = input,
                    typoutput = output,
                    typreceive = receive,
                    typsend = send
                );
            }
        }
        for relation in self.scope.iter().filter(|it| has_row_type(it)) {
            row!(out, oid = relation.oid, typname = &relation.name, typnamespace = relation.schema);
            set!(out, typowner = relation.owner, typrelid = relation.oid, typlen = -1);
            set!(out, typtype = "c", typcategory = "C", typalign = "d", typstorage = "x");
        }
    }

    pub(super) fn enum_labels(&self, out: &mut Output) {
        let mut oids = FIRST_LABEL..;
        for found in &self.names.directory.enums {
            for (order, (_, label)) in (1..).zip(&found.definition.labels) {
                row!(out, oid = oids.next(), enumtypid = found.oid, enumlabel = label.as_str());
                set!(out, enumsortorder = f64::from(order));
            }
        }
    }
}
