//! Decoding what a client sends. Nothing here does I/O, and values are slices of the input.
//!
//! A message with a sound frame and a bad body is an ordinary error, which the session reports in
//! its turn. A bad frame ends the connection, since the next message can't be found.

use baton_sql::{Bind, CancelKey, Format, Formats, Request, Requests};
use baton_values::{Result, SqlError, sql_error};
use bytes::{Buf, Bytes, BytesMut};

/// The longest message that carries SQL or data, as in PostgreSQL.
pub const MAX_MESSAGE: usize = 1 << 30;
/// The longest of any other kind, and of any before log-in. PostgreSQL has the same limit.
pub const MAX_SMALL_MESSAGE: usize = 10_000;

pub const HEADER: usize = 5;
pub const TERMINATE: u8 = b'X';
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const SSL_REQUEST: u32 = 1234 << 16 | 5679;
const GSS_REQUEST: u32 = 1234 << 16 | 5680;

/// The first message of a connection, which has no type byte.
#[derive(Debug, PartialEq, Eq)]
pub enum Opening {
    Startup {
        minor_version: u16,
        parameters: Vec<(String, String)>,
    },
    Cancel(CancelKey),
    Tls,
    Gss,
    /// A `Terminate`, from a driver that is closed while it connects.
    Goodbye,
}

pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(baton_values::SqlState::PROTOCOL_VIOLATION, message)
}

/// Takes an opening off `input`, if all of it is there.
pub fn opening(input: &mut BytesMut) -> Result<Option<Opening>> {
    let Some(&len) = input.first_chunk() else { return Ok(None) };
    if len == [TERMINATE, 0, 0, 0] {
        return Ok(Some(Opening::Goodbye));
    }
    let len = u32::from_be_bytes(len) as usize;
    if !(8..=MAX_SMALL_MESSAGE).contains(&len) {
        return Err(violation("invalid length of startup packet"));
    }
    if input.len() < len {
        return Ok(None);
    }
    let mut body = Body(input.split_to(len).freeze().split_off(4));
    let opening = match body.u32()? {
        SSL_REQUEST => Opening::Tls,
        GSS_REQUEST => Opening::Gss,
        CANCEL_REQUEST => Opening::Cancel(CancelKey { pid: body.i32()?, secret: body.i32()? }),
        version if version >> 16 == 3 => {
            let mut parameters = Vec::new();
            while let name = body.text()?
                && !name.is_empty()
            {
                parameters.push((name, body.text()?));
            }
            Opening::Startup { minor_version: version as u16, parameters }
        }
        version => {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "unsupported frontend protocol {}.{}: server supports 3.0 to 3.0",
                version >> 16,
                version as u16
            ));
        }
    };
    body.end().map(|()| Some(opening))
}

/// The longest message of this type that a session may send.
pub fn session_limit(kind: u8) -> Result<usize> {
    match kind {
        b'Q' | b'P' | b'B' | b'd' | b'F' => Ok(MAX_MESSAGE),
        b'D' | b'E' | b'C' | b'S' | b'H' | b'c' | b'f' | TERMINATE => Ok(MAX_SMALL_MESSAGE),
        _ => Err(violation(format!("invalid frontend message type {kind}"))),
    }
}

/// The type of the message that `input` begins with, and the length of its body, unless `limit` rules
/// it out.
pub fn header(
    input: &[u8],
    limit: impl FnOnce(u8) -> Result<usize>,
) -> Result<Option<(u8, usize)>> {
    let Some(&[kind, ref len @ ..]) = input.first_chunk::<HEADER>() else { return Ok(None) };
    let limit = limit(kind)?;
    let Some(len) = (u32::from_be_bytes(*len) as usize).checked_sub(4) else {
        return Err(violation("invalid message length"));
    };
    if len > limit {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "a message of {len} bytes exceeds the maximum of {limit}"
        ));
    }
    Ok(Some((kind, len)))
}

/// Takes a message's type and body off `input`, if all of it is there. One that `limit` rules out
/// is refused on its header alone.
pub fn frame(
    input: &mut BytesMut,
    limit: impl FnOnce(u8) -> Result<usize>,
) -> Result<Option<(u8, Body)>> {
    let Some((kind, len)) = header(input, limit)? else { return Ok(None) };
    if input.len() < HEADER + len {
        return Ok(None);
    }
    input.advance(HEADER);
    Ok(Some((kind, Body(if len == 0 { Bytes::new() } else { input.split_to(len).freeze() }))))
}

/// Takes all the whole `CopyData` messages off the front of `input` as one. libpq sends one for
/// each row, and where they are cut means nothing.
pub fn copy_data(input: &mut BytesMut) -> Option<Bytes> {
    let (mut read, mut joined) = (0, 0);
    while let Some(&[b'd', ref len @ ..]) = input[read..].first_chunk::<HEADER>()
        && let len @ 4..=MAX_SMALL_MESSAGE = u32::from_be_bytes(*len) as usize
        && read + len < input.len()
    {
        input.copy_within(read + HEADER..=read + len, joined);
        (read, joined) = (read + len + 1, joined + len - 4);
    }
    (read > 0).then(|| input.split_to(read).freeze().slice(..joined))
}

/// Appends what one message asks for.
pub fn request(kind: u8, mut body: Body, into: &mut Requests) {
    match body.request(kind) {
        Ok(request) => into.push_back(request),
        Err(error) if matches!(kind, b'Q' | b'F') => into.push_back(Request::InvalidQuery(error)),
        Err(error) => {
            into.push_back(Request::Invalid(error));
            // A malformed `Sync` still ends its pipeline.
            if kind == b'S' {
                into.push_back(Request::Sync);
            }
        }
    }
}

/// What is left of a message's body.
#[derive(Debug)]
pub struct Body(pub Bytes);

fn too_short<E>(_: E) -> SqlError {
    violation("insufficient data left in message")
}

impl Body {
    fn request(&mut self, kind: u8) -> Result<Request> {
        let request = match kind {
            b'Q' => Request::Query(self.string()?),
            b'P' => Request::Parse {
                statement: self.string()?,
                sql: self.string()?,
                param_types: self.list(Self::u32)?,
            },
            b'B' => Request::Bind(Bind {
                portal: self.string()?,
                statement: self.string()?,
                param_formats: self.formats()?,
                params: self.list(Self::value)?,
                result_formats: self.formats()?,
            }),
            b'D' => match self.u8()? {
                b'S' => Request::DescribeStatement(self.string()?),
                b'P' => Request::DescribePortal(self.string()?),
                other => {
                    return Err(violation(format!("invalid DESCRIBE message subtype {other}")));
                }
            },
            b'C' => match self.u8()? {
                b'S' => Request::CloseStatement(self.string()?),
                b'P' => Request::ClosePortal(self.string()?),
                other => return Err(violation(format!("invalid CLOSE message subtype {other}"))),
            },
            b'E' => Request::Execute {
                portal: self.string()?,
                max_rows: self.i32()?.try_into().unwrap_or(0),
            },
            b'S' => Request::Sync,
            b'H' => Request::Flush,
            b'd' => Request::CopyData(std::mem::take(&mut self.0)),
            b'c' => Request::CopyDone,
            b'f' => Request::CopyFail(self.string()?),
            _ => return Err(SqlError::unsupported("the fast-path function call")),
        };
        self.end()?;
        Ok(request)
    }

    fn u8(&mut self) -> Result<u8> {
        self.0.try_get_u8().map_err(too_short)
    }

    fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(too_short)
    }

    fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(too_short)
    }

    fn i32(&mut self) -> Result<i32> {
        self.0.try_get_i32().map_err(too_short)
    }

    /// A string, without its terminator.
    pub fn string(&mut self) -> Result<Bytes> {
        if self.0.first() == Some(&0) {
            self.0.advance(1);
            return Ok(Bytes::new());
        }
        let len = memchr::memchr(0, &self.0);
        let string = self.0.split_to(len.ok_or_else(|| violation("invalid string in message"))?);
        self.0.advance(1);
        Ok(string)
    }

    fn text(&mut self) -> Result<String> {
        String::from_utf8(self.string()?.into())
            .map_err(|_| violation("the startup packet is not valid UTF-8"))
    }

    /// Bytes after their length, which is -1 for a null.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match self.i32()? {
            -1 => Ok(None),
            len if len as u32 as usize <= self.0.len() => Ok(Some(self.0.split_to(len as usize))),
            len => Err(too_short(len)),
        }
    }

    /// Items of at least four bytes each, after their count.
    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let count = usize::from(self.u16()?);
        let mut items = Vec::with_capacity(count.min(self.0.len() / 4));
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn formats(&mut self) -> Result<Formats> {
        let format = |code| match code {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}")),
        };
        let mut formats = Formats::new();
        for _ in 0..self.u16()? {
            formats.push(format(self.u16()?)?);
        }
        Ok(formats)
    }

    pub fn end(&self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(violation("invalid message format")) }
    }
}
