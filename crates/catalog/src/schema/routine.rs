//! Functions and procedures.

use baton_values::{FIRST_USER_OID, Oid, Volatility};

use super::{Declared, Header, StoredSql};

#[derive(Clone, Debug, PartialEq)]
pub struct Routine {
    pub header: Header,
    /// Differs each time that the definition is stored.
    pub revision: u64,
    pub is_procedure: bool,
    /// As they were declared, followed by the columns of `RETURNS TABLE`.
    pub parameters: Vec<Parameter>,
    /// `record` if a function has several outputs or a procedure has any, and `void` for another
    /// procedure.
    pub result: Declared,
    pub returns_set: bool,
    pub language: Language,
    /// Its names are looked up when it runs, so it depends on nothing.
    pub body: String,
    /// It takes the place of `body`.
    pub standard_body: Option<StandardBody>,
    pub volatility: Volatility,
    /// Whether a NULL argument makes the result NULL, without a call.
    pub strict: bool,
    pub security_definer: bool,
    /// The names and values of its `SET` clauses.
    pub settings: Vec<(String, String)>,
    pub hints: Hints,
    /// The one that it is a part of.
    pub extension: Option<Oid>,
}

/// A body without quotes, whose names keep the meanings that they had when it was made.
#[derive(Clone, Debug, PartialEq)]
pub struct StandardBody {
    /// Whether it was a `RETURN`, and not a `BEGIN ATOMIC`.
    pub is_return: bool,
    pub statements: Vec<StoredSql>,
}

impl StandardBody {
    /// What makes a statement of the expression in a `RETURN`.
    pub const AROUND_RESULT: [&str; 2] = ["SELECT ", " AS result"];
}

/// What a routine tells PostgreSQL's planner. Baton keeps it for dumps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hints {
    pub leakproof: bool,
    pub parallel: Parallel,
    pub cost: f32,
    pub rows: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parallel {
    Unsafe,
    Restricted,
    Safe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    Sql,
    PlPgSql,
    /// As PostgreSQL lists an extension's function. The body names one of Baton's own.
    C,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parameter {
    pub name: Option<String>,
    pub mode: ParameterMode,
    /// It has no modifier, unless that is its domain's.
    pub ty: Declared,
    pub default: Option<StoredSql>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    /// The last input. Its type is the array's.
    Variadic,
    /// A column of `RETURNS TABLE`.
    Table,
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        matches!(self, Self::In | Self::InOut | Self::Variadic)
    }

    pub fn is_output(self) -> bool {
        matches!(self, Self::Out | Self::InOut | Self::Table)
    }
}

impl Language {
    /// Those in which a user can write.
    pub const ALL: [Self; 2] = [Self::Sql, Self::PlPgSql];

    pub fn name(self) -> &'static str {
        match self {
            Self::Sql => "sql",
            Self::PlPgSql => "plpgsql",
            Self::C => "c",
        }
    }
}

impl Routine {
    /// As error messages say it.
    pub fn kind(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|parameter| parameter.mode.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|parameter| parameter.mode.is_output())
    }

    /// The OIDs of its inputs' types, which tell it from its overloads.
    pub fn input_types(&self) -> impl Iterator<Item = Oid> {
        self.inputs().map(|parameter| parameter.ty.oid())
    }

    pub fn is_variadic(&self) -> bool {
        self.inputs().any(|input| input.mode == ParameterMode::Variadic)
    }

    /// Those of a standard body.
    pub fn statements(&self) -> &[StoredSql] {
        self.standard_body.as_ref().map_or(&[], |body| &body.statements)
    }

    /// What it depends on: the users' types in its signature, and the objects in its defaults and statements.
    pub fn objects(&self) -> impl Iterator<Item = Oid> {
        let types = self.parameters.iter().map(|parameter| parameter.ty).chain([self.result]);
        let defaults = self.parameters.iter().flat_map(|parameter| &parameter.default);
        let in_body = self
            .statements()
            .iter()
            .flat_map(|sql| sql.sources().map(|it| it.oid).chain(sql.objects()));
        let in_body = in_body.filter(|oid| *oid != self.oid && *oid >= FIRST_USER_OID);
        types
            .filter_map(Declared::object)
            .chain(defaults.flat_map(StoredSql::objects))
            .chain(in_body)
    }
}

impl std::ops::Deref for Routine {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.header
    }
}
