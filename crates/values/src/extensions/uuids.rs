//! `uuid-ossp`: the UUIDs of RFC 4122.

use sha2::Digest;

use crate::Type::{Text, Uuid};
use crate::registry::{Call, Registry};
use crate::{Context, Value};

/// The intervals of 100 ns from the first day of the Gregorian calendar to 2000-01-01.
const TICKS_UNTIL_2000: u64 = 131_659_776_000_000_000;
/// The other standard namespaces differ from this one in their fourth byte.
const DNS: u128 = 0x6ba7_b810_9dad_11d1_80b4_00c0_4fd4_30c8;

fn with_version(version: u8, mut uuid: [u8; 16]) -> Value {
    (uuid[6], uuid[8]) = (uuid[6] & 0x0F | version << 4, uuid[8] & 0x3F | 0x80);
    Value::Uuid(uuid)
}

fn of_halves(version: u8, high: u64, low: u64) -> Value {
    with_version(version, (u128::from(high) << 64 | u128::from(low)).to_be_bytes())
}

pub fn random_uuid(cx: &dyn Context) -> Value {
    of_halves(4, cx.random_u64(), cx.random_u64())
}

/// The node and the clock sequence are random each time, so nodes need not agree on them. A random
/// node has its multicast bit set, which no network card's address has.
fn of_time(cx: &dyn Context) -> Value {
    let ticks = TICKS_UNTIL_2000.wrapping_add_signed(cx.clock_time().wrapping_mul(10));
    let fields = ticks << 32 | (ticks >> 32 & 0xFFFF) << 16 | ticks >> 48;
    of_halves(1, fields, cx.random_u64() | 1 << 40)
}

fn of_name<D: Digest>(version: u8, c: &Call<'_>) -> Value {
    let Value::Uuid(namespace) = &c.args[0] else {
        unreachable!("the binder has checked the types")
    };
    let hash = D::new().chain_update(namespace).chain_update(c.str(1)).finalize();
    with_version(version, std::array::from_fn(|at| hash[at]))
}

pub fn register(r: &mut Registry) {
    let constants = [
        ("uuid_nil", 0),
        ("uuid_ns_dns", DNS),
        ("uuid_ns_url", DNS + (1 << 96)),
        ("uuid_ns_oid", DNS + (2 << 96)),
        ("uuid_ns_x500", DNS + (4 << 96)),
    ];
    for (name, uuid) in constants {
        r.add(name, &[], Uuid, move |_| Ok(Value::Uuid(uuid.to_be_bytes())));
    }
    for name in ["uuid_generate_v1", "uuid_generate_v1mc"] {
        r.add(name, &[], Uuid, |c| Ok(of_time(c.cx))).volatile();
    }
    r.add("uuid_generate_v4", &[], Uuid, |c| Ok(random_uuid(c.cx))).volatile();
    r.add("uuid_generate_v3", &[Uuid, Text], Uuid, |c| Ok(of_name::<md5::Md5>(3, c)))
        .parameter_names = &["namespace", "name"];
    r.add("uuid_generate_v5", &[Uuid, Text], Uuid, |c| Ok(of_name::<sha1::Sha1>(5, c)))
        .parameter_names = &["namespace", "name"];
}
