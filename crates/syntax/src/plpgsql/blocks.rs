//! Blocks with their declarations and handlers, branches, and loops.

use baton_values::{Result, Text};

use super::*;
use crate::DeclaredType;
use crate::ast::Ident;
use crate::lexer::Kind;
use crate::limits::{MAX_DEPTH, too_deep};

impl Reader<'_> {
    pub(super) fn program(mut self) -> Result<Program> {
        let mut conflicts = None;
        while self.parser.take("#") {
            self.parser.refuse(&["PRINT_STRICT_PARAMS", "OPTION DUMP"])?;
            self.parser.expect("VARIABLE_CONFLICT")?;
            conflicts = Some(self.parser.expect_one_of(&[
                ("ERROR", Conflicts::Error),
                ("USE_VARIABLE", Conflicts::UseVariable),
                ("USE_COLUMN", Conflicts::UseColumn),
            ])?);
        }
        let label = self.label()?;
        let block = self.block(label)?;
        self.parser.take(";");
        match self.parser.peek(0).kind {
            Kind::End => Ok(Program { conflicts, block }),
            _ => Err(self.parser.unexpected()),
        }
    }

    pub(super) fn label(&mut self) -> Result<Option<Text>> {
        if !self.parser.take("<<") {
            return Ok(None);
        }
        let label = self.name()?;
        self.parser.expect(">>").map(|()| Some(label))
    }

    /// Reads the inside of a block or a loop, up to `end` and the label that may follow it.
    fn enclosed<T>(
        &mut self,
        enclosure: Enclosure,
        end: &str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let declared = self.declared.len();
        self.enclosures.push(enclosure);
        let inside = read(self)?;
        self.declared.truncate(declared);
        let label = self.enclosures.pop().expect("it was pushed").label;
        self.parser.expect(end)?;
        if self.at_name() {
            let last = &self.parser.peek(0).text;
            match label {
                Some(first) if first == *last => self.parser.skip(),
                Some(first) => {
                    let message =
                        format!("end label \"{last}\" differs from block's label \"{first}\"");
                    return self.parser.malformed(message);
                }
                None => {
                    let message = format!("end label \"{last}\" specified for unlabeled block");
                    return self.parser.malformed(message);
                }
            }
        }
        Ok(inside)
    }

    pub(super) fn block(&mut self, label: Option<Text>) -> Result<Block> {
        self.enclosed(Enclosure { label: label.clone(), is_loop: false }, "END", |this| {
            let declarations =
                if this.parser.at("DECLARE") { this.declarations()? } else { Vec::new() };
            this.parser.expect("BEGIN")?;
            let (steps, mut handlers) = (this.steps()?, Vec::new());
            if this.parser.take("EXCEPTION") {
                this.parser.expect("WHEN")?;
                handlers = this.separated("WHEN", |this| {
                    let conditions = this.separated("OR", Self::condition)?;
                    this.parser.expect("THEN")?;
                    Ok(Handler { conditions, steps: this.steps()? })
                })?;
            }
            Ok(Block { label, declarations, steps, handlers })
        })
    }

    fn declarations(&mut self) -> Result<Vec<(Ident, Declaration)>> {
        let (mut declarations, mut names) = (Vec::new(), std::collections::BTreeSet::new());
        while !self.parser.at("BEGIN") {
            if self.parser.take("DECLARE") {
                continue;
            } else if !names.insert(self.parser.peek(0).text.clone()) {
                return self.parser.malformed("duplicate declaration");
            }
            let span = self.parser.peek(0).span;
            let (name, declaration) = (self.name()?, self.declaration()?);
            self.parser.expect(";")?;
            let is_cursor = match &declaration {
                Declaration::Cursor { .. } => true,
                Declaration::Alias(other) => other.last().is_some_and(|it| self.is_cursor(it)),
                Declaration::Variable { .. } => false,
            };
            self.declared.push((name.clone(), is_cursor));
            declarations.push((Ident { name, span }, declaration));
        }
        Ok(declarations)
    }

    fn is_cursor(&self, name: &str) -> bool {
        let mut all = self.declared.iter().inspect(|_| baton_values::meter::spend(1));
        all.rfind(|(declared, _)| declared == name).is_some_and(|it| it.1)
    }

    pub(super) fn scroll(&mut self) -> Option<bool> {
        self.parser.choose(&[("SCROLL", true), ("NO SCROLL", false)])
    }

    fn declaration(&mut self) -> Result<Declaration> {
        if self.parser.take("ALIAS FOR") {
            return self.variable().map(Declaration::Alias);
        }
        let scroll = self.scroll();
        if scroll.is_some() || self.parser.at("CURSOR") {
            self.parser.expect("CURSOR")?;
            let mut arguments = Vec::new();
            if self.parser.take("(") {
                arguments =
                    self.separated(",", |this| Ok((this.name()?, this.variable_type()?)))?;
                self.parser.expect(")")?;
            }
            self.parser.expect_one_of(&[("FOR", ()), ("IS", ())])?;
            return Ok(Declaration::Cursor { scroll, arguments, query: self.query(&[])? });
        }
        let (is_constant, ty) = (self.parser.take("CONSTANT"), self.variable_type()?);
        let (collation, not_null) = (self.parser.collation()?, self.parser.take("NOT NULL"));
        let has_default = ["DEFAULT", ":=", "="].iter().any(|sign| self.parser.take(sign));
        let default = has_default.then(|| self.expression(&[])).transpose()?;
        Ok(Declaration::Variable { ty, collation, is_constant, not_null, default })
    }

    fn variable_type(&mut self) -> Result<DeclaredType> {
        let after = self.parser.after_dotted(0);
        if self.parser.is_ahead(after, "% TYPE") {
            let variable = self.variable()?;
            self.parser.expect("% TYPE").map(|()| DeclaredType::Of(variable))
        } else if self.parser.is_ahead(after, "% ROWTYPE") {
            let parts = self.variable()?;
            let table = self.parser.name_of(&parts)?;
            self.parser.expect("% ROWTYPE").map(|()| DeclaredType::RowOf(table))
        } else {
            self.parser.type_name().map(DeclaredType::Named)
        }
    }

    pub(super) fn condition(&mut self) -> Result<Condition> {
        if !self.parser.take("SQLSTATE") {
            return self.name().map(Condition::Named);
        }
        let code = self.parser.peek(0).text.as_bytes();
        let is_code = |byte: &u8| byte.is_ascii_digit() || byte.is_ascii_uppercase();
        if self.parser.at_string() && (code.len() != 5 || !code.iter().all(is_code)) {
            return self.parser.malformed("invalid SQLSTATE code");
        }
        self.parser.string().map(Condition::State)
    }

    /// The steps up to a word that ends a list of them. Every recursion passes through here.
    pub(super) fn steps(&mut self) -> Result<Vec<Step>> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(too_deep());
        }
        let mut steps = Vec::new();
        loop {
            let ends = ["end", "else", "elsif", "elseif", "when", "exception"];
            if ends.contains(&self.parser.peek(0).bare()) && !self.at_assignment() {
                self.depth -= 1;
                return Ok(steps);
            }
            if !self.parser.take("NULL") {
                let at = self.parser.peek(0).span;
                let action = stacker::maybe_grow(128 << 10, 2 << 20, || self.action())?;
                steps.push(Step { at, action });
            }
            self.parser.expect(";")?;
        }
    }

    fn branch(&mut self) -> Result<(Sql, Vec<Step>)> {
        Ok((self.expression_before("then")?, self.steps()?))
    }

    fn otherwise(&mut self, end: &str) -> Result<Option<Vec<Step>>> {
        let steps = self.parser.take("ELSE").then(|| self.steps()).transpose()?;
        self.parser.expect(end).map(|()| steps)
    }

    pub(super) fn conditional(&mut self) -> Result<Action> {
        let mut branches = vec![self.branch()?];
        while self.parser.take("ELSIF") || self.parser.take("ELSEIF") {
            branches.push(self.branch()?);
        }
        Ok(Action::If { branches, otherwise: self.otherwise("END IF")?.unwrap_or_default() })
    }

    pub(super) fn case(&mut self) -> Result<Action> {
        let subject = (!self.parser.at("WHEN")).then(|| self.expression(&["when"])).transpose()?;
        self.parser.expect("WHEN")?;
        let branches = self.separated("WHEN", Self::branch)?;
        Ok(Action::Case { subject, branches, otherwise: self.otherwise("END CASE")? })
    }

    pub(super) fn repetition(&mut self, label: Option<Text>) -> Result<Action> {
        let turns = Box::new(if self.parser.take("WHILE") {
            Turns::While(self.expression(&["loop"])?)
        } else if self.parser.take("FOR") {
            self.for_turns()?
        } else if self.parser.take("FOREACH") {
            let into = self.variables()?;
            let slice = self.parser.after("SLICE", Parser::unsigned)?.unwrap_or(0);
            self.parser.expect("IN ARRAY")?;
            Turns::Elements { into, slice, array: self.expression(&["loop"])? }
        } else {
            Turns::Endless
        });
        self.parser.expect("LOOP")?;
        let enclosure = Enclosure { label: label.clone(), is_loop: true };
        Ok(Action::Loop { label, turns, steps: self.enclosed(enclosure, "END LOOP", Self::steps)? })
    }

    fn for_turns(&mut self) -> Result<Turns> {
        let into = self.variables()?;
        self.parser.expect("IN")?;
        let is_count = self.parser.is_ahead(self.distance_to(&["..", "loop"]), "..");
        let is_cursor = self.at_name() && self.is_cursor(&self.parser.peek(0).text);
        if !is_count && !is_cursor {
            return Ok(Turns::Rows { into, source: self.source("loop")? });
        }
        let variable = match &into[..] {
            [only] if let [name] = &only[..] => name.clone(),
            _ => {
                return self
                    .parser
                    .malformed("this FOR loop must have one variable, with a plain name");
            }
        };
        if is_cursor {
            return Ok(Turns::Cursor {
                variable,
                cursor: self.name()?,
                arguments: self.cursor_arguments()?,
            });
        }
        let (reverse, from) = (self.parser.take("REVERSE"), self.expression_before("..")?);
        let (to, by) = (self.expression(&["by", "loop"])?, self.expression_after("BY", &["loop"])?);
        Ok(Turns::Count { variable, reverse, from, to, by })
    }

    /// What follows `EXIT` or `CONTINUE`.
    pub(super) fn leave(&mut self, continues: bool) -> Result<Action> {
        let label = self.at_name().then(|| self.parser.peek(0).text.clone());
        let is_meant =
            |it: &Enclosure| if label.is_some() { it.label == label } else { it.is_loop };
        let found = self.enclosures.iter().rev().enumerate().find(|(_, it)| is_meant(it));
        let problem = match (found, &label) {
            (Some((depth, enclosure)), _) if enclosure.is_loop || !continues => {
                if label.is_some() {
                    self.parser.skip();
                }
                let condition = self.expression_after("WHEN", &[])?;
                return Ok(Action::Leave { continues, depth, condition });
            }
            (Some(_), Some(label)) => format!("block label \"{label}\" cannot be used in CONTINUE"),
            (None, Some(label)) => {
                format!(
                    "there is no label \"{label}\" attached to any block or loop enclosing this statement"
                )
            }
            (_, None) if continues => "CONTINUE cannot be used outside a loop".to_owned(),
            (_, None) => "EXIT cannot be used outside a loop, unless it has a label".to_owned(),
        };
        self.parser.malformed(problem)
    }
}
