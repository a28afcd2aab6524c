//! Splits text into tokens by PostgreSQL 15's lexical rules.
//!
//! One token or comment may have a gigabyte, so every loop over its bytes counts towards the meter.

mod quoted;

use baton_values::meter::spend;
use baton_values::{KeywordClass, Result, SqlError, SqlState, Text, keyword_class, sql_error};

use crate::ast::Span;
use crate::limits::{self, MAX_DEPTH, MAX_TOKENS};

/// PostgreSQL cuts names to this many bytes, and refuses longer operators.
const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A keyword, or a name without quotes, which counts as unreserved.
    Word(KeywordClass),
    Operator,
    /// Punctuation, such as `(` or `::`.
    Symbol,
    QuotedName,
    String,
    /// `B'01'` or `X'ff'`.
    Bits,
    Number,
    Parameter,
    End,
}

#[derive(Clone, Debug)]
pub(crate) struct Token {
    pub kind: Kind,
    /// What it stands for: a word in lower case, or a string without its quotes and escapes.
    pub text: Text,
    pub span: Span,
    /// For an opening parenthesis, the place of the token after the one that closes it.
    pub after: u32,
}

impl Token {
    /// The text of a word, an operator or a symbol. That of any other token is empty.
    #[inline]
    pub fn bare(&self) -> &str {
        match self.kind {
            Kind::Word(_) | Kind::Operator | Kind::Symbol => &self.text,
            _ => "",
        }
    }
}

/// The last token is [`Kind::End`].
pub(crate) fn tokenize(sql: &str) -> Result<Vec<Token>> {
    limits::check_text(sql)?;
    let tokens = Vec::with_capacity((sql.len() / 3).min(512) + 2);
    let mut lexer = Lexer { sql, start: 0, at: 0, tokens, open: Vec::new() };
    loop {
        lexer.skip_space()?;
        if lexer.at == sql.len() {
            lexer.push(Kind::End, Text::new());
            limits::check_tree(lexer.tokens.len())?;
            return Ok(lexer.tokens);
        }
        lexer.token()?;
        lexer.check_count()?;
    }
}

/// A `42601` that quotes the text from `start` to `end`, and says where that is.
pub(crate) fn error_near(sql: &str, start: usize, end: usize, problem: &str) -> SqlError {
    let near = &sql[start..sql.floor_char_boundary(end.min(start + 200))];
    let message = match near {
        "" => format!("{problem} at end of input"),
        _ => format!("{problem} at or near \"{near}\""),
    };
    placed(SqlError::new(SqlState::SYNTAX_ERROR, message), sql, start)
}

pub(crate) fn placed(mut error: SqlError, sql: &str, start: usize) -> SqlError {
    error.position = Some(sql[..start].chars().count() + 1);
    error
}

fn starts_word(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

fn continues_word(byte: u8) -> bool {
    starts_word(byte) || byte.is_ascii_digit() || byte == b'$'
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r' | b'\x0c')
}

fn cut_name(name: &str) -> Text {
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].into()
}

struct Lexer<'s> {
    sql: &'s str,
    /// Where the token that is being read starts.
    start: usize,
    at: usize,
    tokens: Vec<Token>,
    /// The places of the parentheses that are not closed yet.
    open: Vec<usize>,
}

impl<'s> Lexer<'s> {
    /// Zero past the end of the text.
    fn peek(&self, ahead: usize) -> u8 {
        self.rest().get(ahead).copied().unwrap_or(0)
    }

    fn rest(&self) -> &'s [u8] {
        &self.sql.as_bytes()[self.at..]
    }

    fn written(&self) -> &'s str {
        &self.sql[self.start..self.at]
    }

    fn skip_while(&mut self, test: impl Fn(u8) -> bool) {
        const STRETCH: usize = 1 << 16;
        loop {
            let skipped = self.rest().iter().take(STRETCH).take_while(|byte| test(**byte)).count();
            self.at += skipped;
            // A text has only so many short ones, or else their loop counts them.
            if skipped > 64 {
                spend(skipped);
            }
            if skipped < STRETCH {
                return;
            }
        }
    }

    fn push(&mut self, kind: Kind, text: Text) {
        let span = Span { start: self.start as u32, end: self.at as u32 };
        self.tokens.push(Token { kind, text, span, after: 0 });
        self.start = self.at;
    }

    fn check_count(&self) -> Result<()> {
        if self.tokens.len() > MAX_TOKENS {
            let message = format_args!("text has more than {MAX_TOKENS} tokens");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        Ok(())
    }

    fn error(&self, problem: &str) -> SqlError {
        error_near(self.sql, self.start, self.at, problem)
    }

    fn unterminated(&self, what: &str) -> SqlError {
        error_near(self.sql, self.start, self.sql.len(), &format!("unterminated {what}"))
    }

    fn skip_space(&mut self) -> Result<()> {
        loop {
            self.skip_while(is_space);
            self.start = self.at;
            match self.rest() {
                [b'-', b'-', ..] => self.skip_line(),
                [b'/', b'*', ..] => self.skip_comment()?,
                _ => return Ok(()),
            }
        }
    }

    fn skip_line(&mut self) {
        spend(1);
        self.skip_while(|byte| byte != b'\n' && byte != b'\r');
    }

    /// Comments of this kind nest.
    fn skip_comment(&mut self) -> Result<()> {
        let mut depth = 0;
        loop {
            spend(1);
            match self.rest() {
                [b'/', b'*', ..] => (depth, self.at) = (depth + 1, self.at + 2),
                [b'*', b'/', ..] => (depth, self.at) = (depth - 1, self.at + 2),
                [] => return Err(self.unterminated("/* comment")),
                _ => self.at += 1,
            }
            if depth == 0 {
                return Ok(());
            }
        }
    }

    fn token(&mut self) -> Result<()> {
        match self.rest() {
            [b'\'' | b'"', ..]
            | [b'e' | b'E' | b'b' | b'B' | b'x' | b'X', b'\'', ..]
            | [b'u' | b'U', b'&', b'\'' | b'"', ..] => self.quoted()?,
            [b'n' | b'N', b'\'', ..] => {
                self.at += 1;
                self.push(Kind::Word(KeywordClass::ColumnName), "nchar".into());
            }
            [first, ..] if starts_word(*first) => self.word(),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.number()?,
            [b'$', b'0'..=b'9', ..] => {
                self.at += 1;
                self.skip_while(|byte| byte.is_ascii_digit());
                self.refuse_junk("parameter")?;
                self.push(Kind::Parameter, self.written()[1..].into());
            }
            [b'$', ..] => self.dollar_quoted()?,
            [b':', b':' | b'=', ..] | [b'.', b'.', ..] => self.symbol(2),
            [b'(', ..] => {
                self.open.push(self.tokens.len());
                if self.open.len() > MAX_DEPTH {
                    return Err(limits::too_deep());
                }
                self.symbol(1);
            }
            [b')', ..] => {
                self.symbol(1);
                if let Some(open) = self.open.pop() {
                    self.tokens[open].after = self.tokens.len() as u32;
                }
            }
            [first, ..] if is_operator(*first) => self.operator()?,
            _ => self.symbol(1),
        }
        Ok(())
    }

    fn symbol(&mut self, length: usize) {
        self.at += length;
        self.push(Kind::Symbol, self.written().into());
    }

    fn word(&mut self) {
        self.skip_while(continues_word);
        let mut word = cut_name(self.written());
        if word.bytes().any(|byte| byte.is_ascii_uppercase()) {
            word = word.to_ascii_lowercase();
        }
        self.push(Kind::Word(keyword_class(&word)), word);
    }

    fn number(&mut self) -> Result<()> {
        let digit = |byte: u8| byte.is_ascii_digit();
        self.skip_while(digit);
        if self.peek(0) == b'.' && self.peek(1) != b'.' {
            self.at += 1;
            self.skip_while(digit);
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] =
            self.rest()
        {
            self.at += 2;
            self.skip_while(digit);
        }
        self.refuse_junk("numeric literal")?;
        self.push(Kind::Number, self.written().into());
        Ok(())
    }

    /// `0x10` and `1_000` must not be read as a number and a column's label.
    fn refuse_junk(&mut self, after: &str) -> Result<()> {
        if starts_word(self.peek(0)) {
            self.skip_while(continues_word);
            return Err(self.error(&format!("trailing junk after {after}")));
        }
        Ok(())
    }

    /// An operator ends before a comment. It ends in a sign only if it has a character that none of
    /// standard SQL's operators has, so that `a>-1` compares with a negative number.
    fn operator(&mut self) -> Result<()> {
        while is_operator(self.peek(0))
            && !matches!(self.rest(), [b'-', b'-', ..] | [b'/', b'*', ..])
        {
            spend(1);
            self.at += 1;
        }
        let (run, end) = (self.written(), self.at);
        if run.bytes().all(|byte| b"+-*/<>=".contains(&byte)) {
            self.at = self.start + run.trim_end_matches(['+', '-']).len().max(1);
        }
        match self.written() {
            "=>" => self.symbol(0),
            "!=" => self.push(Kind::Operator, "<>".into()),
            long if long.len() > MAX_NAME_BYTES => return Err(self.error("operator too long")),
            operator => self.push(Kind::Operator, operator.into()),
        }
        // The signs are taken now, because finding each one anew would take quadratic time.
        while self.at < end {
            self.at += 1;
            self.push(Kind::Operator, self.written().into());
            self.check_count()?;
        }
        Ok(())
    }
}

fn is_operator(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}
