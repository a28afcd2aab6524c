//! Operators and functions on `inet` and `cidr`.

use crate::Type::{self, Bool, Cidr, Int4, Int8, Text};
use crate::error::out_of_range;
use crate::inet::Inet;
use crate::registry::{Call, Registry};
use crate::{Result, sql_error};

const INET: Type = Type::Inet;

fn inet(c: &Call<'_>, index: usize) -> Inet {
    Inet::of(c.bytes(index))
}

/// Both arguments, which must be of one family for what `verb` does.
fn pair(c: &Call<'_>, verb: &str) -> Result<(Inet, Inet)> {
    Some((inet(c, 0), inet(c, 1))).filter(|(a, b)| a.width == b.width).ok_or_else(|| {
        sql_error!(INVALID_PARAMETER_VALUE, "cannot {verb} inet values of different sizes")
    })
}

fn moved(from: Inet, by: i128) -> Result<Inet> {
    let address = from.address.checked_add_signed(by).filter(|it| *it <= from.all_ones());
    Ok(Inet { address: address.ok_or_else(|| out_of_range("result is"))?, ..from })
}

fn with_prefix(c: &Call<'_>) -> Result<Inet> {
    let old = inet(c, 0);
    match c.int(1) {
        -1 => Ok(Inet { prefix: old.width, ..old }),
        prefix if (0..=old.width.into()).contains(&prefix) => {
            Ok(Inet { prefix: prefix as u8, ..old })
        }
        prefix => Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid mask length: {prefix}")),
    }
}

fn operators(r: &mut Registry) {
    let mut test = |name, holds: fn(Inet, Inet) -> bool| {
        r.add(name, &[INET; 2], Bool, move |c| Ok(holds(inet(c, 0), inet(c, 1))));
    };
    test(">>=", Inet::contains);
    test("<<=", |a, b| b.contains(a));
    test(">>", |a, b| a.contains(b) && a.prefix < b.prefix);
    test("<<", |a, b| b.contains(a) && b.prefix < a.prefix);
    test("&&", |a, b| a.contains(b) || b.contains(a));
    test("inet_same_family", |a, b| a.width == b.width);
    let bitwise =
        [("&", "AND", (|a, b| a & b) as fn(u128, u128) -> u128), ("|", "OR", |a, b| a | b)];
    for (name, verb, operation) in bitwise {
        r.add(name, &[INET; 2], INET, move |c| {
            let (a, b) = pair(c, verb)?;
            Ok(Inet {
                address: operation(a.address, b.address),
                prefix: a.prefix.max(b.prefix),
                ..a
            })
        });
    }
    r.add("+", &[INET, Int8], INET, |c| moved(inet(c, 0), c.int(1).into()));
    r.add("+", &[Int8, INET], INET, |c| moved(inet(c, 1), c.int(0).into()));
    r.add("-", &[INET, Int8], INET, |c| moved(inet(c, 0), c.int(1).wrapping_neg().into()));
    r.add("-", &[INET; 2], Int8, |c| {
        let (a, b) = pair(c, "subtract")?;
        let difference =
            a.address.checked_signed_diff(b.address).and_then(|it| i64::try_from(it).ok());
        difference.ok_or_else(|| out_of_range("result is"))
    });
}

pub fn register(r: &mut Registry) {
    operators(r);
    let mut derive = |name, result, from: fn(Inet) -> Inet| {
        r.add(name, &[INET], result, move |c| Ok(from(inet(c, 0))));
    };
    derive("~", INET, |it| Inet { address: it.address ^ it.all_ones(), ..it });
    derive("network", Cidr, Inet::network);
    derive("broadcast", INET, |it| Inet { address: it.address | it.host_mask(), ..it });
    derive("hostmask", INET, |it| Inet { address: it.host_mask(), prefix: it.width, ..it });
    derive("netmask", INET, |it| Inet {
        address: it.host_mask() ^ it.all_ones(),
        prefix: it.width,
        ..it
    });
    r.add("host", &[INET], Text, |c| Ok(inet(c, 0).host()));
    r.add("abbrev", &[INET], Text, |c| Ok(inet(c, 0).to_text(INET)));
    r.add("abbrev", &[Cidr], Text, |c| Ok(inet(c, 0).abbreviated()));
    r.add("family", &[INET], Int4, |c| Ok(if inet(c, 0).is_v4() { 4 } else { 6 }));
    r.add("masklen", &[INET], Int4, |c| Ok(i32::from(inet(c, 0).prefix)));
    r.add("set_masklen", &[INET, Int4], INET, with_prefix);
    r.add("set_masklen", &[Cidr, Int4], Cidr, |c| with_prefix(c).map(Inet::network));
    r.add("inet_merge", &[INET; 2], Cidr, |c| {
        let (a, b) = pair(c, "merge")?;
        let differing = (u128::BITS - (a.address ^ b.address).leading_zeros()) as u8;
        Ok(Inet { prefix: a.prefix.min(b.prefix).min(a.width - differing), ..a }.network())
    });
}
