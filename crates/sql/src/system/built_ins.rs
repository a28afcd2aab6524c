//! The catalogs of functions, operators and casts. They list what Baton has, under OIDs of its own.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use baton_catalog::{PG_CATALOG, SUPERUSER};
use baton_values::{BuiltIn, Cast, CastContext, Category, FunctionKind, Oid, Type, Volatility};

use super::pinned;
use super::table::{Output, row, set, vector};

/// The language that they are written in.
pub const INTERNAL: Oid = 12;

/// Codecs and handlers take and give these types, which no SQL value can have.
pub const INNER_TYPES: [(Oid, &str); 5] = [
    (2275, "cstring"),
    (2281, "internal"),
    (269, "table_am_handler"),
    (325, "index_am_handler"),
    (2280, "language_handler"),
];

/// A type's OID and name.
type TypeName = (Oid, String);

fn named(ty: Type) -> TypeName {
    (ty.oid(), ty.to_string())
}

pub struct Procedure {
    pub name: String,
    params: Vec<TypeName>,
    result: TypeName,
    kind: &'static str,
    returns_set: bool,
    variadic: bool,
    strict: bool,
    volatility: Volatility,
}

impl Procedure {
    fn new(name: &str, kind: &'static str, params: &[Type], result: Type) -> Self {
        Self {
            name: name.to_owned(),
            params: params.iter().copied().map(named).collect(),
            result: named(result),
            kind,
            returns_set: false,
            variadic: false,
            strict: kind != "a",
            volatility: Volatility::Immutable,
        }
    }

    /// As `regprocedure` shows it.
    pub fn signature(&self) -> String {
        format!("{}({})", self.name, self.arguments(","))
    }

    pub fn arguments(&self, separator: &str) -> String {
        self.params.iter().map(|(_, name)| name.as_str()).collect::<Vec<_>>().join(separator)
    }

    pub fn result(&self) -> String {
        format!("{}{}", if self.returns_set { "SETOF " } else { "" }, self.result.1)
    }
}

/// The names of a type's input, output, receive and send functions, by which some drivers choose
/// their codecs.
pub fn codec_names(ty: Type) -> [String; 4] {
    ["in", "out", "recv", "send"].map(|verb| ty.codec_name(verb))
}

fn codecs(ty: Type) -> impl Iterator<Item = Procedure> {
    use Type::*;
    let (more, own): (&[Type], _) = match ty {
        Array(_) => (&[Oid, Int4], AnyArray),
        Enum(_) => (&[Oid], AnyEnum),
        Bit | Varbit | Bpchar | Varchar | Numeric | Time | Timestamp | Timestamptz | Interval
        | Record => (&[Oid, Int4], ty),
        _ => (&[], ty),
    };
    let [cstring, internal, ..] = inner_types();
    let [input, output, receive, send] = codec_names(ty);
    let reader = |name: &str, source| {
        let mut reader = Procedure::new(name, "f", more, own);
        reader.params.insert(0, source);
        reader
    };
    let writer = |name: &str| Procedure::new(name, "f", &[own], Bytea);
    let output = Procedure { result: cstring.clone(), ..writer(&output) };
    [reader(&input, cstring), output, reader(&receive, internal), writer(&send)].into_iter()
}

fn inner_types() -> [TypeName; 5] {
    INNER_TYPES.map(|(oid, name)| (oid, name.to_owned()))
}

/// What `pg_am` and `pg_language` refer to.
fn handlers() -> [Procedure; 4] {
    let [_, internal, table, index, language] = inner_types();
    [
        ("heap_tableam_handler", vec![internal.clone()], table),
        ("bthandler", vec![internal.clone()], index.clone()),
        ("ginhandler", vec![internal], index),
        ("plpgsql_call_handler", vec![], language),
    ]
    .map(|(name, params, result)| Procedure {
        params,
        result,
        volatility: Volatility::Volatile,
        ..Procedure::new(name, "f", &[], Type::Void)
    })
}

fn window_functions() -> impl Iterator<Item = Procedure> {
    use Type::*;
    let all: [(&[&str], &[Type], Type); 6] = [
        (&["row_number", "rank", "dense_rank"], &[], Int8),
        (&["percent_rank", "cume_dist"], &[], Float8),
        (&["ntile"], &[Int4], Int4),
        (&["lag", "lead", "first_value", "last_value"], &[AnyElement], AnyElement),
        (&["lag", "lead", "nth_value"], &[AnyElement, Int4], AnyElement),
        (&["lag", "lead"], &[AnyCompatible, Int4, AnyCompatible], AnyCompatible),
    ];
    all.into_iter().flat_map(|(names, params, result)| {
        names.iter().map(move |name| Procedure::new(name, "w", params, result))
    })
}

static PROCEDURES: LazyLock<BTreeMap<Oid, Procedure>> = LazyLock::new(|| {
    let types = Type::BUILT_IN.iter().copied().chain([Type::TEXT_ARRAY, Type::Enum(0)]);
    let codecs: Vec<_> = types.flat_map(codecs).collect();
    let mut all: Vec<_> = window_functions().chain(handlers()).collect();
    for kind in [FunctionKind::Scalar, FunctionKind::Set, FunctionKind::Aggregate] {
        let letter = if kind == FunctionKind::Aggregate { "a" } else { "f" };
        all.extend(BuiltIn::functions(kind).into_iter().map(|it| Procedure {
            returns_set: kind == FunctionKind::Set,
            variadic: it.variadic,
            strict: it.strict && kind != FunctionKind::Aggregate,
            volatility: it.volatility,
            ..Procedure::new(it.name, letter, &it.params, it.result)
        }));
    }
    all.extend(crate::environment::Environment::all_functions().map(|it| Procedure {
        strict: it.strict,
        volatility: it.volatility,
        ..Procedure::new(it.name, "f", it.params, it.result)
    }));

    all.sort_by(|a, b| (&a.name, &a.params).cmp(&(&b.name, &b.params)));
    all.dedup_by(|a, b| (&a.name, &a.params) == (&b.name, &b.params));
    // Some of the codecs are functions that can be called too.
    all.retain(|it| codecs.iter().all(|codec| codec.name != it.name));
    let oid = |it: &Procedure| pinned::function(&it.name, it.params.iter().map(|(ty, _)| *ty));
    all.into_iter().chain(codecs).map(|it| (oid(&it), it)).collect()
});

pub fn procedure(oid: Oid) -> Option<&'static Procedure> {
    PROCEDURES.get(&oid)
}

fn overloads(name: &str) -> impl Iterator<Item = (Oid, &'static Procedure)> {
    PROCEDURES.iter().filter(move |(_, it)| it.name == name).map(|(oid, it)| (*oid, it))
}

/// The first function of this name, which for a codec is the only one.
pub fn first_procedure_named(name: &str) -> Option<Oid> {
    overloads(name).next().map(|(oid, _)| oid)
}

/// Each overload's OID, with those of its arguments' types.
pub fn inputs_of(name: &str) -> impl Iterator<Item = (Oid, Vec<Oid>)> {
    overloads(name).map(|(oid, it)| (oid, it.params.iter().map(|(ty, _)| *ty).collect()))
}

pub fn codec_type(name: &str) -> Option<Oid> {
    INNER_TYPES.iter().find(|(_, known)| known.eq_ignore_ascii_case(name)).map(|(oid, _)| *oid)
}

pub fn volatility_code(volatility: Volatility) -> &'static str {
    match volatility {
        Volatility::Immutable => "i",
        Volatility::Stable => "s",
        Volatility::Volatile => "v",
    }
}

pub fn procedures(is_wanted: impl Fn(Oid, &str) -> bool, out: &mut Output) {
    for (&oid, it) in PROCEDURES.iter().filter(|(oid, it)| is_wanted(**oid, &it.name)) {
        let volatility = volatility_code(it.volatility);
        row!(out, oid = oid, proname = &it.name, pronamespace = PG_CATALOG, proowner = SUPERUSER);
        set!(out, prolang = INTERNAL, prosrc = &it.name, prokind = it.kind);
        set!(out, proisstrict = it.strict, proretset = it.returns_set, provolatile = volatility);
        set!(out, pronargs = it.params.len(), prorettype = it.result.0);
        set!(out, proargtypes = vector(it.params.iter().map(|(oid, _)| *oid)));
        set!(out, provariadic = it.params.last().filter(|_| it.variadic).map_or(0, |it| it.0));
    }
}

pub fn operators(out: &mut Output) {
    let mut all = BuiltIn::operators();
    all.sort_by_cached_key(|it| (it.name, it.params.iter().map(|ty| ty.oid()).collect::<Vec<_>>()));
    for BuiltIn { name, params, result, .. } in all {
        let (kind, left, right) = match params[..] {
            [left, right] => ("b", left.oid(), right.oid()),
            _ => ("l", 0, params[0].oid()),
        };
        let oid = pinned::operator(left, name, right);
        row!(out, oid = oid, oprname = name, oprnamespace = PG_CATALOG, oprowner = SUPERUSER);
        set!(out, oprkind = kind, oprleft = left, oprright = right, oprresult = result.oid());
    }
}

/// As in PostgreSQL, the casts that every type has to and from text are not listed.
pub fn casts(out: &mut Output) {
    use CastContext::*;
    let is_real = |ty: &&Type| !matches!(ty.category(), Category::Pseudo | Category::Unknown);
    let types = Type::BUILT_IN.iter().filter(is_real).copied();
    let is_string = |ty: Type| ty.category() == Category::String;
    let pairs = types.clone().flat_map(|from| types.clone().map(move |to| (from, to)));
    for (from, to) in pairs.filter(|(from, to)| from != to) {
        let allows = |&(context, _): &(_, &str)| Cast::find(from, to, context).is_some();
        match [(Implicit, "i"), (Assignment, "a"), (Explicit, "e")].into_iter().find(allows) {
            Some((Assignment, _)) if is_string(to) => {}
            Some((Explicit, _)) if is_string(from) => {}
            Some((_, context)) => {
                let oid = pinned::cast(from.oid(), to.oid());
                row!(out, oid = oid, castsource = from.oid(), casttarget = to.oid());
                set!(out, castcontext = context, castmethod = "f");
            }
            None => {}
        }
    }
}
