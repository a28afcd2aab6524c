//! `to_number` loses no digit and no sign to a literal in its template, though PostgreSQL's can.

use baton_values::*;

#[test]
fn a_literal_takes_nothing_from_the_amount() {
    let to_number = Function::scalar("to_number", &[Type::Text; 2]).unwrap();
    for (text, template, amount) in [
        ("12\u{a0}345.60", "999 999D99", "12345.60"),
        ("12\u{202f}345.60", "S999\u{a0}999D99", "12345.60"),
        ("12\u{a0}345.67", "99999D99", "12345.67"),
        ("12345.60", "999 999D99", "12345.60"),
        ("123.60", "999 999D99", "123.60"),
        ("1'234'567", "9'999'999", "1234567"),
        ("€-0.05", "\"EUR\"9.99", "-0.05"),
        ("-0.05", "$9.99", "-0.05"),
        ("\u{2212}7", "S9", "-7"),
        ("INV-0042", "\"INV-\"9999", "42"),
        ("Rs. 12.50", "\"Rs.\" 99.99", "12.50"),
        ("2024-0042", "xxxxx9999", "42"),
    ] {
        let read = to_number.call(&NoSession, &[text.into(), template.into()]).unwrap();
        assert_eq!(to_text(&NoSession, Type::Numeric, &read), amount, "{text} as {template}");
    }
}
