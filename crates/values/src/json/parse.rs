//! Reads JSON text: into a tree for `jsonb`, or one level at a time for `json`, whose parts keep
//! their spelling, their order and their duplicate keys.

use super::Jsonb;
use crate::limits::{check_depth, check_items};
use crate::meter::spend_bytes;
use crate::{Numeric, Result, SqlError, Text, sql_error};

/// The top level of a `json` value, with its parts as they were written.
pub enum Outline<'a> {
    Scalar,
    Array(Vec<&'a str>),
    Object(Vec<(Text, &'a str)>),
}

struct Parser<'a> {
    text: &'a str,
    at: usize,
    /// How many values have been put in a tree.
    built: usize,
}

fn invalid() -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
}

/// Decodes the inside of a string whose syntax has been checked.
fn unescape(mut rest: &str) -> Result<Text> {
    let mut text = Text::new();
    let unit = |digits: &str| u16::from_str_radix(&digits[..4], 16).expect("checked");
    while let Some((plain, escape)) = rest.split_once('\\') {
        spend_bytes(plain.len());
        text.push_str(plain);
        rest = &escape[1..];
        text.push(match escape.as_bytes()[0] {
            b'b' => '\x08',
            b'f' => '\x0C',
            b'n' => '\n',
            b'r' => '\r',
            b't' => '\t',
            b'u' => {
                let units = [Some(unit(rest)), rest[4..].strip_prefix("\\u").map(unit)];
                let decoded = char::decode_utf16(units.into_iter().flatten()).next();
                let c = decoded.and_then(Result::ok).ok_or_else(invalid)?;
                rest = &rest[6 * c.len_utf16() - 2..];
                if c == '\0' {
                    return Err(sql_error!(
                        UNTRANSLATABLE_CHARACTER,
                        "unsupported Unicode escape sequence"
                    ));
                }
                c
            }
            other => other.into(),
        });
    }
    text.push_str(rest);
    Ok(text)
}

impl<'a> Parser<'a> {
    fn whole<T>(text: &'a str, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mut parser = Parser { text, at: 0, built: 0 };
        let value = read(&mut parser)?;
        if parser.peek().is_some() { Err(invalid()) } else { Ok(value) }
    }

    /// Steps over the bytes that `wanted` accepts, `limit` at most, and counts them.
    fn take(&mut self, limit: usize, wanted: impl Fn(&u8) -> bool) -> usize {
        let rest = self.text.as_bytes()[self.at..].iter();
        let count = rest.take(limit).take_while(|byte| wanted(byte)).count();
        self.at += count;
        spend_bytes(count);
        count
    }

    fn take_one_of(&mut self, bytes: &[u8]) -> bool {
        self.take(1, |byte| bytes.contains(byte)) == 1
    }

    /// The next byte that is not white space.
    fn peek(&mut self) -> Option<u8> {
        self.take(usize::MAX, |byte| b" \t\n\r".contains(byte));
        self.text.as_bytes().get(self.at).copied()
    }

    fn eat(&mut self, byte: u8) -> bool {
        self.peek() == Some(byte) && self.take_one_of(&[byte])
    }

    fn expect(&mut self, byte: u8) -> Result<()> {
        if self.eat(byte) { Ok(()) } else { Err(invalid()) }
    }

    /// Checks a string, and returns what is between its quotes.
    fn string(&mut self) -> Result<&'a str> {
        self.expect(b'"')?;
        let start = self.at;
        loop {
            self.take(usize::MAX, |byte| !matches!(byte, b'"' | b'\\' | ..0x20));
            if self.take_one_of(b"\"") {
                return Ok(&self.text[start..self.at - 1]);
            }
            let escaped = self.take_one_of(b"\\")
                && (self.take_one_of(b"\"\\/bfnrt")
                    || (self.take_one_of(b"u") && self.take(4, u8::is_ascii_hexdigit) == 4));
            if !escaped {
                return Err(invalid());
            }
        }
    }

    /// Checks a number, `true`, `false` or `null`.
    fn word(&mut self) -> Result<&'a str> {
        let start = self.at;
        let digits = |parser: &mut Self| parser.take(usize::MAX, u8::is_ascii_digit) > 0;
        let valid = if self.take(5, u8::is_ascii_alphabetic) > 0 {
            matches!(&self.text[start..self.at], "true" | "false" | "null")
        } else {
            self.take_one_of(b"-");
            (self.take_one_of(b"0") || digits(self))
                && (!self.take_one_of(b".") || digits(self))
                && (!self.take_one_of(b"eE") || {
                    self.take_one_of(b"+-");
                    digits(self)
                })
        };
        if valid { Ok(&self.text[start..self.at]) } else { Err(invalid()) }
    }

    /// Walks an array or object. `part` reads each value, given its key, still escaped.
    fn container(
        &mut self,
        depth: usize,
        mut part: impl FnMut(&mut Self, &'a str) -> Result<()>,
    ) -> Result<()> {
        check_depth(depth + 1)?;
        let close = if self.eat(b'{') { b'}' } else { self.expect(b'[').map(|()| b']')? };
        if self.eat(close) {
            return Ok(());
        }
        loop {
            let mut key = "";
            if close == b'}' {
                key = self.string()?;
                self.expect(b':')?;
            }
            part(self, key)?;
            if !self.eat(b',') {
                return self.expect(close);
            }
        }
    }

    /// Checks a value, and returns its text.
    fn skip(&mut self, depth: usize) -> Result<&'a str> {
        let first = self.peek();
        let start = self.at;
        match first {
            Some(b'[' | b'{') => self.container(depth, |this, _| this.skip(depth + 1).map(drop))?,
            Some(b'"') => drop(self.string()?),
            _ => drop(self.word()?),
        }
        Ok(&self.text[start..self.at])
    }

    fn items<T>(
        &mut self,
        depth: usize,
        read: fn(&mut Self, usize) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        self.container(depth, |this, _| read(this, depth + 1).map(|item| items.push(item)))?;
        Ok(items)
    }

    fn members<T>(
        &mut self,
        depth: usize,
        read: fn(&mut Self, usize) -> Result<T>,
    ) -> Result<Vec<(Text, T)>> {
        let mut members = Vec::new();
        self.container(depth, |this, key| {
            members.push((unescape(key)?, read(this, depth + 1)?));
            Ok(())
        })?;
        Ok(members)
    }

    fn tree(&mut self, depth: usize) -> Result<Jsonb> {
        self.built += 1;
        check_items(self.built)?;
        Ok(match self.peek() {
            Some(b'[') => Jsonb::Array(self.items(depth, Self::tree)?),
            Some(b'{') => Jsonb::object(self.members(depth, Self::tree)?),
            Some(b'"') => Jsonb::String(unescape(self.string()?)?),
            _ => match self.word()? {
                "null" => Jsonb::Null,
                "true" => Jsonb::Bool(true),
                "false" => Jsonb::Bool(false),
                number => Jsonb::Number(Numeric::parse(number)?),
            },
        })
    }
}

pub fn check(text: &str) -> Result<()> {
    Parser::whole(text, |parser| parser.skip(0).map(drop))
}

pub fn outline(text: &str) -> Result<Outline<'_>> {
    Parser::whole(text, |parser| match parser.peek() {
        Some(b'[') => parser.items(0, Parser::skip).map(Outline::Array),
        Some(b'{') => parser.members(0, Parser::skip).map(Outline::Object),
        _ => parser.skip(0).map(|_| Outline::Scalar),
    })
}

impl Jsonb {
    pub fn parse(text: &str) -> Result<Jsonb> {
        Parser::whole(text, |parser| parser.tree(0))
    }
}
