//! Writes the rows of a `COPY TO`.

use baton_values::{Context, Type, Value, write_text};

use super::options::{Layout, Options};
use crate::Format;
use crate::session::write_value;

/// The control characters of the text format, with the letters that stand for them.
pub(super) const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

pub(super) struct Encoder<'o> {
    options: &'o Options,
    field: Vec<u8>,
    record: Vec<u8>,
}

impl<'o> Encoder<'o> {
    pub fn new(options: &'o Options) -> Self {
        Self { options, field: Vec::new(), record: Vec::new() }
    }

    pub fn header(&mut self, cx: &dyn Context, names: &[&str]) -> &[u8] {
        let names: Vec<_> = names.iter().map(|name| Value::text(*name)).collect();
        self.line(cx, &vec![Type::Text; names.len()], &names, &[])
    }

    pub fn row(&mut self, cx: &dyn Context, types: &[Type], row: &[Value]) -> &[u8] {
        if self.options.layout != Layout::Binary {
            return self.line(cx, types, row, &self.options.force_quote);
        }
        self.record.clear();
        self.record.extend((row.len() as u16).to_be_bytes());
        for (ty, value) in types.iter().zip(row) {
            write_value(cx, *ty, value, Format::Binary, &mut self.record);
        }
        &self.record
    }

    /// The last row.
    pub fn into_record(self) -> Vec<u8> {
        self.record
    }

    fn line(&mut self, cx: &dyn Context, types: &[Type], row: &[Value], quoted: &[bool]) -> &[u8] {
        self.record.clear();
        for (at, (ty, value)) in types.iter().zip(row).enumerate() {
            self.record.extend((at > 0).then_some(self.options.delimiter));
            if value.is_null() {
                self.record.extend(self.options.null.as_bytes());
                continue;
            }
            self.field.clear();
            write_text(cx, *ty, value, &mut self.field);
            match self.options.layout {
                Layout::Csv => self.csv_field(
                    quoted.get(at) == Some(&true) || row.len() == 1 && self.field == b"\\.",
                ),
                _ => self.text_field(),
            }
        }
        self.record.push(b'\n');
        &self.record
    }

    fn text_field(&mut self) {
        let delimiter = self.options.delimiter;
        for &byte in &self.field {
            if byte >= b' ' && byte != b'\\' && byte != delimiter {
                self.record.push(byte);
            } else if let Some((_, letter)) = ESCAPES.iter().find(|(control, _)| *control == byte) {
                self.record.extend([b'\\', *letter]);
            } else {
                self.record.extend((byte == b'\\' || byte == delimiter).then_some(b'\\'));
                self.record.push(byte);
            }
        }
    }

    fn csv_field(&mut self, forced: bool) {
        let Options { delimiter, quote, escape, ref null, .. } = *self.options;
        let is_special = |byte: &u8| [delimiter, quote, b'\n', b'\r'].contains(byte);
        if !forced && self.field != null.as_bytes() && !self.field.iter().any(is_special) {
            return self.record.extend(&self.field);
        }
        self.record.push(quote);
        for &byte in &self.field {
            self.record.extend((byte == quote || byte == escape).then_some(escape));
            self.record.push(byte);
        }
        self.record.push(quote);
    }
}
