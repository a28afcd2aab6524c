//! Strings and names in quotes, with their escapes.

use baton_values::meter::spend_bytes;
use baton_values::{Result, SqlError, Text, check_utf8, sql_error};
use memchr::{memchr, memchr2, memmem};

use super::{Kind, Lexer, continues_word, cut_name, is_space, placed, starts_word};

impl Lexer<'_> {
    /// Reads a token that has quotes, and may have a prefix before them.
    pub(super) fn quoted(&mut self) -> Result<()> {
        let prefix = self.peek(0).to_ascii_lowercase();
        self.skip_while(|byte| byte != b'\'' && byte != b'"');
        let quote = self.peek(0);
        let mut text = match prefix {
            b'e' => self.with_backslashes()?,
            _ => self.between_quotes(quote)?,
        };
        if prefix == b'u' {
            let escape = self.unicode_escape_character()?;
            text = self.with_code_points(&text, escape)?;
        }
        match (prefix, quote) {
            (b'b' | b'x', _) => {
                self.push(Kind::Bits, format!("{}{text}", char::from(prefix)).into())
            }
            (_, b'\'') => self.push(Kind::String, text),
            _ if text.is_empty() => return Err(self.error("zero-length delimited identifier")),
            _ => self.push(Kind::QuotedName, cut_name(&text)),
        }
        Ok(())
    }

    pub(super) fn dollar_quoted(&mut self) -> Result<()> {
        self.at += 1;
        self.skip_while(|byte| starts_word(byte) || byte.is_ascii_digit());
        if self.peek(0) != b'$' {
            self.at = self.start;
            self.symbol(1);
            return Ok(());
        }
        self.at += 1;
        let tag = self.written();
        let length = memmem::find(self.rest(), tag.as_bytes());
        let length = length.ok_or_else(|| self.unterminated("dollar-quoted string"))?;
        spend_bytes(length);
        let text = self.sql[self.at..self.at + length].into();
        self.at += length + tag.len();
        self.push(Kind::String, text);
        Ok(())
    }

    /// Reads from an opening quote to its closing one. A quote that is doubled stands for itself.
    fn between_quotes(&mut self, quote: u8) -> Result<Text> {
        let what = if quote == b'"' { "quoted identifier" } else { "quoted string" };
        let mut text = Text::new();
        loop {
            self.at += 1;
            let length = memchr(quote, self.rest()).ok_or_else(|| self.unterminated(what))?;
            spend_bytes(length);
            text.push_str(&self.sql[self.at..self.at + length]);
            self.at += length + 1;
            if self.peek(0) == quote {
                text.push(quote.into());
            } else if quote == b'"' || !self.find_continuation() {
                return Ok(text);
            }
        }
    }

    /// A string goes on in another, if only white space with a line break stands between them.
    fn find_continuation(&mut self) -> bool {
        let end = self.at;
        self.skip_while(is_space);
        while self.rest().starts_with(b"--") {
            self.skip_line();
            self.skip_while(is_space);
        }
        let continues = self.peek(0) == b'\'' && self.sql[end..self.at].contains(['\n', '\r']);
        if !continues {
            self.at = end;
        }
        continues
    }

    /// The inside of `E'...'`.
    fn with_backslashes(&mut self) -> Result<Text> {
        let mut bytes = Vec::new();
        self.at += 1;
        loop {
            let length = memchr2(b'\'', b'\\', self.rest());
            let length = length.ok_or_else(|| self.unterminated("quoted string"))?;
            spend_bytes(length);
            bytes.extend(&self.rest()[..length]);
            let is_escape = self.peek(length) == b'\\';
            self.at += length + 1;
            if is_escape {
                self.escape(&mut bytes)?;
            } else if self.peek(0) == b'\'' {
                bytes.push(b'\'');
                self.at += 1;
            } else if self.find_continuation() {
                self.at += 1;
            } else {
                return check_utf8(&bytes).map(Text::from);
            }
        }
    }

    /// What follows a backslash.
    fn escape(&mut self, bytes: &mut Vec<u8>) -> Result<()> {
        let (byte, length) = match self.rest() {
            [] => return Err(self.unterminated("quoted string")),
            [b'u' | b'U', ..] => {
                let first = self.code_unit()?;
                let is_pair =
                    is_high_surrogate(first) && matches!(self.rest(), [b'\\', b'u' | b'U', ..]);
                self.at += usize::from(is_pair);
                let second = is_pair.then(|| self.code_unit()).transpose()?;
                bytes.extend(self.character(first, second)?.encode_utf8(&mut [0; 4]).bytes());
                return Ok(());
            }
            digits @ [b'0'..=b'7', ..] => leading_number(digits, 8, 3),
            [b'x', digits @ ..] if self.peek(1).is_ascii_hexdigit() => {
                let (value, length) = leading_number(digits, 16, 2);
                (value, length + 1)
            }
            [b'b', ..] => (8, 1),
            [b't', ..] => (9, 1),
            [b'n', ..] => (10, 1),
            [b'f', ..] => (12, 1),
            [b'r', ..] => (13, 1),
            [other, ..] => (u32::from(*other), 1),
        };
        bytes.push(byte as u8);
        self.at += length;
        Ok(())
    }

    /// `uXXXX` or `UXXXXXXXX`.
    fn code_unit(&mut self) -> Result<u32> {
        let wanted = if self.peek(0) == b'u' { 4 } else { 8 };
        let (value, length) = leading_number(&self.rest()[1..], 16, wanted);
        if length < wanted {
            let error = sql_error!(INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
            return Err(placed(error, self.sql, self.at - 1));
        }
        self.at += 1 + length;
        Ok(value)
    }

    /// The character that a code point, or a surrogate pair, stands for.
    fn character(&self, first: u32, second: Option<u32>) -> Result<char> {
        let code = match (first, second) {
            (_, Some(low @ 0xDC00..0xE000)) => 0x10000 + ((first & 0x3FF) << 10 | low & 0x3FF),
            (0xD800..0xE000, _) => return Err(self.error("invalid Unicode surrogate pair")),
            _ => first,
        };
        let character = char::from_u32(code).filter(|character| *character != '\0');
        character.ok_or_else(|| self.error("invalid Unicode escape value"))
    }

    /// Reads `UESCAPE 'c'`, if it comes next.
    fn unicode_escape_character(&mut self) -> Result<char> {
        let (start, end) = (self.start, self.at);
        self.skip_space()?;
        self.skip_while(continues_word);
        if !self.written().eq_ignore_ascii_case("uescape") {
            (self.start, self.at) = (start, end);
            return Ok('\\');
        }
        self.skip_space()?;
        let given = match self.rest() {
            [b'\'', ..] => self.between_quotes(b'\'')?,
            [b'e' | b'E', b'\'', ..] => {
                self.at += 1;
                self.with_backslashes()?
            }
            _ => return Err(self.error("UESCAPE must be followed by a simple string literal")),
        };
        let is_allowed =
            |byte: u8| !byte.is_ascii_hexdigit() && !is_space(byte) && !b"+'\"".contains(&byte);
        match given.as_bytes() {
            &[escape] if is_allowed(escape) => {
                self.start = start;
                Ok(escape.into())
            }
            _ => Err(self.error("invalid Unicode escape character")),
        }
    }

    /// The inside of `U&'...'` or `U&"..."`.
    fn with_code_points(&self, mut rest: &str, escape: char) -> Result<Text> {
        let code_unit = |rest: &mut &str| -> Result<u32, SqlError> {
            let (digits, wanted) = rest.strip_prefix('+').map_or((*rest, 4), |long| (long, 6));
            let (value, length) = leading_number(digits.as_bytes(), 16, wanted);
            *rest = &digits[length..];
            (length == wanted).then_some(value).ok_or_else(|| self.error("invalid Unicode escape"))
        };
        let mut text = Text::new();
        while let Some((plain, after)) = rest.split_once(escape) {
            spend_bytes(plain.len());
            text.push_str(plain);
            rest = after;
            if let Some(after) = rest.strip_prefix(escape) {
                text.push(escape);
                rest = after;
                continue;
            }
            let (first, mut second) = (code_unit(&mut rest)?, None);
            if let Some(after) = rest.strip_prefix(escape).filter(|_| is_high_surrogate(first)) {
                rest = after;
                second = Some(code_unit(&mut rest)?);
            }
            text.push(self.character(first, second)?);
        }
        text.push_str(rest);
        Ok(text)
    }
}

fn is_high_surrogate(code: u32) -> bool {
    (0xD800..0xDC00).contains(&code)
}

/// The value and the count of the first digits, of which it takes at most `most`.
fn leading_number(bytes: &[u8], radix: u32, most: usize) -> (u32, usize) {
    let digits = bytes.iter().take(most).map_while(|byte| char::from(*byte).to_digit(radix));
    digits.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1))
}
