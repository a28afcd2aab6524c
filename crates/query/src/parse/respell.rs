//! PostgreSQL syntax that sqlparser lacks, respelled as tokens that it accepts or refused by name.
//!
//! Where the tree has no place for a meaning, it is carried in an identifier that no client can
//! write, and the binder reads it back.

use baton_values::{Result, SqlError};
use sqlparser::keywords::Keyword as K;
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// The first part of the `OF` name that turns FOR UPDATE into FOR NO KEY UPDATE, and FOR SHARE
/// into FOR KEY SHARE. Clients can't write an empty identifier.
pub(crate) const WEAKER_LOCK: &str = "";
/// The quote of an identifier in `ON CONFLICT (...)` whose text is an index's expression.
pub(crate) const EXPRESSION_QUOTE: char = '[';

/// The quoted field name that stands for the `*` of `(record).*`.
pub(crate) const ALL_FIELDS: &str = "*";

pub(super) fn respell(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = Tokens(tokens);
    let mut at = 0;
    while at < tokens.0.len() {
        tokens.respell_at(at)?;
        at += 1;
    }
    Ok(tokens.0)
}

struct Tokens(Vec<TokenWithSpan>);

impl Tokens {
    fn token(&self, at: usize) -> &Token {
        self.0.get(at).map_or(&Token::EOF, |token| &token.token)
    }

    fn keyword(&self, at: usize) -> K {
        match self.token(at) {
            Token::Word(word) => word.keyword,
            _ => K::NoKeyword,
        }
    }

    fn has(&self, at: usize, keywords: &[K]) -> bool {
        keywords.iter().enumerate().all(|(i, keyword)| self.keyword(at + i) == *keyword)
    }

    fn is_word(&self, at: usize, text: &str) -> bool {
        matches!(self.token(at), Token::Word(word)
            if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
    }

    fn replace(&mut self, at: usize, end: usize, with: impl IntoIterator<Item = Token>) {
        let span = self.0[at].span;
        self.0.splice(at..end, with.into_iter().map(|token| TokenWithSpan::new(token, span)));
    }

    fn respell_at(&mut self, at: usize) -> Result<()> {
        match self.token(at) {
            Token::Word(_) => {}
            Token::RParen
                if *self.token(at + 1) == Token::Period && *self.token(at + 2) == Token::Mul =>
            {
                self.replace(at + 2, at + 3, [Token::make_word(ALL_FIELDS, Some('"'))]);
                return Ok(());
            }
            _ => return Ok(()),
        }
        let word = Token::make_keyword;
        let before = at.wrapping_sub(1);
        let refused = match (self.keyword(at), self.keyword(at + 1)) {
            (K::ROWS, K::FROM) if *self.token(at + 2) == Token::LParen => "ROWS FROM",
            (K::WHERE, K::CURRENT) if self.keyword(at + 2) == K::OF => "WHERE CURRENT OF",
            (K::VARIADIC, _) => "VARIADIC",
            (K::ROW | K::PRECEDING | K::FOLLOWING, K::EXCLUDE) => "EXCLUDE in a window frame",
            _ => "",
        };
        if !refused.is_empty() {
            return Err(SqlError::unsupported(refused));
        }
        match (self.keyword(at), self.keyword(at + 1)) {
            (K::FOR, K::NO) if self.has(at + 2, &[K::KEY, K::UPDATE]) => {
                self.lock_clause(at, 4, "UPDATE", true);
            }
            (K::FOR, K::KEY) if self.keyword(at + 2) == K::SHARE => {
                self.lock_clause(at, 3, "SHARE", true);
            }
            (K::FOR, K::UPDATE) => self.lock_clause(at, 2, "UPDATE", false),
            (K::FOR, K::SHARE) => self.lock_clause(at, 2, "SHARE", false),
            (K::FOR, K::READ) if self.keyword(at + 2) == K::ONLY => self.replace(at, at + 3, []),
            (K::BETWEEN, K::SYMMETRIC) => self.symmetric(at + 1),
            (K::BETWEEN, K::ASYMMETRIC) => self.replace(at + 1, at + 2, []),
            (K::ON, K::CONFLICT) if *self.token(at + 2) == Token::LParen => {
                self.conflict_target(at + 3);
            }
            (K::ANY | K::SOME | K::ALL, _)
                if !matches!(self.token(before), Token::Word(_))
                    && *self.token(at + 1) == Token::LParen
                    && self.keyword(at + 2) == K::VALUES =>
            {
                if let Some(end) = self.closing(at + 1) {
                    self.replace(end, end, [Token::RParen, Token::make_word("list", None)]);
                    self.replace(
                        at + 2,
                        at + 2,
                        [word("SELECT"), Token::Mul, word("FROM"), Token::LParen],
                    );
                }
            }
            // sqlparser takes only a bare comparison before ANY or ALL.
            (K::OPERATOR, _)
                if self.is_word(at + 2, "pg_catalog")
                    && *self.token(at + 5) == Token::RParen
                    && matches!(self.keyword(at + 6), K::ANY | K::SOME | K::ALL) =>
            {
                self.replace(at, at + 6, [self.token(at + 4).clone()]);
            }
            (K::TABLE, _) if self.starts_query(at) => {
                self.replace(at, at + 1, [word("SELECT"), Token::Mul, word("FROM")]);
            }
            _ if self.is_word(at, "isnull")
                && self.keyword(before) != K::AS
                && *self.token(before) != Token::Period =>
            {
                self.replace(at, at + 1, [word("IS"), word("NULL")]);
            }
            _ => {}
        }
        Ok(())
    }

    /// The parenthesis that closes the one at `open`.
    fn closing(&self, open: usize) -> Option<usize> {
        let mut depth = 0;
        (open..self.0.len()).find(|at| {
            depth += i32::from(*self.token(*at) == Token::LParen);
            depth -= i32::from(*self.token(*at) == Token::RParen);
            depth == 0
        })
    }

    fn starts_query(&self, at: usize) -> bool {
        at == 0
            || matches!(self.token(at - 1), Token::LParen | Token::RParen)
            || matches!(
                self.keyword(at - 1),
                K::UNION | K::EXCEPT | K::INTERSECT | K::ALL | K::AS | K::EXPLAIN
            )
    }

    /// Brackets the lower bound of BETWEEN SYMMETRIC, so that it is taken for a call.
    fn symmetric(&mut self, at: usize) {
        let (mut depth, mut outside) = (0, 0);
        let and = (at + 1..self.0.len()).find(|&end| {
            outside += usize::from(depth == 0);
            match (self.token(end), self.keyword(end)) {
                (Token::LParen | Token::LBracket, _) | (_, K::CASE) => depth += 1,
                (Token::RParen | Token::RBracket, _) | (_, K::END) => depth -= 1,
                _ => {}
            }
            depth == 0 && self.keyword(end) == K::AND
        });
        let is_bracketed = outside == 2
            && *self.token(at + 1) == Token::LParen
            && !matches!(self.keyword(at + 2), K::SELECT | K::WITH | K::VALUES);
        if let Some(and) = and.filter(|_| !is_bracketed) {
            self.replace(and, and, [Token::RParen]);
            self.replace(at + 1, at + 1, [Token::LParen]);
        }
    }

    /// Writes one clause for each table of `FOR ... OF a, b`, and marks the weaker modes.
    fn lock_clause(&mut self, at: usize, words: usize, mode: &str, weaker: bool) {
        let mut end = at + words;
        let mut tables = Vec::new();
        if self.keyword(end) == K::OF {
            while tables.is_empty() || *self.token(end) == Token::Comma {
                tables.push(Some(self.token(end + 1).clone()));
                end += 2;
            }
        }
        if end > self.0.len() || !weaker && tables.len() < 2 {
            return;
        }
        if tables.is_empty() {
            tables.push(None);
        }
        let waits = match self.keyword(end) {
            K::NOWAIT => 1,
            K::SKIP if self.keyword(end + 1) == K::LOCKED => 2,
            _ => 0,
        };
        let mut clauses = Vec::new();
        for table in tables {
            clauses.extend(["FOR", mode, "OF"].map(Token::make_keyword));
            if weaker {
                clauses.push(Token::make_word(WEAKER_LOCK, Some('"')));
                clauses.extend(table.as_ref().map(|_| Token::Period));
            }
            clauses.extend(table);
            clauses.extend((end..end + waits).map(|i| self.token(i).clone()));
        }
        self.replace(at, end + waits, clauses);
    }

    /// Turns each item of a conflict target that is more than a name into one identifier.
    fn conflict_target(&mut self, mut start: usize) {
        let (mut at, mut depth) = (start, 0);
        loop {
            let last = *self.token(at) == Token::RParen;
            match self.token(at) {
                Token::EOF => return,
                Token::Comma | Token::RParen if depth == 0 => {
                    if at > start + 1 {
                        let text: Vec<_> = (start..at).map(|i| source(self.token(i))).collect();
                        let item = Token::make_word(&text.join(" "), Some(EXPRESSION_QUOTE));
                        self.replace(start, at, [item]);
                        at = start + 1;
                    }
                    if last {
                        return;
                    }
                    start = at + 1;
                }
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth -= 1,
                _ => {}
            }
            at += 1;
        }
    }
}

/// A token as text that reads back as the same token.
fn source(token: &Token) -> String {
    match token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => {
            format!("'{}'", text.replace('\'', "''"))
        }
        Token::Word(word) if word.quote_style.is_some() => {
            format!("\"{}\"", word.value.replace('"', "\"\""))
        }
        other => other.to_string(),
    }
}
