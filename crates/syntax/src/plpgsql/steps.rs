//! The steps that hold no others.

use baton_values::{Result, Text};

use super::*;

const RAISE_OPTIONS: [&str; 9] =
    ["errcode", "message", "detail", "hint", "column", "constraint", "datatype", "table", "schema"];
const CURRENT_ITEMS: [&str; 2] = ["row_count", "pg_context"];
const STACKED_ITEMS: [&str; 11] = [
    "pg_context",
    "returned_sqlstate",
    "message_text",
    "pg_exception_detail",
    "pg_exception_hint",
    "pg_exception_context",
    "column_name",
    "constraint_name",
    "pg_datatype_name",
    "table_name",
    "schema_name",
];

impl Reader<'_> {
    /// Whether a variable is assigned to next, even if its name is a keyword too.
    pub(super) fn at_assignment(&self) -> bool {
        self.at_name()
            && matches!(self.parser.peek(self.parser.after_dotted(0)).bare(), ":=" | "=" | "[")
    }

    /// One step, without its semicolon.
    pub(super) fn action(&mut self) -> Result<Action> {
        if self.at_assignment() {
            let (variable, parts) = (self.variable()?, self.parts()?);
            self.assignment_sign()?;
            return Ok(Action::Assign(variable, parts, self.expression(&[])?));
        }
        let label = self.label()?;
        match self.parser.peek(0).bare() {
            "declare" | "begin" => return Ok(Action::Block(Box::new(self.block(label)?))),
            "loop" | "while" | "for" | "foreach" => return self.repetition(label),
            _ if label.is_some() || self.parser.at_end() => return Err(self.parser.unexpected()),
            _ => {}
        }
        type Read<'s> = fn(&mut Reader<'s>) -> Result<Action>;
        let readers: &[(&str, Read<'_>)] = &[
            ("IF", Self::conditional),
            ("CASE", Self::case),
            ("EXIT", |this| this.leave(false)),
            ("CONTINUE", |this| this.leave(true)),
            ("RETURN NEXT", |this| this.optional_expression().map(Action::ReturnNext)),
            ("RETURN QUERY", |this| this.source(";").map(Action::ReturnQuery)),
            ("RETURN", |this| this.optional_expression().map(Action::Return)),
            ("RAISE", |this| {
                let parts = (!this.parser.at_end()).then(|| this.raise().map(Box::new));
                parts.transpose().map(Action::Raise)
            }),
            ("ASSERT", |this| {
                let condition = this.expression(&[","])?;
                Ok(Action::Assert { condition, message: this.expression_after(",", &[])? })
            }),
            ("PERFORM", |this| match this.parser.at_end() {
                true => Ok(Action::Perform(Sql("SELECT".to_owned()))),
                false => this.expression(&[]).map(Action::Perform),
            }),
            ("EXECUTE", Self::execute),
            ("GET", Self::diagnostics),
            ("OPEN", Self::open),
            ("FETCH", |this| this.fetch(true)),
            ("MOVE", |this| this.fetch(false)),
            ("CLOSE", |this| this.variable().map(Action::Close)),
            ("COMMIT", |this| Ok(Action::Commit { chain: this.parser.chain() })),
            ("ROLLBACK", |this| Ok(Action::Rollback { chain: this.parser.chain() })),
        ];
        if let Some(read) = self.parser.choose(readers) {
            return read(self);
        } else if !self.at_name() {
            return Err(self.parser.unexpected());
        }
        let (sql, into) = self.statement()?;
        Ok(Action::Run { source: Source::Static(sql), into })
    }

    fn parts(&mut self) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        loop {
            if self.parser.take(".") {
                parts.push(Part::Field(self.parser.label()?));
            } else if !self.parser.take("[") {
                return Ok(parts);
            } else if self.parser.is_ahead(self.distance_to(&[":", "]"]), ":") {
                (0..self.distance_to(&["]"])).for_each(|_| self.parser.skip());
                parts.push(self.parser.expect("]").map(|()| Part::Slice)?);
            } else {
                parts.push(Part::Element(self.expression_before("]")?));
            }
        }
    }

    fn assignment_sign(&mut self) -> Result<()> {
        self.parser.expect_one_of(&[(":=", ()), ("=", ())])
    }

    fn optional_expression(&mut self) -> Result<Option<Sql>> {
        (!self.parser.at_end()).then(|| self.expression(&[])).transpose()
    }

    fn word_among(&mut self, words: &[&str], what: &str) -> Result<Text> {
        match words.contains(&self.parser.peek(0).bare()) {
            true => Ok(self.parser.text()),
            false => self.parser.malformed(format_args!("unrecognized {what}")),
        }
    }

    fn raise(&mut self) -> Result<Raise> {
        let level = self.parser.choose(&[
            ("DEBUG", Level::Debug),
            ("LOG", Level::Log),
            ("INFO", Level::Info),
            ("NOTICE", Level::Notice),
            ("WARNING", Level::Warning),
            ("EXCEPTION", Level::Exception),
        ]);
        let (mut condition, mut format, mut options) = (None, None, Vec::new());
        if self.parser.at_string() {
            format = Some(self.format()?);
        } else if !self.parser.at("USING") {
            condition = Some(self.condition()?);
        }
        if self.parser.take("USING") {
            options = self.separated(",", |this| {
                let name = this.word_among(&RAISE_OPTIONS, "RAISE statement option")?;
                this.assignment_sign()?;
                Ok((name, this.expression(&[","])?))
            })?;
        }
        Ok(Raise { level: level.unwrap_or(Level::Exception), condition, format, options })
    }

    fn format(&mut self) -> Result<(String, Vec<Sql>)> {
        let (text, mut values) = (self.parser.string()?, Vec::new());
        while let Some(value) = self.expression_after(",", &[",", "using"])? {
            values.push(value);
        }
        match values.len().cmp(&text.replace("%%", "").matches('%').count()) {
            std::cmp::Ordering::Less => {
                self.parser.malformed("too few parameters specified for RAISE")
            }
            std::cmp::Ordering::Equal => Ok((text, values)),
            std::cmp::Ordering::Greater => {
                self.parser.malformed("too many parameters specified for RAISE")
            }
        }
    }

    /// `INTO` and `USING` may come in either order.
    fn execute(&mut self) -> Result<Action> {
        let command = self.expression(&["into", "using"])?;
        let mut using = self.using("into")?;
        let into = self.parser.take("INTO").then(|| self.destination()).transpose()?;
        if using.is_empty() {
            using = self.using("into")?;
        }
        Ok(Action::Run { source: Source::Dynamic { command, using }, into })
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let is_stacked = !self.parser.take("CURRENT") && self.parser.take("STACKED");
        self.parser.expect("DIAGNOSTICS")?;
        let (known, what): (&[&str], _) = match is_stacked {
            true => (&STACKED_ITEMS, "GET STACKED DIAGNOSTICS item"),
            false => (&CURRENT_ITEMS, "GET CURRENT DIAGNOSTICS item"),
        };
        let items = self.separated(",", |this| {
            let variable = this.variable()?;
            this.assignment_sign()?;
            Ok((variable, this.word_among(known, what)?))
        })?;
        Ok(Action::Diagnostics { is_stacked, items })
    }

    fn open(&mut self) -> Result<Action> {
        let (cursor, scroll) = (self.variable()?, self.scroll());
        let opening = if scroll.is_some() || self.parser.at("FOR") {
            self.parser.expect("FOR")?;
            Opening::For { scroll, source: self.source(";")? }
        } else {
            Opening::Declared(self.cursor_arguments()?)
        };
        Ok(Action::Open { cursor, opening })
    }

    fn fetch(&mut self, has_variables: bool) -> Result<Action> {
        let has_direction = !self.parser.is_end(self.distance_to(&["from", "in"]));
        let direction = if has_direction { self.direction()? } else { Direction::Next };
        if has_direction {
            self.parser.expect_one_of(&[("FROM", ()), ("IN", ())])?;
        }
        let (cursor, mut into) = (self.variable()?, Vec::new());
        if has_variables {
            if matches!(direction, Direction::Forward(_) | Direction::Backward(_)) {
                return self.parser.unsupported("a FETCH of several rows into variables");
            }
            self.parser.expect("INTO")?;
            into = self.variables()?;
        }
        Ok(Action::Fetch { cursor, direction, into })
    }

    fn direction(&mut self) -> Result<Direction> {
        const ENDS: [&str; 2] = ["from", "in"];
        let fixed = self.parser.choose(&[
            ("NEXT", Direction::Next),
            ("PRIOR", Direction::Prior),
            ("FIRST", Direction::First),
            ("LAST", Direction::Last),
        ]);
        if let Some(direction) = fixed {
            return Ok(direction);
        } else if let Some(place) = self.expression_after("ABSOLUTE", &ENDS)? {
            return Ok(Direction::Absolute(place));
        } else if let Some(distance) = self.expression_after("RELATIVE", &ENDS)? {
            return Ok(Direction::Relative(distance));
        }
        let is_back = !self.parser.take("FORWARD") && self.parser.take("BACKWARD");
        if self.distance_to(&ENDS) == 0 {
            return Ok(if is_back { Direction::Prior } else { Direction::Next });
        }
        let count = (!self.parser.take("ALL")).then(|| self.expression(&ENDS)).transpose()?;
        Ok(if is_back { Direction::Backward(count) } else { Direction::Forward(count) })
    }
}
