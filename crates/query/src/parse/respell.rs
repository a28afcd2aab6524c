//! PostgreSQL syntax that sqlparser lacks, respelled as tokens that it accepts or refused by name.
//!
//! Where the tree has no place for a meaning, it is carried in an identifier that no client can
//! write, and the binder reads it back.

use std::cell::Cell;

use baton_values::{Result, SqlError, sql_error};
use sqlparser::keywords::Keyword as K;
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// The first part of the `OF` name that turns FOR UPDATE into FOR NO KEY UPDATE, and FOR SHARE
/// into FOR KEY SHARE. Clients can't write an empty identifier.
pub(crate) const WEAKER_LOCK: &str = "";
/// The quote of an identifier whose text is an expression: an index's in `ON CONFLICT (...)`, or
/// an array's element after SET.
pub(crate) const EXPRESSION_QUOTE: char = '[';

/// The quoted field name that stands for the `*` of `(record).*`.
pub(crate) const ALL_FIELDS: &str = "*";

/// Words that PostgreSQL takes as names anywhere, and sqlparser reserves for other dialects.
const FOREIGN_KEYWORDS: [K; 30] = [
    K::ANTI,
    K::ASOF,
    K::CLUSTER,
    K::CONNECT,
    K::DIRECTORY,
    K::DISTRIBUTE,
    K::DIV,
    K::FORMAT,
    K::GLOB,
    K::GLOBAL,
    K::LOCAL,
    K::MATCH,
    K::MATCH_CONDITION,
    K::MATCH_RECOGNIZE,
    K::MEMBER,
    K::MINUS,
    K::OPEN,
    K::OUTPUT,
    K::PIVOT,
    K::PREWHERE,
    K::QUALIFY,
    K::REGEXP,
    K::REPLACE,
    K::RLIKE,
    K::SEMI,
    K::SETTINGS,
    K::SORT,
    K::TOP,
    K::UNPIVOT,
    K::XOR,
];

/// Each respelling may scan or move the rest of the statement, so very many of them take long.
const MAX_WORK: usize = 100_000_000;

pub(super) fn respell(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = Tokens(tokens, Cell::new(0));
    let mut at = 0;
    while at < tokens.0.len() {
        tokens.respell_at(at)?;
        if tokens.1.get() > MAX_WORK {
            return Err(sql_error!(STATEMENT_TOO_COMPLEX, "statement is too long for its syntax"));
        }
        at += 1;
    }
    Ok(tokens.0)
}

/// The tokens, and how many times one has been looked at or moved.
struct Tokens(Vec<TokenWithSpan>, Cell<usize>);

impl Tokens {
    fn token(&self, at: usize) -> &Token {
        self.1.update(|work| work + 1);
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
        self.1.update(|work| work + self.0.len() - end);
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
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk => {
                self.match_operator(at);
                return Ok(());
            }
            _ => return Ok(()),
        }
        if self.is_name(at)
            && let Token::Word(word) = &mut self.0[at].token
        {
            word.keyword = K::NoKeyword;
        }
        let word = Token::make_keyword;
        let before = at.wrapping_sub(1);
        let refused = match (self.keyword(at), self.keyword(at + 1)) {
            (K::ROWS, K::FROM) if *self.token(at + 2) == Token::LParen => "ROWS FROM",
            (K::WHERE, K::CURRENT) if self.keyword(at + 2) == K::OF => "WHERE CURRENT OF",
            (K::VARIADIC, _) => "VARIADIC",
            (K::SEARCH, _) if self.keyword(at + 2) == K::FIRST => "SEARCH in a recursive query",
            (K::CYCLE, _) if *self.token(before) == Token::RParen && self.sets_mark(at + 1) => {
                "CYCLE in a recursive query"
            }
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
            (K::SET, _) => self.assigned_elements(at + 1),
            (K::SUBSTRING, _) if *self.token(at + 1) == Token::LParen => {
                self.substring_similar(at + 2)
            }
            (K::INTERVAL, _)
                if *self.token(at + 1) == Token::LParen
                    && matches!(self.token(at + 4), Token::SingleQuotedString(_)) =>
            {
                // sqlparser would drop the precision of `INTERVAL(3) '...'`.
                self.0[at..at + 5].rotate_right(1);
                self.replace(at + 1, at + 1, [Token::DoubleColon]);
            }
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

    /// Whether a word that sqlparser would take for a keyword is a name.
    fn is_name(&self, at: usize) -> bool {
        const FIELDS: [K; 6] = [K::YEAR, K::MONTH, K::DAY, K::HOUR, K::MINUTE, K::SECOND];
        let is_called = *self.token(at + 1) == Token::LParen;
        match self.keyword(at) {
            K::TRIM | K::CUBE | K::ROLLUP | K::UNNEST | K::OPERATOR => !is_called,
            K::INTERVAL => {
                let is_literal = matches!(
                    self.token(at + 1),
                    Token::SingleQuotedString(_)
                        | Token::EscapedStringLiteral(_)
                        | Token::DollarQuotedString(_)
                );
                !is_called && !is_literal && !FIELDS.contains(&self.keyword(at + 1))
            }
            keyword => FOREIGN_KEYWORDS.contains(&keyword),
        }
    }

    /// Whether a list of names and then SET come next.
    fn sets_mark(&self, mut at: usize) -> bool {
        while *self.token(at + 1) == Token::Comma {
            at += 2;
        }
        self.keyword(at + 1) == K::SET
    }

    fn starts_query(&self, at: usize) -> bool {
        at == 0
            || at > 1 && self.keyword(at - 2) == K::INTO && self.keyword(at - 1) != K::TEMP
            || matches!(self.token(at - 1), Token::LParen | Token::RParen)
            || matches!(
                self.keyword(at - 1),
                K::UNION | K::EXCEPT | K::INTERSECT | K::ALL | K::AS | K::EXPLAIN
            )
    }

    /// The places from `start` on that no brackets or CASE enclose, up to the one that closes them all.
    fn outermost(&self, start: usize) -> impl Iterator<Item = usize> {
        let places = (start..self.0.len()).scan(0, |depth, at| {
            let before = *depth;
            match (self.token(at), self.keyword(at)) {
                (Token::LParen | Token::LBracket, _) | (_, K::CASE) => *depth += 1,
                (Token::RParen | Token::RBracket, _) | (_, K::END) => *depth -= 1,
                _ => {}
            }
            (before >= 0).then_some((at, before))
        });
        places.filter(|place| place.1 == 0).map(|place| place.0)
    }

    /// The parenthesis that closes the one at `open`.
    fn closing(&self, open: usize) -> Option<usize> {
        self.outermost(open + 1).find(|at| *self.token(*at) == Token::RParen)
    }

    /// Brackets the lower bound of BETWEEN SYMMETRIC, so that it is taken for a call.
    fn symmetric(&mut self, at: usize) {
        let and = self.outermost(at + 1).enumerate().find(|(_, end)| self.keyword(*end) == K::AND);
        let is_bracketed = *self.token(at + 1) == Token::LParen
            && !matches!(self.keyword(at + 2), K::SELECT | K::WITH | K::VALUES);
        if let Some((_, and)) = and.filter(|(before, _)| *before > 1 || !is_bracketed) {
            self.replace(and, and, [Token::RParen]);
            self.replace(at + 1, at + 1, [Token::LParen]);
        }
    }

    /// Gives an infix `~` the precedence of other operators. sqlparser gives it that of `=`.
    fn match_operator(&mut self, at: usize) {
        let before = at.wrapping_sub(1);
        let is_infix = match self.token(before) {
            Token::RParen
            | Token::RBracket
            | Token::SingleQuotedString(_)
            | Token::Placeholder(_) => true,
            Token::Word(word) => {
                matches!(word.keyword, K::NoKeyword | K::TEXT | K::NAME | K::VALUE)
            }
            _ => false,
        };
        let is_quantified = matches!(self.keyword(at + 1), K::ANY | K::SOME | K::ALL);
        if is_infix && !is_quantified && *self.token(at + 1) != Token::RParen {
            self.0[at].token = Token::CustomBinaryOperator(self.token(at).to_string());
        }
    }

    /// Turns `a SIMILAR b ESCAPE c` into `a FROM b FOR c`.
    fn substring_similar(&mut self, start: usize) {
        let find = |keyword| self.outermost(start).find(|at| self.keyword(*at) == keyword);
        if let (Some(similar), Some(escape), None) =
            (find(K::SIMILAR), find(K::ESCAPE), find(K::TO))
        {
            self.0[similar].token = Token::make_keyword("FROM");
            self.0[escape].token = Token::make_keyword("FOR");
        }
    }

    /// Turns each `array[index]` that the list after SET assigns to into one identifier.
    fn assigned_elements(&mut self, start: usize) {
        let is_end = |at| matches!(self.keyword(at), K::WHERE | K::RETURNING | K::SET);
        let is_from = |at| self.keyword(at) == K::FROM && self.keyword(at - 1) != K::DISTINCT;
        let list: Vec<_> =
            self.outermost(start).take_while(|at| !is_end(*at) && !is_from(*at)).collect();
        for &[name, open, next] in list.array_windows().rev() {
            let is_target = name == start || *self.token(name - 1) == Token::Comma;
            if is_target && *self.token(open) == Token::LBracket && *self.token(next) == Token::Eq {
                self.quote_expression(name, next);
            }
        }
    }

    fn quote_expression(&mut self, start: usize, end: usize) {
        let text: Vec<_> = (start..end).map(|at| source(self.token(at))).collect();
        self.replace(start, end, [Token::make_word(&text.join(" "), Some(EXPRESSION_QUOTE))]);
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
                        self.quote_expression(start, at);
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
