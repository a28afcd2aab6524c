//! `pg_lsn`, a position in the change feed.

use crate::Type::{Numeric as Number, PgLsn};
use crate::registry::{Call, Registry};
use crate::{Numeric, Result, Value, sql_error};

pub(crate) fn parse(text: &str) -> Option<Value> {
    let half = |it: &str| {
        let is_hex = it.len() <= 8 && it.bytes().all(|digit| digit.is_ascii_hexdigit());
        u64::from_str_radix(it, 16).ok().filter(|_| is_hex)
    };
    let (high, low) = text.split_once('/')?;
    Some(Value::Xid8(half(high)? << 32 | half(low)?))
}

pub(crate) fn spell(position: u64) -> String {
    format!("{:X}/{:X}", position >> 32, position as u32)
}

fn shift(position: &Value, bytes: &Value, sign: i128) -> Result<Value> {
    let bytes = bytes.as_numeric().round(0)?.to_i128().and_then(|it| it.checked_mul(sign));
    let moved = bytes.and_then(|it| it.checked_add(position.as_xid8().into())?.try_into().ok());
    moved.map(Value::Xid8).ok_or_else(|| sql_error!(INVALID_PARAMETER_VALUE, "pg_lsn out of range"))
}

pub fn register(r: &mut Registry) {
    for name in ["-", "pg_wal_lsn_diff"] {
        r.add(name, &[PgLsn, PgLsn], Number, |c: &Call<'_>| {
            let bytes = i128::from(c.args[0].as_xid8()) - i128::from(c.args[1].as_xid8());
            Numeric::parse(&bytes.to_string())
        });
    }
    r.add("+", &[PgLsn, Number], PgLsn, |c| shift(&c.args[0], &c.args[1], 1));
    r.add("+", &[Number, PgLsn], PgLsn, |c| shift(&c.args[1], &c.args[0], 1));
    r.add("-", &[PgLsn, Number], PgLsn, |c| shift(&c.args[0], &c.args[1], -1));
}
