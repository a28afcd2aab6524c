//! Encoding what the server sends.

use baton_sql::{Field, Format, Reply, TransactionStatus};
use baton_values::{SqlError, sql_error};
use bytes::BufMut;

/// The steps of a log-in, by their codes in an `Authentication` message.
#[derive(Clone, Copy)]
pub enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

pub fn authentication(out: &mut Vec<u8>, step: Authentication, data: &[u8]) {
    message(out, b'R', |out| {
        out.put_u32(step as u32);
        out.put_slice(data);
    });
}

/// Says that the newest protocol here is 3.0, and which of the client's options are unknown.
pub fn negotiate_version(out: &mut Vec<u8>, unknown_options: &[String]) {
    message(out, b'v', |out| {
        out.put_u32(3 << 16);
        out.put_u32(unknown_options.len() as u32);
        unknown_options.iter().for_each(|option| string(out, option));
    });
}

pub fn reply(out: &mut Vec<u8>, reply: Reply<'_>) {
    match reply {
        Reply::ParseComplete => plain(out, b'1', &[]),
        Reply::BindComplete => plain(out, b'2', &[]),
        Reply::CloseComplete => plain(out, b'3', &[]),
        Reply::NoData => plain(out, b'n', &[]),
        Reply::EmptyQuery => plain(out, b'I', &[]),
        Reply::PortalSuspended => plain(out, b's', &[]),
        Reply::CopyDone => plain(out, b'c', &[]),
        Reply::DataRow(body) => plain(out, b'D', body),
        Reply::CopyData(body) => plain(out, b'd', body),
        Reply::CommandComplete(tag) => message(out, b'C', |out| string(out, tag)),
        Reply::ParameterDescription(types) => message(out, b't', |out| {
            count(out, types.len());
            types.iter().for_each(|&oid| out.put_u32(oid));
        }),
        Reply::RowDescription(fields) => message(out, b'T', |out| {
            count(out, fields.len());
            fields.iter().for_each(|column| field(out, column));
        }),
        Reply::CopyIn { format, columns } => copy_response(out, b'G', format, columns),
        Reply::CopyOut { format, columns } => copy_response(out, b'H', format, columns),
        Reply::CopyBoth => copy_response(out, b'W', Format::Text, 0),
        Reply::ParameterStatus { name, value } => message(out, b'S', |out| {
            string(out, name);
            string(out, value);
        }),
        Reply::BackendKey(key) => message(out, b'K', |out| {
            out.put_i32(key.pid);
            out.put_i32(key.secret);
        }),
        Reply::Notification { sender, channel, payload } => message(out, b'A', |out| {
            out.put_i32(sender);
            string(out, channel);
            string(out, payload);
        }),
        Reply::Notice { severity, notice } => report(out, b'N', severity, notice),
        Reply::Error(error) => report(out, b'E', "ERROR", error),
        Reply::Fatal(error) => report(out, b'E', "FATAL", error),
        Reply::ReadyForQuery(status) => {
            let status = match status {
                TransactionStatus::Idle => b"I",
                TransactionStatus::InTransaction => b"T",
                TransactionStatus::Failed => b"E",
            };
            plain(out, b'Z', status);
        }
    }
}

/// A message that is allowed between any two others, and tells the client nothing new.
pub fn probe(out: &mut Vec<u8>, is_copying_in: bool) {
    let notice = &sql_error!(SUCCESSFUL_COMPLETION, "COPY is still running");
    let nothing_new = match is_copying_in {
        // Go's lib/pq takes nothing else until the copy ends.
        true => Reply::Notice { severity: "DEBUG", notice },
        false => Reply::ParameterStatus { name: "server_encoding", value: "UTF8" },
    };
    reply(out, nothing_new);
}

/// Encodes all of a `DataRow` or a `CopyData` but its body, which it returns.
pub fn head<'r>(out: &mut Vec<u8>, reply: Reply<'r>) -> &'r [u8] {
    let (kind, body) = match reply {
        Reply::DataRow(body) => (b'D', body),
        Reply::CopyData(body) => (b'd', body),
        other => unreachable!("{other:?} has no encoded body"),
    };
    out.push(kind);
    out.put_i32(i32::try_from(4 + body.len()).expect("a message under 2 GiB"));
    body
}

fn message(out: &mut Vec<u8>, kind: u8, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len() + 1;
    out.extend_from_slice(&[kind, 0, 0, 0, 0]);
    body(out);
    let len = i32::try_from(out.len() - start).expect("a message under 2 GiB");
    out[start..start + 4].copy_from_slice(&len.to_be_bytes());
}

/// Any message whose body is encoded already.
pub fn plain(out: &mut Vec<u8>, kind: u8, body: &[u8]) {
    if body.len() >= 1 << 20 {
        // Room for the replies after it, so that they don't make the buffer double.
        out.reserve(body.len() + (64 << 10));
    }
    message(out, kind, |out| out.extend_from_slice(body));
}

/// A zero byte would end the string early and be read as the next field, so it is left out.
fn string(out: &mut Vec<u8>, text: &str) {
    match text.as_bytes().contains(&0) {
        true => out.extend(text.bytes().filter(|&byte| byte != 0)),
        false => out.extend_from_slice(text.as_bytes()),
    }
    out.push(0);
}

fn count(out: &mut Vec<u8>, count: usize) {
    out.put_u16(count.try_into().expect("at most 65,535 columns or parameters"));
}

fn format_code(format: Format) -> u8 {
    u8::from(format == Format::Binary)
}

fn field(out: &mut Vec<u8>, field: &Field<'_>) {
    string(out, field.name);
    out.put_u32(field.table_oid);
    out.put_i16(field.column_number);
    out.put_u32(field.type_oid);
    out.put_i16(field.type_size);
    out.put_i32(field.type_modifier);
    out.put_u16(format_code(field.format).into());
}

fn copy_response(out: &mut Vec<u8>, kind: u8, format: Format, columns: usize) {
    message(out, kind, |out| {
        out.push(format_code(format));
        count(out, columns);
        (0..columns).for_each(|_| out.put_u16(format_code(format).into()));
    });
}

fn report(out: &mut Vec<u8>, kind: u8, severity: &str, error: &SqlError) {
    let position = error.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.state.code())),
        (b'M', Some(&error.message)),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', error.context.as_deref()),
        (b's', error.schema.as_deref()),
        (b't', error.table.as_deref()),
        (b'c', error.column.as_deref()),
        (b'd', error.datatype.as_deref()),
        (b'n', error.constraint.as_deref()),
        (b'R', error.routine.as_deref()),
    ];
    message(out, kind, |out| {
        for (code, text) in fields {
            if let Some(text) = text {
                out.push(code);
                string(out, text);
            }
        }
        out.push(0);
    });
}
