//! Checks expressions against the answers that PostgreSQL 15 gave, as `cases/record.sh` kept them.
//!
//! A case is `expression => type: value`, or `expression => ERROR sqlstate`. An aggregate takes
//! its inputs from arrays, and a set-returning function's rows are shown as an array.

use std::sync::Arc;

use baton_syntax::ast::{self, Expr, Literal};
use baton_values::*;

const MOOD: Type = Type::Enum(FIRST_USER_OID);

/// The session of `record.sh`.
struct Session;

impl Context for Session {
    fn time_zone(&self) -> TimeZone {
        TimeZone::parse("America/New_York").unwrap()
    }

    fn transaction_time(&self) -> i64 {
        0
    }

    fn statement_time(&self) -> i64 {
        0
    }

    fn clock_time(&self) -> i64 {
        0
    }

    fn random_u64(&self) -> u64 {
        0
    }

    fn enum_type(&self, _: Oid) -> Option<Arc<EnumType>> {
        let mut mood = EnumType { name: "mood".into(), labels: Vec::new() };
        for (index, label) in [(0, "happy"), (0, "sad"), (1, "ok")] {
            mood.insert(index, label).unwrap();
        }
        Some(Arc::new(mood))
    }
}

type Typed = (Type, Value);

fn cast((from, value): Typed, to: Type, context: CastContext) -> Result<Value> {
    let cast = Cast::find(from, to, context);
    cast.ok_or_else(|| sql_error!(CANNOT_COERCE, "no cast"))?.apply(&Session, value)
}

fn coerce(args: Vec<Typed>, types: &[Type]) -> Result<Vec<Value>> {
    args.into_iter().zip(types).map(|(arg, ty)| cast(arg, *ty, CastContext::Implicit)).collect()
}

fn evaluate_all<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Result<(Vec<Typed>, Vec<Type>)> {
    let args: Vec<_> = exprs.into_iter().map(evaluate).collect::<Result<_>>()?;
    let types = args.iter().map(|arg| arg.0).collect();
    Ok((args, types))
}

fn apply(
    resolve: fn(&str, &[Type]) -> Result<Function>,
    name: &str,
    args: &[&Expr],
) -> Result<Typed> {
    let (args, types) = evaluate_all(args.iter().copied())?;
    let function = resolve(name, &types)?;
    Ok((function.result, function.call(&Session, &coerce(args, &function.arg_types)?)?))
}

fn aggregate(name: &str, args: &[&Expr]) -> Result<Typed> {
    let (arrays, types) = evaluate_all(args.iter().copied())?;
    let types: Vec<_> = types.iter().map(|ty| ty.element().unwrap()).collect();
    let aggregate = Aggregate::resolve(name, &types)?;
    let mut state = aggregate.start();
    for row in 1..=arrays[0].1.as_array().upper() {
        let items = arrays.iter().map(|array| subscript(&array.1, &row.into()));
        let args = coerce(types.iter().copied().zip(items).collect(), &aggregate.arg_types)?;
        state.update(&Session, &args)?;
    }
    Ok((aggregate.result, state.finish()?))
}

fn rows(name: &str, args: &[&Expr]) -> Result<Typed> {
    let (args, types) = evaluate_all(args.iter().copied())?;
    let function = SetFunction::resolve(name, &types)?;
    let rows = function.call(&Session, &coerce(args, &function.arg_types)?)?;
    let text = Cast::find(function.result, Type::Text, CastContext::Explicit).unwrap();
    let rows = rows.map(|row| text.apply(&Session, row?)).collect::<Result<_>>()?;
    Ok((Type::TEXT_ARRAY, Value::array(rows)))
}

fn call(call: &ast::Call) -> Result<Typed> {
    let (name, args) = (&call.name.name, call.args.iter().collect::<Vec<_>>());
    match function_kind(name) {
        Some(FunctionKind::Aggregate) => aggregate(name, &args),
        Some(FunctionKind::Set) => rows(name, &args),
        _ => apply(Function::scalar, name, &args),
    }
}

fn evaluate(expr: &Expr) -> Result<Typed> {
    match expr {
        Expr::Nested(inner) => evaluate(inner),
        Expr::Literal(Literal::Null) => Ok((Type::Unknown, Value::Null)),
        Expr::Literal(Literal::Bool(truth)) => Ok((Type::Bool, (*truth).into())),
        Expr::Literal(Literal::Number(digits)) => parse_number_literal(digits),
        Expr::Literal(Literal::String(text, _)) => Ok((Type::Unknown, text.clone().into())),
        Expr::Cast(expr, ty) => {
            let name = ty.to_string();
            let (ty, typmod) = match name.as_str() {
                "mood" => (MOOD, NO_TYPMOD),
                "mood[]" => (MOOD.array().unwrap(), NO_TYPMOD),
                name => parse_type(name)?.unwrap(),
            };
            let explicit = CastContext::Explicit;
            let value = match evaluate(expr)? {
                (Type::Unknown, Value::Text(text)) => {
                    parse_literal(&Session, ty, typmod, &text, explicit)
                }
                typed => apply_typmod(cast(typed, ty, explicit)?, ty, typmod, explicit),
            };
            Ok((ty, value?))
        }
        Expr::Array(array) => {
            let (items, types) = evaluate_all(array)?;
            let ty = common_type("ARRAY", &types)?;
            Ok((ty.array().unwrap(), Value::array(coerce(items, &vec![ty; types.len()])?)))
        }
        Expr::Row { fields, .. } => {
            let (fields, types) = evaluate_all(fields)?;
            let shape = types.iter().zip(1..).map(|(ty, n)| (format!("f{n}").into(), *ty));
            Ok((Type::Record, Value::record(shape.collect(), coerce(fields, &types)?)))
        }
        Expr::Prefix(operator, operand) => apply(Function::operator, operator, &[operand]),
        Expr::Binary(left, operator, right) => apply(Function::operator, operator, &[left, right]),
        Expr::Call(function) => call(function),
        other => panic!("the test can't evaluate {other:?}"),
    }
}

/// Every value must also come back whole from the binary format and from a stored row.
fn check_round_trips(ty: Type, value: &Value) {
    let mut row = Vec::new();
    encode_row([value], &mut row);
    let mut copies = decode_whole_row(&row).unwrap();
    if !matches!(ty.element().unwrap_or(ty), Type::Record) {
        let mut wire = Vec::new();
        write_binary(&Session, ty, value, &mut wire);
        copies.extend(parse_binary(&Session, ty, &wire));
    }
    for copy in &copies {
        assert_eq!(copy, value);
        assert_eq!(to_text(&Session, ty, copy), to_text(&Session, ty, value));
    }
}

fn answer(sql: &str) -> String {
    match baton_syntax::expression(sql).and_then(|expr| evaluate(&expr)) {
        Err(error) => format!("ERROR {}", error.state),
        Ok((ty, Value::Null)) => format!("{} NULL", format_type(&Session, ty, NO_TYPMOD)),
        Ok((ty, value)) => {
            check_round_trips(ty, &value);
            let text = to_text(&Session, ty, &value).replace('\n', "\\n").replace('\r', "\\r");
            format!("{}: {text};", format_type(&Session, ty, NO_TYPMOD))
        }
    }
}

#[test]
fn expressions_mean_what_they_mean_in_postgresql() {
    let folder = std::env::var("BATON_CASES").unwrap_or("tests/cases".into());
    let (mut checked, mut wrong) = (0, 0);
    for entry in std::fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_none_or(|extension| extension != "txt") {
            continue;
        }
        for case in std::fs::read_to_string(path).unwrap().lines() {
            let (sql, expected) = case.split_once(" => ").unwrap();
            let actual = answer(sql);
            checked += 1;
            if actual != expected {
                wrong += 1;
                println!("{case}  BUT  {actual}");
            }
        }
    }
    assert!(checked > 0 && wrong == 0, "{wrong} of {checked} cases differ");
}

#[test]
fn a_unit_that_runs_into_a_number_is_refused() {
    assert!(baton_values::Interval::parse(":day1", -1).is_err(), "it is taken for an interval");
}

#[test]
fn a_number_that_runs_into_a_slash_is_refused() {
    assert!(baton_values::Interval::parse("2/day", -1).is_err(), "it is taken for an interval");
}

/// PostgreSQL refuses these, but a routine or a text from release 0.7 may have them.
#[test]
fn fields_that_run_together_keep_their_meaning() {
    let read = |text| baton_values::Value::from(baton_values::Interval::parse(text, -1).unwrap());
    assert_eq!(read("1day2hours"), read("1 day 2 hours"));
    assert_eq!(read("1 hr-30 min"), read("30 min"));
}
