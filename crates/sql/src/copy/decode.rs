//! Cuts the bytes of a `COPY FROM` into records and fields, however they are split into messages.

use std::ops::Range;

use baton_values::{Result, SqlError, sql_error};

use super::options::{Header, Layout, Options};

pub(super) const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// Whatever can be stored must load again, and a row's text is larger than the row.
const MAX_RECORD_BYTES: usize = 4 << 30;
/// A buffer that has grown beyond this is given up as soon as it has been used.
const LARGE_BYTES: usize = 4 << 20;
/// More than any table has, so the rest of a line needn't be split.
const MAX_FIELDS: usize = 2000;

pub(super) struct Decoder<'o> {
    options: &'o Options,
    /// The bytes that have arrived, of which those before `start` are used up.
    input: Vec<u8>,
    start: usize,
    /// How far the search for the current line's end has got, and whether that is within quotes.
    scanned: usize,
    in_quotes: bool,
    /// Set by the first line. Every other must end alike.
    line_end: Option<&'static [u8]>,
    /// The next line is a header that nobody reads, so it need not be well formed.
    skips_header: bool,
    saw_binary_header: bool,
    /// The data's own end marker has been read.
    ended: bool,
    /// The current record is a CSV file's last line, and an unquoted `\.`. That is data, unless psql 17 or
    /// earlier has sent it after a script's last row.
    pub may_be_marker: bool,
    /// The current record, with quotes and escapes undone.
    bytes: Vec<u8>,
    fields: Vec<Option<Range<usize>>>,
    /// The number of the line that is being read, from 1.
    pub line: u64,
    next_line: u64,
}

fn malformed(message: &str) -> SqlError {
    sql_error!(BAD_COPY_FILE_FORMAT, "{message}")
}

impl<'o> Decoder<'o> {
    pub fn new(options: &'o Options) -> Self {
        Self {
            options,
            input: Vec::new(),
            start: 0,
            scanned: 0,
            in_quotes: false,
            line_end: None,
            skips_header: matches!(options.header, Header::Present),
            saw_binary_header: false,
            ended: false,
            may_be_marker: false,
            bytes: Vec::new(),
            fields: Vec::new(),
            line: 1,
            next_line: 1,
        }
    }

    pub fn feed(&mut self, data: &[u8]) -> Result<()> {
        if self.ended && self.options.layout != Layout::Binary {
            return Ok(());
        }
        self.input.drain(..self.start);
        self.start = 0;
        if self.input.len() > MAX_RECORD_BYTES {
            let gigabytes = MAX_RECORD_BYTES >> 30;
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a COPY record may have at most {gigabytes} GiB"
            ));
        }
        // Loading a row should need no more memory than storing it did, so this grows by little.
        if self.input.capacity() - self.input.len() < data.len() {
            let growth = data.len() + self.input.len() / 4;
            baton_values::check_room(self.input.len() + growth)?;
            self.input.reserve_exact(growth);
        }
        self.input.extend_from_slice(data);
        Ok(())
    }

    /// The fields of the record that [`Decoder::advance`] found. `None` is NULL.
    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.fields.iter().map(|field| field.clone().map(|range| &self.bytes[range]))
    }

    /// Moves to the next record, if all of it has arrived. `last` says that nothing more will.
    pub fn advance(&mut self, last: bool) -> Result<bool> {
        self.forget_record();
        let found = self.next_record(last)?;
        if self.start > LARGE_BYTES && self.input.len() - self.start < self.start {
            (self.input, self.start) = (self.input.split_off(self.start), 0);
        }
        Ok(found)
    }

    pub fn forget_record(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(LARGE_BYTES);
        self.fields.clear();
    }

    fn next_record(&mut self, last: bool) -> Result<bool> {
        if !self.ended {
            self.line = self.next_line;
        }
        if self.options.layout == Layout::Binary {
            return self.binary_record(last);
        }
        let counted = self.counted_break();
        let Some(line) = (!self.ended).then(|| self.next_line(last)).transpose()?.flatten() else {
            return Ok(false);
        };
        // The marker needs its line end. Without one it is data, which only CSV can hold.
        let is_marker = &self.input[line.clone()] == b"\\.";
        let is_whole = is_marker && line.end < self.start;
        self.ended = is_whole && self.options.layout == Layout::Text;
        self.may_be_marker = is_whole && !self.ended && self.start == self.input.len();
        if self.may_be_marker && !last {
            // Whether it is the last line is not known yet.
            self.start = line.start;
            return Ok(false);
        }
        // As in PostgreSQL, a record with quoted line breaks goes by the number of its last line.
        if self.options.layout == Layout::Csv {
            self.line += memchr::memchr_iter(counted, &self.input[line.clone()]).count() as u64;
        }
        self.next_line = self.line + 1;
        baton_values::check_room(line.len())?;
        self.bytes.reserve(line.len());
        match self.options.layout {
            _ if self.ended => return Ok(false),
            Layout::Text if is_marker => return Err(malformed("end-of-copy marker corrupt")),
            _ if std::mem::take(&mut self.skips_header) => {}
            Layout::Csv => self.split_csv(line)?,
            _ => self.split_text(line)?,
        }
        Ok(true)
    }

    /// The byte that counts as a line within quotes.
    fn counted_break(&self) -> u8 {
        if self.line_end == Some(b"\n") { b'\n' } else { b'\r' }
    }

    /// A byte whose meaning depends on the next one waits until that has arrived.
    fn next_line(&mut self, last: bool) -> Result<Option<Range<usize>>> {
        let Options { layout, quote, escape, .. } = *self.options;
        let rest = &self.input[self.start..];
        let special = if layout == Layout::Csv { quote } else { b'\\' };
        loop {
            let unscanned = &rest[self.scanned..];
            let found = match self.in_quotes {
                true => memchr::memchr2(quote, escape, unscanned),
                false => memchr::memchr3(b'\n', b'\r', special, unscanned),
            };
            let Some(at) = found.map(|found| self.scanned + found) else {
                self.scanned = rest.len();
                return Ok((last && !rest.is_empty()).then(|| self.take_line(0)));
            };
            self.scanned = at;
            let (byte, next) = (rest[at], rest.get(at + 1).copied());
            if byte != b'\n' && next.is_none() && !last {
                return Ok(None);
            }
            let ending: &[u8] = match (byte, next) {
                (b'\n', _) => b"\n",
                (b'\r', Some(b'\n')) if self.line_end != Some(b"\r") => b"\r\n",
                (b'\r', _) => b"\r",
                (_, Some(next))
                    if layout == Layout::Text
                        || self.in_quotes
                            && byte == escape
                            && byte != quote
                            && (next == quote || next == escape) =>
                {
                    self.scanned += 2;
                    continue;
                }
                _ => {
                    self.in_quotes ^= layout == Layout::Csv && byte == quote;
                    self.scanned += 1;
                    continue;
                }
            };
            if *self.line_end.get_or_insert(ending) != ending {
                if layout == Layout::Csv {
                    self.line +=
                        memchr::memchr_iter(self.counted_break(), &rest[..at]).count() as u64;
                }
                return Err(malformed(
                    "a line ends differently from the first, or holds a bare line break",
                ));
            }
            return Ok(Some(self.take_line(ending.len())));
        }
    }

    fn take_line(&mut self, ending: usize) -> Range<usize> {
        let line = self.start..self.start + self.scanned;
        (self.start, self.scanned) = (line.end + ending, 0);
        line
    }

    fn split_text(&mut self, line: Range<usize>) -> Result<()> {
        let (mut rest, Options { delimiter, null, .. }) = (&self.input[line], self.options);
        loop {
            let (raw, from) = (rest, self.bytes.len());
            loop {
                let plain = memchr::memchr2(*delimiter, b'\\', rest).unwrap_or(rest.len());
                self.bytes.extend_from_slice(&rest[..plain]);
                rest = &rest[plain..];
                let Some(escaped) = rest.strip_prefix(b"\\") else { break };
                rest = unescape(escaped, &mut self.bytes)?;
            }
            let is_null = raw[..raw.len() - rest.len()] == *null.as_bytes();
            self.fields.push((!is_null).then_some(from..self.bytes.len()));
            let Some(after) = rest.get(1..).filter(|_| self.fields.len() < MAX_FIELDS) else {
                return Ok(());
            };
            rest = after;
        }
    }

    fn split_csv(&mut self, line: Range<usize>) -> Result<()> {
        let Options { delimiter, quote, escape, .. } = *self.options;
        let mut rest = &self.input[line];
        loop {
            let (from, mut quoted) = (self.bytes.len(), false);
            loop {
                let plain = memchr::memchr2(delimiter, quote, rest).unwrap_or(rest.len());
                self.bytes.extend_from_slice(&rest[..plain]);
                rest = &rest[plain..];
                let Some(inside) = rest.strip_prefix(&[quote]) else { break };
                (rest, quoted) = (unquote(inside, quote, escape, &mut self.bytes)?, true);
            }
            let forced = |flags: &[bool]| flags.get(self.fields.len()) == Some(&true);
            let may_be_null = match quoted {
                true => forced(&self.options.force_null),
                false => !forced(&self.options.force_not_null),
            };
            let is_null = may_be_null && self.bytes[from..] == *self.options.null.as_bytes();
            self.fields.push((!is_null).then_some(from..self.bytes.len()));
            let Some(after) = rest.get(1..).filter(|_| self.fields.len() < MAX_FIELDS) else {
                return Ok(());
            };
            rest = after;
        }
    }

    fn binary_record(&mut self, last: bool) -> Result<bool> {
        let mut rest = &self.input[self.start..];
        if self.ended {
            return if rest.is_empty() {
                Ok(false)
            } else {
                Err(malformed("received copy data after EOF marker"))
            };
        }
        let incomplete =
            || if last { Err(malformed("unexpected EOF in COPY data")) } else { Ok(false) };
        if !self.saw_binary_header {
            let Some(signature) = rest.split_off(..BINARY_SIGNATURE.len()) else {
                return incomplete();
            };
            if signature != BINARY_SIGNATURE {
                return Err(malformed("COPY file signature not recognized"));
            }
            let (Some(flags), Some(extension)) = (integer(&mut rest), integer(&mut rest)) else {
                return incomplete();
            };
            if flags >> 16 != 0 || extension < 0 {
                return Err(malformed("unrecognized flags or length in COPY file header"));
            }
            let Some(_) = rest.split_off(..extension as usize) else { return incomplete() };
            (self.saw_binary_header, self.start) = (true, self.input.len() - rest.len());
        }
        let Some(count) = rest.split_off(..2) else {
            return if rest.is_empty() { Ok(false) } else { incomplete() };
        };
        let count = i16::from_be_bytes([count[0], count[1]]);
        let body = rest;
        for _ in 0..count {
            let field = match integer(&mut rest) {
                Some(-1) => None,
                Some(..-1) => return Err(malformed("invalid field size")),
                length => match length.and_then(|length| rest.split_off(..length as usize)) {
                    None => return incomplete(),
                    field => field,
                },
            };
            let end = body.len() - rest.len();
            self.fields.push(field.map(|field| end - field.len()..end));
        }
        // Nothing is copied until the whole record is here, or a long one would be copied often.
        let body = &body[..body.len() - rest.len()];
        baton_values::check_room(body.len())?;
        self.bytes.extend_from_slice(body);
        (self.start, self.ended) = (self.input.len() - rest.len(), count == -1);
        self.next_line += 1;
        if self.ended { self.binary_record(last) } else { Ok(true) }
    }
}

fn integer(bytes: &mut &[u8]) -> Option<i32> {
    Some(i32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?))
}

/// Reads what follows a backslash, and returns what follows that.
fn unescape<'a>(text: &'a [u8], out: &mut Vec<u8>) -> Result<&'a [u8]> {
    let number = |text: &'a [u8], radix: u32, most: usize| {
        let digits = text.iter().take(most).map_while(|byte| char::from(*byte).to_digit(radix));
        let (value, count) =
            digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
        (value as u8, &text[count..])
    };
    let (byte, rest) = match text {
        [] => return Ok(text),
        [b'.', ..] => return Err(malformed("end-of-copy marker is not alone on its line")),
        [b'0'..=b'7', ..] => number(text, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => number(&text[1..], 16, 2),
        [letter, rest @ ..] => {
            let control = super::encode::ESCAPES.iter().find(|(_, name)| name == letter);
            (control.map_or(*letter, |(byte, _)| *byte), rest)
        }
    };
    out.push(byte);
    Ok(rest)
}

/// Reads up to the closing quote, and returns what follows that.
fn unquote<'a>(mut text: &'a [u8], quote: u8, escape: u8, out: &mut Vec<u8>) -> Result<&'a [u8]> {
    loop {
        let at = memchr::memchr2(quote, escape, text)
            .ok_or_else(|| malformed("unterminated CSV quoted field"))?;
        out.extend_from_slice(&text[..at]);
        text = match &text[at..] {
            [first, second, rest @ ..]
                if *first == escape && (*second == escape || *second == quote) =>
            {
                out.push(*second);
                rest
            }
            [first, rest @ ..] if *first == quote => return Ok(rest),
            _ => {
                out.push(escape);
                &text[at + 1..]
            }
        };
    }
}
