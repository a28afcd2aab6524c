//! Functions about values of any type, and about enums.

use crate::Type::{Any, AnyArray, AnyEnum, Int4, RegType};
use crate::context::enum_value;
use crate::registry::{Call, Registry};
use crate::{Cast, CastContext, Category, Result, Type, Value, Volatility, sql_error};

/// The positions of the labels of the first argument's enum, in order.
fn labels(c: &Call<'_>) -> Vec<i64> {
    let found = c.cx.enum_type(c.types[0].oid());
    if found.is_none() {
        c.cx.note_missing_label(c.types[0].oid());
    }
    found.iter().flat_map(|found| &found.labels).map(|label| label.0).collect()
}

fn end_label(c: &Call<'_>, label: Option<&i64>) -> Result<Value> {
    let empty = || sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the enum has no values");
    enum_value(c.cx, c.types[0].oid(), *label.ok_or_else(empty)?)
}

fn label_array(c: &Call<'_>, labels: Vec<i64>) -> Result<Value> {
    let values = labels.into_iter().map(|label| enum_value(c.cx, c.types[0].oid(), label));
    Ok(Value::array(values.collect::<Result<_>>()?))
}

/// Casts that are written as calls, such as `date(created_at)`.
fn casts(r: &mut Registry) {
    use crate::Type::*;
    for to in [Bool, Int2, Int4, Int8, Float4, Float8, Text, Name, Oid, Date, Timestamptz, Uuid] {
        let sources = Type::BUILT_IN.iter().filter(|from| from.category() != Category::Pseudo);
        for cast in sources.filter_map(|from| Cast::find(*from, to, CastContext::Explicit)) {
            r.add(to.name(), &[cast.from], to, move |c| c.cast(0, to))
                .stable_if(cast.volatility() == Volatility::Stable);
        }
    }
}

/// `int8send` and its kin, which give a value's binary form.
fn senders(r: &mut Registry) {
    let scalars = Type::BUILT_IN.iter().copied().filter(|ty| ty.category() != Category::Pseudo);
    let families =
        [(Type::TEXT_ARRAY, AnyArray), (Type::Enum(0), AnyEnum), (Type::Record, Type::Record)];
    for (named_after, ty) in scalars.map(|ty| (ty, ty)).chain(families) {
        let name = named_after.codec_name("send");
        if crate::Postgres::Function.has(&name) {
            r.add(name.leak(), &[ty], Type::Bytea, |c| {
                let mut bytes = Vec::new();
                crate::write_binary(c.cx, c.types[0], &c.args[0], &mut bytes);
                crate::check_size(bytes.len()).map(|()| bytes)
            })
            .stable_if(matches!(ty.category(), Category::Pseudo | Category::String));
        }
    }
}

fn require_current(c: &Call<'_>) -> Result<bool> {
    if c.args[0].is_true() {
        return Ok(true);
    }
    let message = format!("a value of generated column \"{}\" is out of date", c.str(1));
    Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
        .with_detail("An earlier release computed it, and other rows may refer to it.")
        .with_hint("Update the rows that `baton check` names with SET column = DEFAULT."))
}

pub fn register(r: &mut Registry) {
    r.add(crate::REQUIRE_CURRENT, &[Type::Bool, Type::Text], Type::Bool, require_current);
    casts(r);
    senders(r);
    r.lacks("timestamptz", &[Type::Date, Type::Time]);
    r.lacks("timestamptz", &[Type::Timestamptz, Int4]);
    r.lacks("length", &[Type::Bytea, Type::Name]);
    r.add("pg_typeof", &[Any], RegType, |c| Ok(c.types[0].oid())).takes_nulls().stable();
    for (name, null) in [("num_nulls", true), ("num_nonnulls", false)] {
        r.add(name, &[Any], Int4, move |c| {
            Ok(c.args.iter().filter(|arg| arg.is_null() == null).count() as i64)
        })
        .variadic()
        .takes_nulls();
    }
    r.add("enum_first", &[AnyEnum], AnyEnum, |c| end_label(c, labels(c).first()))
        .takes_nulls()
        .stable();
    r.add("enum_last", &[AnyEnum], AnyEnum, |c| end_label(c, labels(c).last()))
        .takes_nulls()
        .stable();
    r.add("enum_range", &[AnyEnum], AnyArray, |c| label_array(c, labels(c))).takes_nulls().stable();
    r.add("enum_range", &[AnyEnum; 2], AnyArray, |c| {
        let mut labels = labels(c);
        labels.retain(|label| {
            let label = Value::Enum(*label);
            c.optional(0).is_none_or(|first| *first <= label) && label <= c.args[1]
        });
        label_array(c, labels)
    })
    .takes_nulls()
    .stable();
}
