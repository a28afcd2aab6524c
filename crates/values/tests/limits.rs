//! Input past a limit is refused, before it costs much memory or stack.

use baton_values::*;

fn call(name: &str, args: &[(Type, Value)]) -> Result<Value> {
    let (types, values): (Vec<_>, Vec<_>) = args.iter().cloned().unzip();
    let function = Function::scalar(name, &types).or_else(|_| Function::operator(name, &types));
    function?.call(&NoSession, &values)
}

fn text(text: &str) -> (Type, Value) {
    (Type::Text, text.into())
}

fn state(result: Result<Value>) -> SqlState {
    result.map(drop).unwrap_err().state
}

#[test]
fn a_string_may_not_outgrow_the_limit() {
    let huge = (Type::Int4, i32::MAX.into());
    let megabyte = "a".repeat(1 << 20);
    for (name, args) in [
        ("repeat", vec![text("ab"), huge.clone()]),
        ("lpad", vec![text("a"), huge]),
        ("format", vec![text("%2000000000s"), text("a")]),
        ("replace", vec![text(&megabyte), text("a"), text(&megabyte)]),
        ("regexp_replace", vec![text(&megabyte), text("a"), text(&megabyte), text("g")]),
    ] {
        assert_eq!(state(call(name, &args)), SqlState::PROGRAM_LIMIT_EXCEEDED, "{name}");
    }
}

#[test]
fn json_may_nest_to_the_limit_and_no_further() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    for ty in [Type::Json, Type::Jsonb] {
        let deepest = parse_text(&NoSession, ty, &nested(MAX_DEPTH)).unwrap();
        let mut row = Vec::new();
        encode_row([&deepest], &mut row);
        assert_eq!(decode_whole_row(&row).unwrap(), std::slice::from_ref(&deepest));
        assert_eq!(
            state(call("jsonb_build_array", &[(ty, deepest)])),
            SqlState::STATEMENT_TOO_COMPLEX
        );
        assert_eq!(
            state(parse_text(&NoSession, ty, &nested(1 << 20))),
            SqlState::STATEMENT_TOO_COMPLEX
        );
    }
}

#[test]
fn records_and_arrays_may_not_double_for_ever() {
    let wrap = |inner| Value::record([("f1".into(), Type::Record)].into(), vec![inner]).checked();
    assert_eq!(
        state((0..30).try_fold(Value::Null, |inner, _| wrap(inner))),
        SqlState::PROGRAM_LIMIT_EXCEEDED
    );

    let start = Value::array(vec!["a".repeat(1 << 20).into()]);
    let double =
        |array: Value| call("||", &[(Type::TEXT_ARRAY, array.clone()), (Type::TEXT_ARRAY, array)]);
    assert_eq!(
        state((0..10).try_fold(start, |array, _| double(array))),
        SqlState::PROGRAM_LIMIT_EXCEEDED
    );
}

#[test]
fn a_regular_expression_that_would_blow_up_is_refused() {
    for pattern in ["(".repeat(10_000), "((a{200}){200}){200}".into()] {
        assert_eq!(
            state(call("~", &[text("a"), text(&pattern)])),
            SqlState::INVALID_REGULAR_EXPRESSION
        );
    }
    assert_eq!(state(call("~", &[text("aa"), text(r"(a)\1")])), SqlState::FEATURE_NOT_SUPPORTED);
}
