//! Functions and procedures: their arguments, results, options and bodies.

use std::mem::discriminant;

use baton_values::{Result, Volatility};

use super::{Code, DeclaredType};
use crate::parser::Parser;
use crate::{Command, Name};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoutineKind {
    Function,
    Procedure,
    /// `ROUTINE`, which names one of either kind.
    Either,
}

impl RoutineKind {
    pub(crate) const WORDS: [(&str, Self); 3] =
        [("FUNCTION", Self::Function), ("PROCEDURE", Self::Procedure), ("ROUTINE", Self::Either)];

    /// Whether this word may name the routine.
    pub fn covers(self, routine: &baton_catalog::Routine) -> bool {
        self == Self::Either || routine.is_procedure == (self == Self::Procedure)
    }

    pub fn word(self) -> &'static str {
        Self::WORDS[self as usize].0
    }
}

#[derive(Debug)]
pub struct CreateRoutine {
    pub kind: RoutineKind,
    pub name: Name,
    pub replace: bool,
    pub arguments: Vec<Argument>,
    /// Without it, the output arguments make the result.
    pub returns: Option<Returns>,
    pub language: Option<String>,
    pub options: Vec<RoutineOption>,
    pub body: Option<Body>,
}

/// Names a routine that exists.
#[derive(Debug)]
pub struct Signature {
    pub kind: RoutineKind,
    pub name: Name,
    /// Without a list, the name must have no overloads.
    pub arguments: Option<Vec<Argument>>,
}

#[derive(Debug)]
pub struct Argument {
    /// Leaving it out means `IN`, but a procedure's signature then has a second reading.
    pub mode: Option<ArgumentMode>,
    pub name: Option<String>,
    pub ty: DeclaredType,
    /// The text of an expression.
    pub default: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArgumentMode {
    In,
    Out,
    InOut,
    Variadic,
}

#[derive(Debug)]
pub enum Returns {
    One(DeclaredType),
    SetOf(DeclaredType),
    Table(Vec<(String, DeclaredType)>),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Body {
    /// A string, which the routine's language reads.
    Text(String),
    /// The text of the expression after `RETURN`.
    Return(String),
    /// The text of each statement in `BEGIN ATOMIC`. A `RETURN` among them is only a `SELECT`.
    Atomic(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoutineOption {
    Volatility(Volatility),
    Strict(bool),
    SecurityDefiner(bool),
    Leakproof(bool),
    Parallel(String),
    /// Numbers, as they were written.
    Cost(String),
    Rows(String),
    /// No values means the default.
    Set(String, Vec<String>),
    SetFromCurrent(String),
    /// `None` is `ALL`.
    Reset(Option<String>),
}

impl Parser<'_> {
    pub(super) fn create_routine(
        &mut self,
        kind: RoutineKind,
        replace: bool,
    ) -> Result<CreateRoutine> {
        let name = self.routine_name()?;
        let arguments = self.items(|this| {
            let argument = this.routine_argument()?;
            let has_default = this.take("DEFAULT") || this.take("=");
            let default = has_default.then(|| this.expression_text()).transpose()?;
            Ok(Argument { default, ..argument })
        })?;
        let has_result = kind == RoutineKind::Function && !self.at("RETURNS NULL ON");
        let returns = if has_result { self.after("RETURNS", Self::returns)? } else { None };
        let (mut language, mut body, mut options) = (None, None, Vec::new());
        loop {
            self.refuse(&["WINDOW", "TRANSFORM"])?;
            let is_repeated = if self.take("LANGUAGE") {
                language.replace(self.language()?).is_some()
            } else if self.take("AS") {
                let text = self.string()?;
                if self.at(",") {
                    return self.unsupported("a routine in a library");
                }
                body.replace(Body::Text(text)).is_some()
            } else if self.add_routine_option(&mut options)? {
                false
            } else {
                break;
            };
            if is_repeated {
                return self.malformed(REDUNDANT);
            }
        }
        if let Some(standard) = self.standard_body()?
            && body.replace(standard).is_some()
        {
            let message = "duplicate function body specified";
            return Err(baton_values::sql_error!(INVALID_FUNCTION_DEFINITION, "{message}"));
        }
        Ok(CreateRoutine { kind, name, replace, arguments, returns, language, options, body })
    }

    pub(super) fn alter_routine(&mut self, signature: Signature) -> Result<Code> {
        let mut options = Vec::new();
        while self.add_routine_option(&mut options)? {}
        if options.is_empty() {
            return Err(self.unexpected());
        }
        self.take("RESTRICT");
        Ok(Code::AlterRoutine(signature, options))
    }

    pub(crate) fn signature(&mut self, kind: RoutineKind) -> Result<Signature> {
        let name = self.routine_name()?;
        let arguments = self.at("(").then(|| self.items(Self::routine_argument)).transpose()?;
        Ok(Signature { kind, name, arguments })
    }

    pub(super) fn routine_name(&mut self) -> Result<Name> {
        match self.peek(1).bare() {
            "." => self.name(),
            _ if self.is_function_name(0) => Ok(Name::unqualified(&self.text())),
            // A keyword such as `int` can name a routine only where no list of arguments follows.
            "(" => Err(self.unexpected()),
            _ => self.name(),
        }
    }

    pub(super) fn language(&mut self) -> Result<String> {
        if self.at_string() { self.string() } else { self.unreserved() }
    }

    fn argument_mode(&mut self) -> Option<ArgumentMode> {
        use ArgumentMode::{In, InOut, Out, Variadic};
        self.choose(&[
            ("IN OUT", InOut),
            ("INOUT", InOut),
            ("IN", In),
            ("OUT", Out),
            ("VARIADIC", Variadic),
        ])
    }

    fn routine_argument(&mut self) -> Result<Argument> {
        let mut mode = self.argument_mode();
        // The first word is the argument's name unless what follows continues or ends a type.
        let is_type = !self.is_label(1)
            || matches!(self.peek(1).bare(), "array" | "default")
            || self.at("DOUBLE PRECISION");
        let name = (self.is_function_name(0) && !is_type).then(|| self.word()).transpose()?;
        if mode.is_none() {
            mode = self.argument_mode();
        }
        Ok(Argument { mode, name, ty: self.declared_type()?, default: None })
    }

    fn returns(&mut self) -> Result<Returns> {
        if self.take("TABLE") {
            let column = |this: &mut Self| match this.is_function_name(0) {
                true => Ok((this.word()?, this.declared_type()?)),
                false => Err(this.unexpected()),
            };
            self.list_in_parens(column).map(Returns::Table)
        } else if self.take("SETOF") {
            self.declared_type().map(Returns::SetOf)
        } else {
            self.declared_type().map(Returns::One)
        }
    }

    /// Says whether an option came next.
    fn add_routine_option(&mut self, options: &mut Vec<RoutineOption>) -> Result<bool> {
        use RoutineOption::{Reset, Set, SetFromCurrent};
        let Some(option) = self.routine_option()? else { return Ok(false) };
        let may_repeat = matches!(option, Set(..) | SetFromCurrent(_) | Reset(_));
        if !may_repeat && options.iter().any(|other| discriminant(other) == discriminant(&option)) {
            return self.malformed(REDUNDANT);
        }
        options.push(option);
        Ok(true)
    }

    fn routine_option(&mut self) -> Result<Option<RoutineOption>> {
        use RoutineOption::{Leakproof, SecurityDefiner, Strict};
        self.refuse(&["SUPPORT"])?;
        let fixed = self.choose(&[
            ("IMMUTABLE", RoutineOption::Volatility(Volatility::Immutable)),
            ("STABLE", RoutineOption::Volatility(Volatility::Stable)),
            ("VOLATILE", RoutineOption::Volatility(Volatility::Volatile)),
            ("STRICT", Strict(true)),
            ("RETURNS NULL ON NULL INPUT", Strict(true)),
            ("CALLED ON NULL INPUT", Strict(false)),
            ("SECURITY DEFINER", SecurityDefiner(true)),
            ("EXTERNAL SECURITY DEFINER", SecurityDefiner(true)),
            ("SECURITY INVOKER", SecurityDefiner(false)),
            ("EXTERNAL SECURITY INVOKER", SecurityDefiner(false)),
            ("LEAKPROOF", Leakproof(true)),
            ("NOT LEAKPROOF", Leakproof(false)),
        ]);
        Ok(Some(if let Some(option) = fixed {
            option
        } else if self.take("PARALLEL") {
            RoutineOption::Parallel(self.identifier()?)
        } else if self.take("COST") {
            RoutineOption::Cost(self.number()?)
        } else if self.take("ROWS") {
            RoutineOption::Rows(self.number()?)
        } else if self.at("SET") || self.at("RESET") {
            self.routine_setting()?
        } else {
            return Ok(None);
        }))
    }

    fn routine_setting(&mut self) -> Result<RoutineOption> {
        if self.at("SET") && self.is_ahead(self.after_dotted(1), "FROM CURRENT") {
            self.skip();
            let name = self.setting_name()?;
            return self.expect("FROM CURRENT").map(|()| RoutineOption::SetFromCurrent(name));
        }
        match self.command()? {
            Some(Command::Set { name, values, .. }) => Ok(RoutineOption::Set(name, values)),
            Some(Command::Reset(name)) => Ok(RoutineOption::Reset(name)),
            _ => self.malformed("this form of SET cannot be an option of a routine"),
        }
    }

    /// The body that the SQL standard writes without quotes, if one comes next.
    fn standard_body(&mut self) -> Result<Option<Body>> {
        if !self.take("BEGIN ATOMIC") {
            return Ok(self.after("RETURN", Self::expression_text)?.map(Body::Return));
        }
        let mut statements = Vec::new();
        while !self.take("END") {
            if !self.at(";") {
                statements.push(match self.after("RETURN", Self::expression_text)? {
                    Some(result) => format!("SELECT {result}"),
                    None => self.with_text(Self::statement)?.1,
                });
            }
            self.expect(";")?;
        }
        Ok(Some(Body::Atomic(statements)))
    }
}

pub(super) const REDUNDANT: &str = "conflicting or redundant options";
