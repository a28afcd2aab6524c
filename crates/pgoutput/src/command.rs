//! The commands that a replication connection takes beside SQL.

use crate::Lsn;

/// Each with its value, if it has one.
pub type Options = Vec<(String, Option<String>)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    IdentifySystem,
    /// Options of the old style come as those of the new.
    CreateSlot {
        name: String,
        is_temporary: bool,
        plugin: String,
        options: Options,
    },
    DropSlot {
        name: String,
        waits: bool,
    },
    Start {
        slot: String,
        from: Lsn,
        options: Options,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCommand {
    #[error("syntax error in a replication command, at \"{0}\"")]
    Syntax(String),
    #[error("{0}")]
    Unsupported(&'static str),
    #[error("a replication command may have at most {MAX_BYTES} bytes")]
    TooLong,
}

/// All that is done with a command is in proportion to its length, and none of it is metered.
const MAX_BYTES: usize = 1 << 20;

const PHYSICAL: BadCommand = BadCommand::Unsupported("physical replication");
const OF_PHYSICAL: [&str; 4] =
    ["BASE_BACKUP", "READ_REPLICATION_SLOT", "TIMELINE_HISTORY", "UPLOAD_MANIFEST"];

/// What is left of a command.
struct Words<'t>(&'t str);

impl Words<'_> {
    /// The next word or sign, unless a quote comes next.
    fn peek(&self) -> &str {
        let rest = self.0.trim_start();
        let end = rest.find(|it: char| !it.is_alphanumeric() && !"_$/".contains(it));
        match end.unwrap_or(rest.len()) {
            0 if rest.starts_with(['(', ')', ',', ';']) => &rest[..1],
            end => &rest[..end],
        }
    }

    fn skip(&mut self) {
        self.0 = &self.0.trim_start()[self.peek().len()..];
    }

    fn take(&mut self, word: &str) -> bool {
        let is_next = self.peek() == word;
        is_next.then(|| self.skip()).is_some()
    }

    fn unexpected(&self) -> BadCommand {
        BadCommand::Syntax(self.0.trim().chars().take(40).collect())
    }

    fn quoted(&mut self, quote: char) -> Result<Option<String>, BadCommand> {
        let (mut text, mut is_first) = (String::new(), true);
        let mut rest = self.0.trim_start();
        while let Some(inside) = rest.strip_prefix(quote) {
            text.extend((!std::mem::take(&mut is_first)).then_some(quote));
            let (part, after) = inside.split_once(quote).ok_or_else(|| self.unexpected())?;
            text.push_str(part);
            rest = after;
        }
        self.0 = rest;
        Ok((!is_first).then_some(text))
    }

    fn name(&mut self) -> Result<String, BadCommand> {
        if let Some(name) = self.quoted('"')? {
            return Ok(name);
        }
        let name = self.peek().to_ascii_lowercase();
        if !name.starts_with(|it: char| it.is_alphanumeric() || it == '_') {
            return Err(self.unexpected());
        }
        self.skip();
        Ok(name)
    }

    /// Empty if no list comes next.
    fn options(&mut self) -> Result<Options, BadCommand> {
        let mut options = Options::new();
        while self.take(if options.is_empty() { "(" } else { "," }) {
            let name = self.name()?;
            let value = match self.quoted('\'')? {
                None if !matches!(self.peek(), "," | ")") => Some(self.name()?),
                value => value,
            };
            options.push((name, value));
        }
        if options.is_empty() || self.take(")") { Ok(options) } else { Err(self.unexpected()) }
    }

    fn expect_logical(&mut self) -> Result<(), BadCommand> {
        match self.take("LOGICAL") {
            true => Ok(()),
            false if self.peek() == "PHYSICAL" || self.peek().contains('/') => Err(PHYSICAL),
            false => Err(self.unexpected()),
        }
    }

    fn create_slot(&mut self) -> Result<Command, BadCommand> {
        let (name, is_temporary) = (self.name()?, self.take("TEMPORARY"));
        self.expect_logical()?;
        let (plugin, mut options) = (self.name()?, self.options()?);
        let old = [
            ("EXPORT_SNAPSHOT", "snapshot", "export"),
            ("NOEXPORT_SNAPSHOT", "snapshot", "nothing"),
            ("USE_SNAPSHOT", "snapshot", "use"),
            ("TWO_PHASE", "two_phase", "true"),
        ];
        while let Some((_, name, value)) = old.iter().find(|it| self.take(it.0)) {
            options.push(((*name).to_owned(), Some((*value).to_owned())));
        }
        Ok(Command::CreateSlot { name, is_temporary, plugin, options })
    }

    fn start(&mut self) -> Result<Command, BadCommand> {
        let slot = if self.take("SLOT") { self.name()? } else { return Err(PHYSICAL) };
        self.expect_logical()?;
        let from = self.peek().parse().map_err(|_| self.unexpected())?;
        self.skip();
        Ok(Command::Start { slot, from, options: self.options()? })
    }
}

impl Command {
    /// `None` for any other text, which is SQL.
    pub fn parse(text: &str) -> Result<Option<Self>, BadCommand> {
        let mut words = Words(&text[..text.floor_char_boundary(MAX_BYTES)]);
        let rest: fn(&mut Words) -> Result<Self, BadCommand> = match words.peek() {
            "IDENTIFY_SYSTEM" => |_| Ok(Self::IdentifySystem),
            "CREATE_REPLICATION_SLOT" => |words| words.create_slot(),
            "DROP_REPLICATION_SLOT" => {
                |words| Ok(Self::DropSlot { name: words.name()?, waits: words.take("WAIT") })
            }
            "START_REPLICATION" => |words| words.start(),
            word if OF_PHYSICAL.contains(&word) => return Err(PHYSICAL),
            _ => return Ok(None),
        };
        if text.len() > MAX_BYTES {
            return Err(BadCommand::TooLong);
        }
        words.skip();
        let command = rest(&mut words)?;
        words.take(";");
        if words.0.trim().is_empty() { Ok(Some(command)) } else { Err(words.unexpected()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn options(pairs: &[(&str, Option<&str>)]) -> Options {
        pairs.iter().map(|(name, value)| ((*name).into(), value.map(Into::into))).collect()
    }

    #[test]
    fn names_and_options_may_be_quoted_or_bare() {
        let text = r#"START_REPLICATION SLOT "a""b" LOGICAL 1/16B3748 ("proto_version" '1', names '"it''s"', Messages);"#;
        let given = [("proto_version", Some("1")), ("names", Some("\"it's\"")), ("messages", None)];
        let start = Command::Start {
            slot: "a\"b".into(),
            from: Lsn(0x1_016B_3748),
            options: options(&given),
        };
        assert_eq!(Command::parse(text), Ok(Some(start)));
        let create =
            Command::parse("CREATE_REPLICATION_SLOT S TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')");
        assert!(
            matches!(&create, Ok(Some(Command::CreateSlot { name, is_temporary: true, .. })) if name == "s")
        );
        assert_eq!(
            Command::parse(
                r#"CREATE_REPLICATION_SLOT "s" TEMPORARY LOGICAL "pgoutput" USE_SNAPSHOT"#
            ),
            create
        );
    }

    #[test]
    fn other_text_is_sql_or_an_error() {
        assert_eq!(Command::parse("SHOW wal_level"), Ok(None));
        assert_eq!(Command::parse(""), Ok(None));
        assert_eq!(Command::parse("START_REPLICATION 0/0 TIMELINE 1"), Err(PHYSICAL));
        assert_eq!(Command::parse("CREATE_REPLICATION_SLOT s PHYSICAL"), Err(PHYSICAL));
        for text in [
            "DROP_REPLICATION_SLOT",
            "DROP_REPLICATION_SLOT \"s",
            "START_REPLICATION SLOT s LOGICAL 0/0 (a 'b'",
            "IDENTIFY_SYSTEM é",
        ] {
            assert!(matches!(Command::parse(text), Err(BadCommand::Syntax(_))), "{text}");
        }
    }
}
