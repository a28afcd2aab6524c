//! Reads a psql script as the statements that psql would send.

use std::collections::BTreeMap;
use std::path::Path;

use lazy_regex::{Captures, regex};

use crate::generate::Statement;

/// The length of the string, quoted name, comment, word or single character that `text` starts with.
fn token_length(text: &str) -> usize {
    let simple = regex!(r#"(?s)^(--[^\n]*|[eE]'(\\.|''|[^'])*'|'[^']*'|"[^"]*"|::|\w[\w$]*|.)"#);
    if let Some(tag) = regex!(r"^\$([A-Za-z_]\w*)?\$").find(text) {
        let end = text[tag.end()..].find(tag.as_str());
        return end.map_or(text.len(), |end| end + 2 * tag.len());
    }
    if text.starts_with("/*") {
        let mut depth = 0;
        let end = regex!(r"/\*|\*/").find_iter(text).find(|mark| {
            depth += if mark.as_str() == "/*" { 1 } else { -1 };
            depth == 0
        });
        return end.map_or(text.len(), |mark| mark.end());
    }
    simple.find(text).map_or(text.len(), |token| token.end())
}

struct Reader<'a> {
    rest: &'a str,
    variables: BTreeMap<String, String>,
    folder: &'a Path,
}

impl Reader<'_> {
    /// Obeys the commands that name a data file, and says whether the command sends the statement.
    fn command(&mut self) -> bool {
        let line;
        (line, self.rest) = self.rest.split_at(self.rest.find('\n').unwrap_or(self.rest.len()));
        let words: Vec<_> = regex!(r"'[^']*'|\S+").find_iter(line).map(|it| it.as_str()).collect();
        match words[..] {
            [r"\getenv", name, "PG_ABS_SRCDIR"] => {
                self.variables.insert(name.into(), self.folder.display().to_string());
            }
            [r"\set", name, ref parts @ ..] => {
                let value = parts.iter().map(|part| match part.strip_prefix(':') {
                    Some(name) => self.variables.get(name).map_or("", String::as_str),
                    None => part.trim_matches('\''),
                });
                let value = value.collect();
                self.variables.insert(name.into(), value);
            }
            _ => {}
        }
        regex!(r"^\\(g|gset|gx|gexec|gdesc|crosstabview)\b").is_match(line)
    }

    /// The value of the variable that the text starts with, which is then passed over.
    fn variable(&mut self) -> Option<String> {
        let found = regex!(r"^:(?:'(\w+)'|(\w+))").captures(self.rest)?;
        let value = self.variables.get(found.get(1).or(found.get(2))?.as_str())?;
        self.rest = &self.rest[found[0].len()..];
        Some(if found.get(1).is_some() { format!("'{value}'") } else { value.clone() })
    }

    /// Gives a COPY the lines that follow it, or the file that it would read on the server.
    fn with_data(&mut self, sql: String) -> Statement {
        let Some(source) = regex!(r"(?is)^copy\b[^;]*?\bfrom\s+(stdin\b|'[^']*')").captures(&sql)
        else {
            return Statement::plain(sql);
        };
        let source = source[1].to_owned();
        if source.starts_with('\'') {
            let path = Path::new(source.trim_matches('\''));
            let input = path.starts_with(self.folder).then(|| std::fs::read_to_string(path).ok());
            let input = input.flatten();
            let sql = if input.is_some() { sql.replace(&source, "STDIN") } else { sql };
            return Statement { input, ..Statement::plain(sql) };
        }
        // A COPY that is meant to fail at once has no data, and the next statement follows it.
        let data = regex!(r"^[^\n]*\n((?:[^\n]*\n)*?)\\\.\n").captures(self.rest);
        let data = data.filter(|data| {
            !regex!(r"(?im)^(copy|select|create|drop|insert) .*;").is_match(&data[1])
        });
        self.rest = &self.rest[data.as_ref().map_or(0, |data| data[0].len())..];
        let input = data.map_or(String::new(), |data: Captures| data[1].into());
        Statement { input: Some(input), ..Statement::plain(sql) }
    }
}

/// Each statement, without its comments, and the line that it starts on. Data files are in `folder`.
pub fn statements(text: &str, folder: &Path) -> Vec<(usize, Statement)> {
    let mut reader = Reader { rest: text, variables: BTreeMap::new(), folder };
    let (mut statements, mut sql, mut start, mut depth) = (Vec::new(), String::new(), 0, 0);
    while !reader.rest.is_empty() {
        if sql.trim_start().is_empty() {
            start = text.len() - reader.rest.len();
        }
        let ends = if let Some(rest) = reader.rest.strip_prefix("\\;") {
            reader.rest = rest;
            sql.push(';');
            false
        } else if reader.rest.starts_with('\\') {
            reader.command()
        } else if let Some(value) = reader.variable() {
            sql += &value;
            false
        } else {
            let token;
            (token, reader.rest) = reader.rest.split_at(token_length(reader.rest));
            depth += i32::from(token == "(") - i32::from(token == ")");
            sql += if token.starts_with("--") || token.starts_with("/*") { " " } else { token };
            let is_in_body = || {
                regex!(r"(?is)\bbegin atomic\b").is_match(&sql)
                    && !regex!(r"(?i);\s*end\s*;$|atomic\s+end\s*;$").is_match(&sql)
            };
            token == ";" && depth <= 0 && !is_in_body()
        };
        if ends {
            let line = text[..start].matches('\n').count() + 1;
            statements.push((line, reader.with_data(std::mem::take(&mut sql).trim().into())));
            depth = 0;
        }
    }
    statements
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_is_split_where_psql_splits_it() {
        let text = "-- a;\n\\set n 1 '0'\nSELECT ';', $x$;$x$, E'\\';' /* /* ; */ ; */, :n::int;\n\
                    COPY t FROM stdin;\n1\n\\.\nSELECT (;) \\gset\n";
        let found = statements(text, Path::new("/"));
        let found: Vec<_> = found.iter().map(|(line, it)| format!("{line}: {it}")).collect();
        let expected = [
            "3: SELECT ';', $x$;$x$, E'\\';'  , 10::int;",
            "4: COPY t FROM stdin; -- with \"1\\n\"",
            "7: SELECT (;)",
        ];
        assert_eq!(found, expected);
    }
}
