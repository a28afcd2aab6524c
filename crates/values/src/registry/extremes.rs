//! Calls everything in the registry with extreme arguments. A panic would stop a node.

use super::*;
use crate::{CastContext, Function, NO_TYPMOD, NoSession, SetFunction, parse_text, to_text};

/// The types that stand in for a polymorphic parameter.
const ELEMENTS: [Type; 5] = [Type::Int4, Type::Text, Type::Jsonb, Type::Timestamptz, Type::Record];

/// Each type gets the literals that it accepts.
const LITERALS: &str = "|0|1|-1|2|0.5|-32768|2147483647|-2147483648|9223372036854775807|\
    -9223372036854775808|1e308|-1e-308|1e3000|1e-3000|NaN|infinity|-infinity|t|€é|\\|%|%1$*s|(|\
    4714-11-24 BC|294276-12-31 23:59:59.999999|5874897-12-31|24:00|178956970 years|\
    -178956970 years -2147483648 days|9223372036854775807 us|-9223372036854775808 us|{}|[]|null|\
    {NULL}|{0,1}|[2147483645:2147483646]={1,2}|[-2147483648:-2147483648]={1}|{\"a\":[1,{}]}|\
    \"\\ud800\"|week|millennium|epoch|julian|Asia/Tokyo|+167|<+€>1|YYYY DDD|IYYY IDDD|J|HH MS US TZH|\
    FMDDth RM Y,YYY CC W|S0G999D99th|FM.9PR|base64|g|aes|sha1|bf|::/0|::ffff:0:0/97|255.255.255.255|10/8|x1F0|\
    ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff|a*?\\m";

struct Cases {
    random: fastrand::Rng,
    values: HashMap<Type, Vec<Value>>,
}

impl Cases {
    fn value(&mut self, ty: Type) -> Value {
        let values = self.values.entry(ty).or_insert_with(|| {
            let parsed =
                LITERALS.split('|').filter_map(|text| parse_text(&NoSession, ty, text).ok());
            parsed.chain([Value::Null]).collect()
        });
        values[self.random.usize(..values.len())].clone()
    }

    fn values(&mut self, types: &[Type]) -> Vec<Value> {
        types.iter().map(|ty| self.value(*ty)).collect()
    }

    /// Runs `test` many times for each overload, with its name and concrete argument types.
    fn each<B>(&mut self, table: &Table<B>, test: impl Fn(&mut Self, &str, &[Type]) -> Result<()>) {
        for definition in table.by_name.values().flatten() {
            for _ in 0..[1, 40, 150, 400][definition.params.len().min(3)] {
                let element = ELEMENTS[self.random.usize(..ELEMENTS.len())];
                let concrete = definition.params.iter().map(|param| match param {
                    Type::AnyArray | Type::AnyCompatibleArray => element.array().unwrap(),
                    Type::AnyEnum => Type::Enum(crate::FIRST_USER_OID),
                    Type::Any | Type::AnyElement | Type::AnyNonArray | Type::AnyCompatible => {
                        element
                    }
                    other => *other,
                });
                if let Err(error) = test(self, definition.name, &concrete.collect::<Vec<_>>()) {
                    assert!(!error.state.code().starts_with("XX"), "{definition:?}: {error}");
                }
            }
        }
    }
}

/// Whatever is returned must be of its declared type, and so printable in both formats.
fn check(ty: Type, value: Value) {
    if !value.is_null() {
        to_text(&NoSession, ty, &value);
        crate::write_binary(&NoSession, ty, &value, &mut Vec::new());
    }
}

fn cases() -> Cases {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    Cases { random: fastrand::Rng::with_seed(seed), values: HashMap::default() }
}

#[test]
fn no_operator_or_function_panics() {
    for (table, resolve) in [
        (&REGISTRY.operators, Function::operator as fn(&str, &[Type]) -> _),
        (&REGISTRY.scalars, Function::scalar),
        (&crate::EXTENSIONS[0].registry.scalars, Function::of_extension),
        (&crate::EXTENSIONS[3].registry.scalars, Function::of_extension),
    ] {
        cases().each(table, |cases, name, types| {
            let function = resolve(name, types)?;
            function
                .call(&NoSession, &cases.values(types))
                .map(|value| check(function.result, value))
        });
    }
}

#[test]
fn no_set_function_panics() {
    cases().each(&REGISTRY.sets, |cases, name, types| {
        let function = SetFunction::resolve(name, types)?;
        let rows = function.call(&NoSession, &cases.values(types))?;
        rows.take(5).try_for_each(|row| row.map(|value| check(function.result, value)))
    });
}

#[test]
fn no_aggregate_panics() {
    cases().each(&REGISTRY.aggregates, |cases, name, types| {
        let aggregate = Aggregate::resolve(name, types)?;
        let mut state = aggregate.start();
        let mut rows = Vec::from_iter((0..3).map(|_| cases.values(types)));
        rows.retain(|row| !(name.starts_with("percentile") && row[1].is_null()));
        state.expect_rows(rows.len());
        rows.iter().try_for_each(|row| state.update(&NoSession, row))?;
        state.finish().map(|value| check(aggregate.result, value))
    });
}

#[test]
fn no_cast_panics() {
    let mut cases = cases();
    let types = Type::BUILT_IN.iter().flat_map(|ty| [Some(*ty), ty.array()]).flatten();
    for from in types.clone() {
        for cast in types.clone().filter_map(|to| Cast::find(from, to, CastContext::Explicit)) {
            let to = if cast.to == Type::Any { from } else { cast.to };
            for typmod in [NO_TYPMOD, 0, 5].repeat(8) {
                let value = cast.apply(&NoSession, cases.value(from));
                let value = value.and_then(|value| {
                    crate::apply_typmod(value, to, typmod, CastContext::Explicit)
                });
                value.into_iter().for_each(|value| check(to, value));
            }
        }
    }
}

#[test]
fn no_argument_types_make_resolution_panic() {
    for &ty in Type::BUILT_IN {
        for args in [&[ty][..], &[ty, ty], &[ty, Type::Unknown], &[Type::Unknown, ty]] {
            for table in [&REGISTRY.operators, &REGISTRY.scalars] {
                for name in table.by_name.keys() {
                    let chosen = table.resolve(name, args).map(|found| found.1.arg_types);
                    assert!(chosen.is_err() || chosen.is_ok_and(|types| types.len() == args.len()));
                }
            }
        }
    }
}
