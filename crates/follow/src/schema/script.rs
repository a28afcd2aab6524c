//! Splits `pg_dump`'s script into statements, and says when each is to run.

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
    /// At the cut-over. It makes a trigger fire for the follower's writes too.
    Last,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    pub stage: Stage,
    pub sql: String,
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

/// `words` are in upper case, and a qualified name is one of them. `None` is for the dump's own session.
fn stage(words: &[&str]) -> Option<Stage> {
    Some(match words {
        []
        | ["SET" | "SELECT" | "BEGIN" | "START" | "COMMIT" | "END" | "ROLLBACK" | "ABORT", ..] => {
            return None;
        }
        ["ALTER", "TABLE", "ONLY", _, action @ ..] | ["ALTER", "TABLE", _, action @ ..] => {
            match action {
                ["ADD", "CONSTRAINT", _, "PRIMARY", ..] => Stage::First,
                ["ADD", "CONSTRAINT", _, "UNIQUE" | "EXCLUDE", ..] => Stage::Index,
                ["ADD", "CONSTRAINT", ..] | ["DISABLE", "TRIGGER", ..] => Stage::Late,
                ["REPLICA", "IDENTITY", ..]
                | ["CLUSTER", ..]
                | ["ALTER", "COLUMN", _, "SET", "COMPRESSION", ..] => Stage::Optional,
                ["ENABLE", "ALWAYS" | "REPLICA", ..] => Stage::Last,
                _ => Stage::First,
            }
        }
        ["CREATE", "INDEX", ..] | ["CREATE", "UNIQUE", "INDEX", ..] => Stage::Index,
        ["CREATE" | "ALTER", "STATISTICS", ..] | ["COMMENT", "ON", "STATISTICS", ..] => {
            Stage::Optional
        }
        ["ALTER", "EVENT", "TRIGGER", _, "ENABLE", "ALWAYS" | "REPLICA"] => Stage::Last,
        ["CREATE" | "ALTER", "TRIGGER" | "CONSTRAINT" | "EVENT" | "INDEX", ..]
        | ["ALTER", "DOMAIN", _, "ADD", ..]
        | ["COMMENT", "ON", "INDEX" | "CONSTRAINT" | "TRIGGER" | "EVENT", ..] => Stage::Late,
        _ => Stage::First,
    })
}

/// In order of their stages, and otherwise of the script.
pub fn steps(script: &str) -> Vec<Step> {
    let script = script.trim_start_matches('\u{feff}');
    let (mut steps, mut words, mut span) = (Vec::new(), Vec::<String>::new(), 0..0);
    let mut end = |words: &mut Vec<String>, sql: &str| {
        let stage = stage(&Vec::from_iter(words.iter().map(String::as_str)));
        steps.extend(stage.map(|stage| Step { stage, sql: sql.into() }));
        words.clear();
    };
    let (mut at, mut parentheses, mut blocks) = (0, 0, 0);
    while at < script.len() {
        let (length, counts) = token(&script[at..]);
        let (word, start) = (script[at..][..length].to_ascii_uppercase(), at);
        at += length;
        let last = words.last().map_or("", String::as_str);
        match &*word {
            _ if !counts => continue,
            ";" if parentheses <= 0 && blocks == 0 => {
                end(&mut words, &script[span.clone()]);
                continue;
            }
            _ if last.ends_with('.') => {}
            "(" => parentheses += 1,
            ")" => parentheses -= 1,
            "ATOMIC" if last == "BEGIN" && parentheses == 0 => blocks += 1,
            "CASE" if blocks > 0 => blocks += 1,
            "END" if blocks > 0 => blocks -= 1,
            _ => {}
        }
        span = if words.is_empty() { start } else { span.start }..at;
        match words.last_mut() {
            Some(last) if word == "." || last.ends_with('.') => *last += &word,
            _ => words.push(word),
        }
    }
    end(&mut words, &script[span]);
    steps.sort_by_key(|step| if step.stage == Stage::Optional { Stage::Late } else { step.stage });
    steps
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
            "\u{feff}\\restrict a'b\r\n-- it's\nSET a = 'b';;\n{}\r\n-- end",
            statements.join(";\r\n")
        );
        assert_eq!(Vec::from_iter(steps(&script).into_iter().map(|it| it.sql)), statements);
        for (cut, _) in script.char_indices() {
            assert!(steps(&script[..cut]).len() <= statements.len());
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
            (Last, "ALTER TABLE public.t ENABLE ALWAYS TRIGGER t"),
        ];
        let script = crate::sql::list([8, 3, 0, 5, 6, 1, 7, 4, 2].map(|at| staged[at].1), ";");
        assert_eq!(steps(&script), staged.map(|(stage, sql)| Step { stage, sql: sql.into() }));
    }
}
