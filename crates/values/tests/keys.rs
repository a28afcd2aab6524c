//! Keys sort as their values do, rows come back whole, and no bytes make a decoder panic.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use baton_values::*;
use proptest::prelude::*;

/// Literals of one type, among which equal and nearly equal values are common.
const LITERALS: &[(Type, &str)] = &[
    (Type::Int8, "-?([0-9]{1,18}|25[4-7]|6553[4-7]|[01])"),
    (Type::Numeric, r"-?[019]{1,3}(\.[019]{0,3})?(e-?[0-9]{1,3})?|-?[0-9]{17,42}|NaN|-?Infinity"),
    (Type::Float8, r"-?[01]{1,2}(\.[05])?(e-?[0-9]{1,2})?|NaN|-?Infinity"),
    (Type::Text, "[\x01\x02 aé]{0,4}|a{120,140}"),
    (Type::Bpchar, "[\x01 a]{0,4}"),
    (Type::Bytea, r"\\x(00|01|02|fe|ff){0,4}"),
    (Type::Bool, "t|f"),
    (Type::Varbit, "[01]{0,3}|0{6,9}[01]{0,2}"),
    (Type::Inet, r"(10|128)\.0\.[01]\.[01](/(0|1|8|23))?|(ff)?::[01](/(8|127))?"),
    (Type::Uuid, "[0f]{2}0{29}[0f]"),
    (Type::Date, "(1999|200[01])-0[12]-01( BC)?|-?infinity"),
    (Type::Timestamp, r"(1999|2000)-01-01 00:00:0[01]\.[01]|-?infinity"),
    (Type::Interval, "-?[01] mon -?(0|29|30) day -?(0|24) hour"),
    (Type::Array(Type::Int4.oid()), r"\{((NULL|-?[01]),){0,2}(NULL|[01])\}|\{\}|\[0:0\]=\{1\}"),
    (
        Type::Jsonb,
        r#"null|true|1|1\.0|"a"|\[((null|\[\]|"a?"|1)(,2)?)?\]|\{("(aa|b)":(1|\{\}))?\}"#,
    ),
];

fn value(ty: Type, pattern: &'static str) -> impl Strategy<Value = Value> {
    let present = pattern.prop_map(move |text| parse_text(&NoSession, ty, &text).unwrap());
    prop::option::weighted(0.9, present).prop_map(Value::from)
}

/// Two values of one type.
fn pair() -> impl Strategy<Value = (Value, Value)> {
    prop::sample::select(LITERALS).prop_flat_map(|(ty, text)| (value(ty, text), value(ty, text)))
}

fn order() -> impl Strategy<Value = SortOrder> {
    any::<(bool, bool)>()
        .prop_map(|(descending, nulls_first)| SortOrder { descending, nulls_first })
}

fn key(columns: [(&Value, SortOrder); 2]) -> Vec<u8> {
    let mut key = Vec::new();
    for (value, order) in columns {
        let start = key.len();
        encode_key(value, order, &mut key);
        assert_ne!(key[start], 0xFF);
        assert_eq!(matches!(key[start], 0x00 | 0xFE), value.is_null());
    }
    key
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn keys_sort_as_their_columns_do((a, b) in pair(), (c, d) in pair(), first in order(), second in order()) {
        let expected = first.compare(&a, &b).then(second.compare(&c, &d));
        let (left, right) = (key([(&a, first), (&c, second)]), key([(&b, first), (&d, second)]));
        prop_assert_eq!(left.cmp(&right), expected);
    }

    #[test]
    fn equal_values_hash_alike((a, b) in pair()) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        prop_assert!(a != b || hasher.hash_one(&a) == hasher.hash_one(&b));
    }

    #[test]
    fn a_row_gives_only_the_wanted_columns((a, b) in pair(), (c, _) in pair()) {
        let mut row = Vec::new();
        encode_row([&a, &b, &c], &mut row);
        let untouched = Value::text("untouched");
        let mut out = vec![untouched.clone(); 4];
        prop_assert_eq!(decode_row(&row, |column| column != 1, &mut out), Ok(3));
        prop_assert_eq!(format!("{out:?}"), format!("{:?}", [a, untouched.clone(), c, untouched]));
    }

    #[test]
    fn a_damaged_row_is_an_error_or_another_row((a, b) in pair(), at: prop::sample::Index, byte: u8) {
        let mut row = Vec::new();
        encode_row([&a, &b], &mut row);
        *at.get_mut(&mut row) = byte;
        if let Err(error) = decode_whole_row(&row) {
            prop_assert_eq!(error.state, SqlState::DATA_CORRUPTED);
        }
    }

    #[test]
    fn whatever_binary_input_is_accepted_can_be_printed(
        ty in prop::sample::select(Type::BUILT_IN),
        bytes in prop::collection::vec(prop::sample::select(&[0, 0, 0, 1, 23, 0x7F, 0x80, 0xFF][..]), 0..25),
    ) {
        if let Ok(value) = parse_binary(&NoSession, ty, &bytes) {
            let mut again = Vec::new();
            write_binary(&NoSession, ty, &value, &mut again);
            let copy = parse_binary(&NoSession, ty, &again).unwrap();
            prop_assert_eq!(to_text(&NoSession, ty, &copy), to_text(&NoSession, ty, &value));
        }
    }
}

#[test]
fn the_stored_formats_do_not_change() {
    let values = [Value::Int(-300), Value::Null, "ab".into(), Numeric::new(1250, 2).into()];
    let (mut row, mut key) = (Vec::new(), Vec::new());
    encode_row(&values, &mut row);
    values.iter().for_each(|value| encode_key(value, SortOrder::ASCENDING, &mut key));
    assert_eq!(row, [1, 26, 0xD4, 0xFE, 0, 74, b'a', b'b', 51, 2, 0xE2, 0x04]);
    assert_eq!(key, [0x7D, 0xFE, 0xD4, 0xFE, 0x80, b'a', b'b', 0, 0x81, 0x81, 2, 13, 51, 0]);
}

#[test]
fn a_value_is_three_words() {
    assert_eq!(size_of::<Value>(), 24);
    assert_eq!(size_of::<Result<Value>>(), 24);
}
