//! Splits `pg_dump`'s script into statements, and says when each is to run.

use crate::Result;
use crate::failure::stop;
use crate::sql::abridged;

/// The dump's settings that change the meaning of no statement in it, or that our sessions have already.
const IDLE_SETTINGS: [&str; 13] = [
    "STATEMENT_TIMEOUT",
    "LOCK_TIMEOUT",
    "IDLE_IN_TRANSACTION_SESSION_TIMEOUT",
    "TRANSACTION_TIMEOUT",
    "CHECK_FUNCTION_BODIES",
    "XMLOPTION",
    "CLIENT_MIN_MESSAGES",
    "ROW_SECURITY",
    "DEFAULT_TABLESPACE",
    "DEFAULT_TABLE_ACCESS_METHOD",
    "DEFAULT_WITH_OIDS",
    "ESCAPE_STRING_WARNING",
    "MAINTENANCE_WORK_MEM",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Before the copy. Primary keys come now, since Baton stores a table in its key's order.
    First,
    /// After the copy, side by side.
    Index,
    /// After the indexes, in order.
    Late,
    /// The same, but it changes no result, and is left out if the target lacks the feature.
    Optional,
}

/// What the script has set, as it has spelled that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Session {
    role: Option<String>,
    search_path: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub stage: Stage,
    pub sql: String,
    session: Session,
}

impl Step {
    pub fn new(stage: Stage, sql: String) -> Self {
        Self { stage, sql, session: Session::default() }
    }

    pub fn starts_with(&self, words: &[&str]) -> bool {
        let mut own = tokens(&self.sql);
        words.iter().all(|word| own.next().is_some_and(|it| it.eq_ignore_ascii_case(word)))
    }

    /// The statement under the script's settings, which hold for nothing else.
    pub fn text(&self) -> String {
        let mut text = self.sql.clone();
        if let Some(role) = &self.session.role {
            text = format!("SET LOCAL ROLE {role}; {text}; SET LOCAL ROLE NONE");
        }
        if let Some(path) = &self.session.search_path {
            text = format!(
                "SET LOCAL search_path = {path}; {text}; SET LOCAL search_path = pg_catalog, pg_temp"
            );
        }
        text
    }
}

impl Session {
    /// Whether the statement is for the dump's own session. `words` are `spelled` in upper case.
    fn takes(&mut self, words: &[&str], spelled: &[String], sql: &str) -> Result<bool> {
        let last = |count: usize| Some(spelled[spelled.len() - count..].concat());
        match words {
            [] | ["BEGIN" | "START" | "COMMIT" | "END", ..] => {}
            ["RESET", "ROLE"]
            | ["RESET", "SESSION", "AUTHORIZATION"]
            | ["SET", "ROLE", "NONE"]
            | ["SET", "SESSION", "AUTHORIZATION", "DEFAULT"] => self.role = None,
            ["SET", "ROLE", _] | ["SET", "SESSION", "AUTHORIZATION", _] => self.role = last(1),
            [
                "SELECT",
                "PG_CATALOG.SET_CONFIG",
                "(",
                "'SEARCH_PATH'",
                ",",
                "''",
                ",",
                "FALSE",
                ")",
            ] => self.search_path = None,
            ["SET", "SEARCH_PATH", "=" | "TO", path @ ..] => self.search_path = last(path.len()),
            ["SET", "STANDARD_CONFORMING_STRINGS", "=" | "TO", "ON" | "'ON'"] => {}
            // The file has been read as UTF-8.
            ["SET", "CLIENT_ENCODING", ..] => {}
            ["SET", name, ..] if IDLE_SETTINGS.contains(name) => {}
            ["SET" | "RESET" | "ROLLBACK" | "ABORT", ..] => {
                stop!(
                    "the schema has {}, which can't be honoured. Take it out, or dump again without it",
                    abridged(sql)
                )
            }
            ["SELECT" | "COPY" | "INSERT" | "UPDATE" | "DELETE" | "WITH", ..] => {
                stop!(
                    "the schema has {}, which is no definition. Make it with pg_dump --schema-only",
                    abridged(sql)
                )
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The length of a quoted text whose quote stands for itself when doubled.
fn quoted(text: &str, has_escapes: bool) -> usize {
    let (bytes, mut at) = (text.as_bytes(), 1);
    while at < bytes.len() {
        if bytes[at] == bytes[0] && bytes.get(at + 1) != Some(&bytes[0]) {
            return at + 1;
        }
        at += if bytes[at] == bytes[0] || has_escapes && bytes[at] == b'\\' { 2 } else { 1 };
    }
    text.len()
}

fn block_comment(text: &str) -> usize {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 && at < text.len() {
        (depth, at) = match text.as_bytes()[at..] {
            [b'/', b'*', ..] => (depth + 1, at + 2),
            [b'*', b'/', ..] => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    at
}

fn is_in_word(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_' || !c.is_ascii()
}

/// The length of the token that the text starts with, and whether it means anything.
fn token(text: &str) -> (usize, bool) {
    let first = text.chars().next().expect("there is text left");
    let until = |is_end: fn(char) -> bool| text.find(is_end).unwrap_or(text.len());
    match first {
        // A backslash starts a command for psql.
        _ if text.starts_with("--") || first == '\\' => (until(|c| c == '\n'), false),
        _ if text.starts_with("/*") => (block_comment(text), false),
        _ if first.is_ascii_whitespace() => (1, false),
        '\'' | '"' => (quoted(text, false), true),
        'e' | 'E' if text[1..].starts_with('\'') => (1 + quoted(&text[1..], true), true),
        '$' if let Some((name, rest)) = text[1..].split_once('$')
            && name.chars().all(is_in_word)
            && !name.starts_with(|c: char| c.is_ascii_digit()) =>
        {
            let tag = &text[..name.len() + 2];
            (rest.find(tag).map_or(text.len(), |body| body + 2 * tag.len()), true)
        }
        _ if is_in_word(first) => (until(|c| !is_in_word(c) && c != '$'), true),
        _ => (1, true),
    }
}

/// All of the text, each part with whether it means anything.
pub fn spans(mut text: &str) -> impl Iterator<Item = (&str, bool)> {
    std::iter::from_fn(move || {
        let (length, counts) = (!text.is_empty()).then(|| token(text))?;
        let (first, rest) = text.split_at(length);
        text = rest;
        Some((first, counts))
    })
}

/// Those that mean something.
pub fn tokens(text: &str) -> impl Iterator<Item = &str> {
    spans(text).filter_map(|(token, counts)| counts.then_some(token))
}

/// The catalog and the name of the table or the domain whose rows the statement runs a check on.
pub fn checked(sql: &str) -> Option<(&'static str, String)> {
    let words = Vec::from_iter(tokens(sql));
    let is = |at: usize, word: &str| words.get(at).is_some_and(|it| it.eq_ignore_ascii_case(word));
    let add = (0..words.len())
        .find(|at| is(*at, "ADD") && is(at + 1, "CONSTRAINT") && is(at + 3, "CHECK"))?;
    let kind = (0..add).rfind(|at| is(*at, "ALTER"))? + 1;
    let name = words.get(kind + 1 + usize::from(is(kind + 1, "ONLY"))..add)?.concat();
    Some((if is(kind, "DOMAIN") { "type" } else { "class" }, name))
}

/// The name of the table that the statement makes an index of.
pub fn indexed(sql: &str) -> Option<String> {
    let words = Vec::from_iter(tokens(sql));
    let is = |at: usize, word: &str| words.get(at).is_some_and(|it| it.eq_ignore_ascii_case(word));
    let find = |from: usize, word| (from..words.len()).find(|at| is(*at, word));
    let before = match (0..words.len())
        .find(|at| is(*at, "CREATE") && (is(at + 1, "INDEX") || is(at + 2, "INDEX")))
    {
        Some(create) => find(create, "ON")?,
        None => find(0, "TABLE").filter(|at| find(*at, "EXCLUDE").is_some())?,
    };
    let start = before + 1 + usize::from(is(before + 1, "ONLY"));
    Some(words.get(start..start + if is(start + 1, ".") { 3 } else { 1 })?.concat())
}

/// `words` are in upper case, and a qualified name is one of them.
fn stage(words: &[&str]) -> Stage {
    match words {
        ["ALTER", "TABLE", "ONLY", _, action @ ..] | ["ALTER", "TABLE", _, action @ ..] => {
            match action {
                ["ADD", "CONSTRAINT", _, "PRIMARY", ..] => Stage::First,
                ["ADD", "CONSTRAINT", _, "UNIQUE" | "EXCLUDE", ..] => Stage::Index,
                ["ADD", "CONSTRAINT", ..] | ["DISABLE" | "ENABLE", "TRIGGER" | "RULE", ..] => {
                    Stage::Late
                }
                ["REPLICA", "IDENTITY", ..]
                | ["CLUSTER", ..]
                | ["ALTER", "COLUMN", _, "SET", "COMPRESSION", ..] => Stage::Optional,
                _ => Stage::First,
            }
        }
        ["CREATE", "INDEX", ..] | ["CREATE", "UNIQUE", "INDEX", ..] => Stage::Index,
        ["CREATE" | "ALTER", "STATISTICS", ..] | ["COMMENT", "ON", "STATISTICS", ..] => {
            Stage::Optional
        }
        ["CREATE" | "ALTER", "TRIGGER" | "CONSTRAINT" | "EVENT" | "INDEX", ..]
        | ["ALTER", "DOMAIN", _, "ADD", ..]
        | ["COMMENT", "ON", "INDEX" | "CONSTRAINT" | "TRIGGER" | "EVENT", ..] => Stage::Late,
        _ => Stage::First,
    }
}

/// The place of the word that would make a trigger fire for the follower's writes too. The cut-over sees to that.
fn insistence(words: &[&str]) -> Option<usize> {
    let at = words.windows(2).position(|it| matches!(it, ["ENABLE", "ALWAYS" | "REPLICA"]))?;
    matches!(words, ["ALTER", "TABLE" | "EVENT", ..]).then_some(at + 1)
}

/// In order of their stages, and otherwise of the script.
pub fn steps(script: &str) -> Result<Vec<Step>> {
    let script = script.trim_start_matches('\u{feff}');
    let (mut steps, mut words, mut span) = (Vec::new(), Vec::<String>::new(), 0..0);
    let mut session = Session::default();
    let mut end = |mut spelled: Vec<String>, sql: &str| {
        let upper = Vec::from_iter(spelled.iter().map(|it| it.to_ascii_uppercase()));
        let (mut words, mut sql) =
            (Vec::from_iter(upper.iter().map(String::as_str)), sql.to_owned());
        if let Some(at) = insistence(&words) {
            (_, _) = (words.remove(at), spelled.remove(at));
            sql = spelled.join(" ");
        }
        if !session.takes(&words, &spelled, &sql)? {
            steps.push(Step { stage: stage(&words), sql, session: session.clone() });
        }
        Result::Ok(())
    };
    let (mut at, mut parentheses, mut blocks) = (0, 0, 0);
    while at < script.len() {
        let (length, counts) = token(&script[at..]);
        let (spelled, start) = (&script[at..][..length], at);
        let word = spelled.to_ascii_uppercase();
        at += length;
        let last = words.last().map_or("", String::as_str);
        match &*word {
            _ if word.starts_with('\\')
                && !word.starts_with("\\RESTRICT")
                && !word.starts_with("\\UNRESTRICT") =>
            {
                stop!("the schema has {}, which only psql can run", abridged(spelled))
            }
            _ if !counts => continue,
            ";" if parentheses <= 0 && blocks == 0 => {
                end(std::mem::take(&mut words), &script[span.clone()])?;
                continue;
            }
            _ if last.ends_with('.') => {}
            "(" => parentheses += 1,
            ")" => parentheses -= 1,
            "ATOMIC" if last.eq_ignore_ascii_case("BEGIN") && parentheses == 0 => blocks += 1,
            "CASE" if blocks > 0 => blocks += 1,
            "END" if blocks > 0 => blocks -= 1,
            _ => {}
        }
        span = if words.is_empty() { start } else { span.start }..at;
        match words.last_mut() {
            Some(last) if word == "." || last.ends_with('.') => *last += spelled,
            _ => words.push(spelled.into()),
        }
    }
    end(words, &script[span])?;
    steps.sort_by_key(|step| if step.stage == Stage::Optional { Stage::Late } else { step.stage });
    Ok(steps)
}

#[cfg(test)]
mod tests {
    use super::Stage::*;
    use super::*;

    #[test]
    fn semicolons_end_statements_only_outside_of_texts_and_bodies() {
        let statements = [
            r#"CREATE TABLE "a;""b".c (d text DEFAULT ';''--', e$$ text DEFAULT E'\';') /* /* ; */ ; */ WITH (x)"#,
            "CREATE FUNCTION f(int) RETURNS int AS $_$ SELECT $1; $$; é $_$",
            "CREATE FUNCTION g() RETURNS int BEGIN ATOMIC SELECT CASE WHEN t.end THEN $1 END; SELECT $2; END",
            "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)",
        ];
        let script = format!(
            "\u{feff}\\restrict a'b\r\n-- it's\nSET xmloption = 'b';;\n{}\r\n-- end",
            statements.join(";\r\n")
        );
        assert_eq!(
            Vec::from_iter(steps(&script).unwrap().into_iter().map(|it| it.sql)),
            statements
        );
        for (cut, _) in script.char_indices() {
            assert!(steps(&script[..cut]).unwrap_or_default().len() <= statements.len());
        }
    }

    #[test]
    fn only_what_the_rows_need_comes_before_them() {
        let staged = [
            (First, "CREATE TABLE public.index (a int)"),
            (First, r#"ALTER TABLE ONLY "ADD".cluster ADD CONSTRAINT "UNIQUE" PRIMARY KEY (a)"#),
            (First, "ALTER TABLE public.t ENABLE ROW LEVEL SECURITY"),
            (Index, "create unique index i on t (a)"),
            (Index, "ALTER TABLE ONLY public.t ADD CONSTRAINT u UNIQUE (a)"),
            (Late, "ALTER TABLE public.t ADD CONSTRAINT c CHECK (a > 0) NOT VALID"),
            (Optional, "ALTER TABLE ONLY public.t REPLICA IDENTITY FULL"),
            (
                Late,
                "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
            ),
            (Late, "ALTER TABLE public.t ENABLE TRIGGER t"),
        ];
        let script = crate::sql::list([3, 0, 5, 6, 1, 7, 8, 4, 2].map(|at| staged[at].1), ";");
        let steps = steps(&script.replace("ENABLE TRIGGER", "ENABLE ALWAYS TRIGGER")).unwrap();
        assert_eq!(Vec::from_iter(steps.iter().map(|it| (it.stage, &*it.sql))), staged);
    }

    #[test]
    fn a_setting_is_honoured_or_refused() {
        let script = r#"SET SESSION AUTHORIZATION "Lead"; GRANT a; RESET SESSION AUTHORIZATION; GRANT b; SET search_path TO x, "Y"; GRANT c"#;
        let texts = [
            r#"SET LOCAL ROLE "Lead"; GRANT a; SET LOCAL ROLE NONE"#,
            "GRANT b",
            r#"SET LOCAL search_path = x,"Y"; GRANT c; SET LOCAL search_path = pg_catalog, pg_temp"#,
        ];
        assert_eq!(Vec::from_iter(steps(script).unwrap().iter().map(Step::text)), texts);
        for refused in [
            "SET standard_conforming_strings = off",
            "SET DateStyle = DMY",
            "COPY t FROM stdin",
            "SELECT setval('s', 1)",
            "\\i more",
        ] {
            assert!(steps(refused).is_err(), "{refused}");
        }
    }

    #[test]
    fn a_check_names_what_it_is_added_to() {
        assert_eq!(
            checked("ALTER TABLE ONLY a.\"B\" ADD CONSTRAINT c CHECK (f(d))"),
            Some(("class", "a.\"B\"".into()))
        );
        assert_eq!(
            checked("alter domain a.b add constraint c check (f(VALUE))"),
            Some(("type", "a.b".into()))
        );
        assert_eq!(checked("ALTER TABLE a ADD CONSTRAINT c UNIQUE (d)"), None);
        assert_eq!(indexed("CREATE UNIQUE INDEX i ON ONLY a.b (f(c))"), Some("a.b".into()));
        assert_eq!(
            indexed("alter table a add constraint c exclude (f(d) with =)"),
            Some("a".into())
        );
        assert_eq!(indexed("ALTER INDEX a ATTACH PARTITION b"), None);
    }
}
