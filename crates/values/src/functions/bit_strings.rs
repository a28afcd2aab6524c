//! Operators and functions on bit strings.

use super::aggregates::combine;
use super::bytes::{new_bit, part};
use super::strings::{overlay_ranges, substring_range};
use crate::Type::{Bit, Int4, Int8, Varbit};
use crate::bits::Bits;
use crate::limits::check_size;
use crate::registry::{Call, Registry};
use crate::{Result, Value, sql_error};

fn bits(c: &Call<'_>, index: usize) -> Vec<bool> {
    Bits::of(c.bytes(index)).0
}

fn joined(parts: &[&[bool]]) -> Result<Bits> {
    check_size(parts.iter().map(|part| part.len()).sum()).map(|()| Bits(parts.concat()))
}

/// To the left, or for a negative count to the right. Zeros come in.
fn shifted(bits: &[bool], count: i64) -> Bits {
    let bit = |at: i64| usize::try_from(at + count).is_ok_and(|at| bits.get(at) == Some(&true));
    Bits((0..bits.len() as i64).map(bit).collect())
}

/// The bits of argument 0, and the place in them that argument 1 gives.
fn locate(c: &Call<'_>) -> Result<(Vec<bool>, usize)> {
    let (bits, index) = (bits(c, 0), c.int(1));
    let last = bits.len() as i64 - 1;
    if !(0..=last).contains(&index) {
        let message = format!("bit index {index} out of valid range (0..{last})");
        return Err(sql_error!(ARRAY_SUBSCRIPT_ERROR, "{message}"));
    }
    Ok((bits, index as usize))
}

fn logic(r: &mut Registry) {
    let operations = [
        ("&", "bit_and", "AND", (|a, b| a & b) as fn(bool, bool) -> bool),
        ("|", "bit_or", "OR", |a, b| a | b),
        ("#", "bit_xor", "XOR", |a, b| a ^ b),
    ];
    for (operator, aggregate, verb, operation) in operations {
        let apply = move |left: &Value, right: &Value| {
            let [Bits(left), Bits(right)] = [left, right].map(|it| Bits::of(it.as_bytes()));
            if left.len() != right.len() {
                let message = format!("cannot {verb} bit strings of different sizes");
                return Err(sql_error!(STRING_DATA_LENGTH_MISMATCH, "{message}"));
            }
            Ok(Bits(left.into_iter().zip(right).map(|(a, b)| operation(a, b)).collect()))
        };
        r.add(operator, &[Bit; 2], Bit, move |c| apply(&c.args[0], &c.args[1]));
        r.add_aggregate(aggregate, &[Bit], Bit, move |_| combine(apply));
    }
    r.add("~", &[Bit], Bit, |c| Ok(Bits(bits(c, 0).iter().map(|bit| !bit).collect())));
    r.add("<<", &[Bit, Int4], Bit, |c| Ok(shifted(&bits(c, 0), c.int(1))));
    r.add(">>", &[Bit, Int4], Bit, |c| Ok(shifted(&bits(c, 0), -c.int(1))));
}

pub fn register(r: &mut Registry) {
    logic(r);
    r.add("||", &[Varbit; 2], Varbit, |c| joined(&[&bits(c, 0), &bits(c, 1)]));
    for (name, unit) in [("length", 1), ("bit_length", 1), ("octet_length", 8)] {
        r.add(name, &[Bit], Int4, move |c| Ok(bits(c, 0).len().div_ceil(unit) as i64));
    }
    r.add("bit_count", &[Bit], Int8, |c| Ok(bits(c, 0).into_iter().map(i64::from).sum::<i64>()));
    for optional in [0, 1] {
        r.add("substring", &[Bit, Int4, Int4][..2 + optional], Bit, |c| {
            joined(&[part(
                &bits(c, 0),
                substring_range(c.int(1), c.optional(2).map(Value::as_int))?,
            )])
        });
        r.add("overlay", &[Bit, Bit, Int4, Int4][..3 + optional], Bit, |c| {
            let (whole, inserted) = (bits(c, 0), bits(c, 1));
            let [before, after] = overlay_ranges(c, inserted.len() as i64)?;
            joined(&[part(&whole, before), &inserted, part(&whole, after)])
        });
    }
    r.add("position", &[Bit; 2], Int4, |c| {
        let [whole, sought] =
            [0, 1].map(|at| Vec::from_iter(bits(c, at).into_iter().map(u8::from)));
        let found = memchr::memmem::find(&whole, &sought).filter(|_| !whole.is_empty());
        Ok(found.map_or(0, |at| at as i64 + 1))
    });
    r.add("get_bit", &[Bit, Int4], Int4, |c| locate(c).map(|(bits, at)| i32::from(bits[at])));
    r.add("set_bit", &[Bit, Int4, Int4], Bit, |c| {
        let (mut bits, at) = locate(c)?;
        bits[at] = new_bit(c.int(2))?;
        Ok(Bits(bits))
    });
    // The casts from integers, which need the length that they are to give.
    for ty in [Int4, Int8] {
        r.add("bit", &[ty, Int4], Bit, |c| {
            let length =
                Some(c.int(1)).filter(|it| (1..=crate::typmod::MAX_BITS.into()).contains(it));
            Bits::from_integer(c.int(0), length.unwrap_or(1) as usize)
        });
    }
    r.lacks("bit", &[Bit, Int4, crate::Type::Bool]);
}
