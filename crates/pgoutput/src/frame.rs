//! What the two ends of a replication connection send each other.

use bytes::{BufMut, Bytes};

use crate::reader::Reader;
use crate::{Lsn, Malformed, Time};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// From the publisher, with a [`Message`](crate::Message).
    Data { start: Lsn, end: Lsn, time: Time, message: Bytes },
    /// From the publisher, which has sent every transaction that committed before `end`.
    Keepalive { end: Lsn, time: Time, wants_reply: bool },
    /// From the subscriber. The publisher may forget what committed before `flushed`.
    Status { written: Lsn, flushed: Lsn, applied: Lsn, time: Time, wants_reply: bool },
}

impl Frame {
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        Reader::whole(bytes, |it| match it.u8()? {
            b'w' => Ok(Self::Data {
                start: it.lsn()?,
                end: it.lsn()?,
                time: it.time()?,
                message: std::mem::take(&mut it.0),
            }),
            b'k' => {
                Ok(Self::Keepalive { end: it.lsn()?, time: it.time()?, wants_reply: it.u8()? != 0 })
            }
            b'r' => Ok(Self::Status {
                written: it.lsn()?,
                flushed: it.lsn()?,
                applied: it.lsn()?,
                time: it.time()?,
                wants_reply: it.u8()? != 0,
            }),
            other => Err(Malformed::Unknown("frame", other.into())),
        })
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        let (kind, positions, time, rest): (_, &[&Lsn], _, &[u8]) = match self {
            Self::Data { start, end, time, message } => (b'w', &[start, end], time, message),
            Self::Keepalive { end, time, wants_reply } => {
                (b'k', &[end], time, &[u8::from(*wants_reply)])
            }
            Self::Status { written, flushed, applied, time, wants_reply } => {
                (b'r', &[written, flushed, applied], time, &[u8::from(*wants_reply)])
            }
        };
        out.put_u8(kind);
        positions.iter().for_each(|lsn| out.put_u64(lsn.0));
        out.put_i64(time.0);
        out.put_slice(rest);
    }
}
