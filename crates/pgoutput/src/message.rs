//! The messages of the `pgoutput` plugin.

use bytes::{BufMut, Bytes};

use crate::reader::Reader;
use crate::{Lsn, Malformed, Oid, Time, Tuple};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// `commit` is where the transaction's commit record starts.
    Begin {
        commit: Lsn,
        time: Time,
        xid: u32,
    },
    Commit {
        commit: Lsn,
        end: Lsn,
        time: Time,
    },
    /// The publisher got this transaction from another.
    Origin {
        commit: Lsn,
        name: String,
    },
    /// It comes before a table's first change, and again whenever it may have been altered.
    Relation(Relation),
    /// It comes before a relation with a type that is not built in. A domain has its base type's name,
    /// and `pg_catalog` an empty one.
    Type {
        oid: Oid,
        schema: String,
        name: String,
    },
    Insert {
        table: Oid,
        new: Tuple,
    },
    /// Under [`Identity::Full`] it has the old row, and otherwise the old key if that is large or has changed.
    Update {
        table: Oid,
        old: Option<Old>,
        new: Tuple,
    },
    Delete {
        table: Oid,
        old: Old,
    },
    Truncate {
        tables: Vec<Oid>,
        cascades: bool,
        restarts_identity: bool,
    },
    /// From `pg_logical_emit_message`.
    Emitted {
        is_transactional: bool,
        at: Lsn,
        prefix: String,
        content: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub identity: Identity,
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub is_key: bool,
    pub name: String,
    pub ty: Oid,
    pub modifier: i32,
}

/// A table's `REPLICA IDENTITY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Identity {
    Default = b'd',
    Nothing = b'n',
    Full = b'f',
    Index = b'i',
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Old {
    /// It is as wide as the table, and null outside the key.
    Key(Tuple),
    Row(Tuple),
}

impl Old {
    pub fn tuple(&self) -> &Tuple {
        let (Self::Key(tuple) | Self::Row(tuple)) = self;
        tuple
    }

    fn decode(it: &mut Reader) -> Result<Self, Malformed> {
        match it.u8()? {
            b'K' => Tuple::decode(it).map(Self::Key),
            b'O' => Tuple::decode(it).map(Self::Row),
            other => Err(Malformed::Unknown("old row", other.into())),
        }
    }

    fn encode(&self, out: &mut impl BufMut) {
        self.tuple().encode(if matches!(self, Self::Key(_)) { b'K' } else { b'O' }, out);
    }
}

fn new_row(it: &mut Reader) -> Result<Tuple, Malformed> {
    match it.u8()? {
        b'N' => Tuple::decode(it),
        other => Err(Malformed::Unknown("new row", other.into())),
    }
}

fn put_name(name: &str, out: &mut impl BufMut) {
    out.put_slice(name.as_bytes());
    out.put_u8(0);
}

impl Relation {
    fn decode(it: &mut Reader) -> Result<Self, Malformed> {
        let (oid, schema, name, letter) = (it.u32()?, it.name()?, it.name()?, it.u8()?);
        let identities = [Identity::Default, Identity::Nothing, Identity::Full, Identity::Index];
        let identity = identities.into_iter().find(|identity| *identity as u8 == letter);
        let identity = identity.ok_or(Malformed::Unknown("identity", letter.into()))?;
        let columns = (0..it.u16()?).map(|_| {
            let (is_key, name) = (it.u8()? & 1 != 0, it.name()?);
            Ok(Column { is_key, name, ty: it.u32()?, modifier: it.u32()?.cast_signed() })
        });
        Ok(Self { oid, schema, name, identity, columns: columns.collect::<Result<_, _>>()? })
    }

    fn encode(&self, out: &mut impl BufMut) {
        out.put_u32(self.oid);
        put_name(&self.schema, out);
        put_name(&self.name, out);
        out.put_u8(self.identity as u8);
        out.put_u16(self.columns.len().try_into().expect("no table is so wide"));
        for column in &self.columns {
            out.put_u8(column.is_key.into());
            put_name(&column.name, out);
            out.put_u32(column.ty);
            out.put_i32(column.modifier);
        }
    }
}

impl Message {
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        Reader::whole(bytes, |it| {
            Ok(match it.u8()? {
                b'B' => Self::Begin { commit: it.lsn()?, time: it.time()?, xid: it.u32()? },
                b'C' => {
                    let _flags = it.u8()?;
                    Self::Commit { commit: it.lsn()?, end: it.lsn()?, time: it.time()? }
                }
                b'O' => Self::Origin { commit: it.lsn()?, name: it.name()? },
                b'R' => Self::Relation(Relation::decode(it)?),
                b'Y' => Self::Type { oid: it.u32()?, schema: it.name()?, name: it.name()? },
                b'I' => Self::Insert { table: it.u32()?, new: new_row(it)? },
                b'U' => {
                    let table = it.u32()?;
                    let old = (!it.0.starts_with(b"N")).then(|| Old::decode(it)).transpose()?;
                    Self::Update { table, old, new: new_row(it)? }
                }
                b'D' => Self::Delete { table: it.u32()?, old: Old::decode(it)? },
                b'T' => {
                    let (count, options) = (it.u32()?, it.u8()?);
                    Self::Truncate {
                        tables: (0..count).map(|_| it.u32()).collect::<Result<_, _>>()?,
                        cascades: options & 1 != 0,
                        restarts_identity: options & 2 != 0,
                    }
                }
                b'M' => {
                    let (is_transactional, at, prefix) = (it.u8()? & 1 != 0, it.lsn()?, it.name()?);
                    let length = it.u32()? as usize;
                    Self::Emitted { is_transactional, at, prefix, content: it.bytes(length)? }
                }
                other => return Err(Malformed::Unknown("message", other.into())),
            })
        })
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        match self {
            Self::Begin { commit, time, xid } => {
                out.put_u8(b'B');
                out.put_u64(commit.0);
                out.put_i64(time.0);
                out.put_u32(*xid);
            }
            Self::Commit { commit, end, time } => {
                out.put_slice(b"C\0");
                out.put_u64(commit.0);
                out.put_u64(end.0);
                out.put_i64(time.0);
            }
            Self::Origin { commit, name } => {
                out.put_u8(b'O');
                out.put_u64(commit.0);
                put_name(name, out);
            }
            Self::Relation(relation) => {
                out.put_u8(b'R');
                relation.encode(out);
            }
            Self::Type { oid, schema, name } => {
                out.put_u8(b'Y');
                out.put_u32(*oid);
                put_name(schema, out);
                put_name(name, out);
            }
            Self::Insert { table, new } => {
                out.put_u8(b'I');
                out.put_u32(*table);
                new.encode(b'N', out);
            }
            Self::Update { table, old, new } => {
                out.put_u8(b'U');
                out.put_u32(*table);
                old.iter().for_each(|old| old.encode(out));
                new.encode(b'N', out);
            }
            Self::Delete { table, old } => {
                out.put_u8(b'D');
                out.put_u32(*table);
                old.encode(out);
            }
            Self::Truncate { tables, cascades, restarts_identity } => {
                out.put_u8(b'T');
                out.put_u32(tables.len().try_into().expect("each has an OID"));
                out.put_u8(u8::from(*cascades) | u8::from(*restarts_identity) << 1);
                tables.iter().for_each(|table| out.put_u32(*table));
            }
            Self::Emitted { is_transactional, at, prefix, content } => {
                out.put_slice(&[b'M', u8::from(*is_transactional)]);
                out.put_u64(at.0);
                put_name(prefix, out);
                out.put_u32(content.len().try_into().expect("no message is so long"));
                out.put_slice(content);
            }
        }
    }
}
