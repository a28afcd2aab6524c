//! The forms in which PostgreSQL shows an expression, where tools know no other. Rails, for one,
//! leaves a default out of its copy of the schema unless it recognizes the text.

use baton_values::{KeywordClass, Numeric, Result};

use crate::ast::{Expr, Literal};
use crate::lexer::{Kind, tokenize};

/// The words that stand for a value.
const VALUES: &str = "current_catalog current_date current_role current_schema current_timestamp \
    current_user localtime localtimestamp session_user user";

/// The same expression with functions in lower case and `CURRENT_DATE` and its like in upper case.
/// If all of it is a literal of some type, that type comes last, and a number has no exponent.
pub fn in_usual_form(sql: &str) -> Result<String> {
    if let Ok(Expr::Literal(Literal::Number(text))) = crate::expression(sql)
        && text.contains(['.', 'e', 'E'])
        && let Ok(number) = Numeric::parse(&text)
    {
        let digits = number.to_string();
        return Ok(if digits.contains('.') { digits } else { format!("'{digits}'::numeric") });
    }
    if !sql.starts_with('\'')
        && let Expr::Cast(value, ty) = crate::expression(sql)?
        && let Expr::Literal(Literal::String(text, _)) = *value
    {
        return Ok(format!("'{}'::{ty}", text.replace("'", "''")));
    }
    let mut shown = sql.to_owned();
    for token in tokenize(sql)? {
        let bytes = token.span.bytes();
        if VALUES.split(' ').any(|word| word == token.bare()) {
            shown[bytes].make_ascii_uppercase();
        } else if token.kind == Kind::Word(KeywordClass::Unreserved)
            && sql[bytes.end..].starts_with('(')
        {
            shown[bytes].make_ascii_lowercase();
        }
    }
    Ok(shown)
}
