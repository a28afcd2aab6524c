//! Limits that keep a statement's tree small and shallow.
//!
//! sqlparser bounds its own recursion, but it builds `1 + 1 + ...` and `a UNION b UNION ...` in
//! loops, and dropping such a tree recurses. So depth is bounded here, on the tokens.

use baton_values::{Result, SqlError, SqlState, check_room};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// Levels of recursion in the parser. A subquery takes two or three, and a parenthesis one.
pub(super) const MAX_NESTING: usize = 200;
/// Characters other than letters and digits in one text. There are at most twice as many tokens.
const MAX_SEPARATORS: usize = 2_000_000;
/// Tokens in one text.
const MAX_TOKENS: usize = 600_000;
/// As in a list of single tokens.
const TREE_BYTES_PER_TOKEN: usize = 1024;
/// Semicolons, SELECTs, VALUES and TABLEs in one text. Each stands for several kilobytes of tree.
const MAX_STATEMENTS: usize = 30_000;
/// Operators and keywords on any path from the tree's root to a leaf.
const MAX_CHAIN: usize = 6_000;

pub(super) fn check_text(sql: &str) -> Result<()> {
    let separators = || sql.chars().filter(|c| !c.is_alphanumeric()).count();
    if sql.len() > MAX_SEPARATORS && separators() > MAX_SEPARATORS {
        let message = format!("statement has more than {MAX_SEPARATORS} spaces and symbols");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    check_room(4 * sql.len() + sql.len().min(2 * MAX_SEPARATORS) * size_of::<TokenWithSpan>())
}

/// An upper bound on the depth of what stands between two brackets, or between CASE and END.
#[derive(Default)]
struct Group {
    is_case: bool,
    /// Set operations, which chain across commas.
    set_operations: usize,
    deepest_item: usize,
    item_operators: usize,
    item_deepest_group: usize,
}

impl Group {
    fn end_item(&mut self) {
        self.deepest_item = self.deepest_item.max(self.item_operators + self.item_deepest_group);
        (self.item_operators, self.item_deepest_group) = (0, 0);
    }

    fn depth(mut self) -> usize {
        self.end_item();
        self.set_operations + self.deepest_item + 1
    }

    /// Ends this group, and goes on with the one around it.
    fn close(&mut self, mut outer: Group) {
        std::mem::swap(self, &mut outer);
        self.item_operators += 1;
        self.item_deepest_group = self.item_deepest_group.max(outer.depth());
    }
}

pub(super) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    if tokens.len() > MAX_TOKENS {
        let message = format!("text has more than {MAX_TOKENS} tokens");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    check_room(tokens.len() * TREE_BYTES_PER_TOKEN)?;
    let is_costly = |token: &&TokenWithSpan| match &token.token {
        Token::Word(word) => {
            matches!(word.keyword, Keyword::SELECT | Keyword::VALUES | Keyword::TABLE)
        }
        other => *other == Token::SemiColon,
    };
    if tokens.len() > MAX_STATEMENTS && tokens.iter().filter(is_costly).count() > MAX_STATEMENTS {
        let message = format!("text has more than {MAX_STATEMENTS} statements and subqueries");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let mut outer = Vec::new();
    let mut group = Group::default();
    for token in tokens {
        let keyword = match &token.token {
            Token::Word(word) if word.value.is_empty() => {
                let message = "zero-length delimited identifier";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
            Token::Word(word) => word.keyword,
            _ => Keyword::NoKeyword,
        };
        match (&token.token, keyword) {
            (Token::LParen | Token::LBracket, _) | (_, Keyword::CASE) => {
                let inner = Group { is_case: keyword == Keyword::CASE, ..Group::default() };
                outer.push(std::mem::replace(&mut group, inner));
                if outer.len() > MAX_NESTING {
                    return Err(super::too_deep());
                }
            }
            (_, Keyword::END) if !group.is_case => group.item_operators += 1,
            (Token::RParen | Token::RBracket, _) | (_, Keyword::END) => {
                if let Some(outer) = outer.pop() {
                    group.close(outer);
                }
            }
            (Token::SemiColon, _) if outer.is_empty() => check_depth(std::mem::take(&mut group))?,
            (Token::Comma, _) | (_, Keyword::WHEN) => group.end_item(),
            (_, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS) => {
                group.set_operations += 1;
                group.end_item();
            }
            (Token::Word(_), Keyword::NoKeyword)
            | (Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_), _) => {}
            _ => group.item_operators += 1,
        }
    }
    while let Some(outer) = outer.pop() {
        group.close(outer);
    }
    check_depth(group)
}

fn check_depth(statement: Group) -> Result<()> {
    if statement.depth() > MAX_CHAIN { Err(super::too_deep()) } else { Ok(()) }
}
