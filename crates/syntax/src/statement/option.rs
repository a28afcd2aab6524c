//! The values and options that many statements take.

use baton_catalog::Collation;
use baton_values::{NoSession, Result, SqlError, Type, Value, parse_text, sql_error};

use crate::lexer::Kind;
use crate::parser::Parser;

/// An item in the parentheses after `EXPLAIN`, `VACUUM` and the like.
pub(super) struct UtilityOption {
    pub name: String,
    pub value: Option<String>,
}

impl UtilityOption {
    pub fn flag(&self) -> Result<bool> {
        match self.value.as_deref().map(str::to_ascii_lowercase).as_deref() {
            None | Some("true" | "on" | "1") => Ok(true),
            Some("false" | "off" | "0") => Ok(false),
            _ => Err(sql_error!(SYNTAX_ERROR, "{} requires a Boolean value", self.name)),
        }
    }

    pub fn unrecognized(&self, statement: &str) -> SqlError {
        sql_error!(SYNTAX_ERROR, "unrecognized {statement} option \"{}\"", self.name)
    }
}

/// `None` is one that is not mentioned.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewOptions {
    pub security_barrier: Option<bool>,
    pub security_invoker: Option<bool>,
}

pub(super) fn boolean_option(name: &str, text: &str) -> Result<bool> {
    let value = parse_text(&NoSession, Type::Bool, text).map_err(|_| {
        sql_error!(INVALID_PARAMETER_VALUE, "invalid value for boolean option \"{name}\": {text}")
    })?;
    Ok(value == Value::Bool(true))
}

impl Parser<'_> {
    /// Empty if no list comes next.
    pub(super) fn utility_options(&mut self) -> Result<Vec<UtilityOption>> {
        self.optional_list(|this| {
            let is_analyze = this.take("ANALYZE") || this.take("ANALYSE");
            let name = if is_analyze { "analyze".to_owned() } else { this.unreserved()? };
            Ok(UtilityOption { name, value: this.optional_value()? })
        })
    }

    /// The value of an item in a list, if it has one.
    pub(super) fn optional_value(&mut self) -> Result<Option<String>> {
        (!self.at(",") && !self.at(")")).then(|| self.value()).transpose()
    }

    /// The value of a setting or an option: a word, a string or a number.
    pub(super) fn value(&mut self) -> Result<String> {
        match self.peek(0).bare() {
            _ if self.at_string() => self.string(),
            _ if self.at_number() => self.number(),
            "true" | "false" | "on" => self.word(),
            _ => self.unreserved(),
        }
    }

    pub(super) fn at_number(&self) -> bool {
        self.peek(0).kind == Kind::Number || self.at("-") || self.at("+")
    }

    pub(crate) fn number(&mut self) -> Result<String> {
        let sign = self.choose(&[("-", "-"), ("+", "")]).unwrap_or("");
        match self.peek(0).kind {
            Kind::Number => Ok(format!("{sign}{}", self.text())),
            _ => Err(self.unexpected()),
        }
    }

    pub(super) fn integer(&mut self) -> Result<i64> {
        Ok(parse_text(&NoSession, Type::Int8, &self.number()?)?.as_int())
    }

    /// `CASCADE` or `RESTRICT`.
    pub(super) fn cascade(&mut self) -> bool {
        self.choose(&[("CASCADE", true), ("RESTRICT", false)]).unwrap_or(false)
    }

    /// `(name [= value], ...)`: tuning that changes no result and has no counterpart here.
    pub(super) fn storage_parameters(&mut self) -> Result<()> {
        const TUNING: [&str; 7] = [
            "fillfactor",
            "fastupdate",
            "gin_pending_list_limit",
            "deduplicate_items",
            "parallel_workers",
            "autovacuum_",
            "toast",
        ];
        let one = |this: &mut Self| {
            let name = this.word()?;
            if !TUNING.iter().any(|known| name.starts_with(known)) {
                return this.unsupported(format_args!("the parameter \"{name}\""));
            }
            this.after(".", Self::label)?;
            let value = |this: &mut Self| if this.is_label(0) { this.word() } else { this.value() };
            this.after("=", value).map(drop)
        };
        self.list_in_parens(one).map(drop)
    }

    /// `SET (name [= value], ...)` or `RESET (name, ...)` of a column. Returns what that makes of
    /// `reservable`. PostgreSQL's own options are hints that change no result.
    pub(super) fn column_options(&mut self) -> Result<Option<bool>> {
        let (is_reset, mut reservable) = (self.word()? == "reset", None);
        let one = |this: &mut Self| Ok((this.label()?, this.after("=", Self::value)?));
        for (name, value) in self.list_in_parens(one)? {
            let invalid = |message: String| Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
            match (&*name, value) {
                (_, Some(_)) if is_reset => {
                    return Err(sql_error!(
                        SYNTAX_ERROR,
                        "RESET must not include values for parameters"
                    ));
                }
                ("reservable", _) if reservable.is_some() && !is_reset => {
                    return invalid(format!("parameter \"{name}\" specified more than once"));
                }
                ("reservable", None) => reservable = Some(!is_reset),
                ("reservable", Some(text)) => reservable = Some(boolean_option(&name, &text)?),
                ("n_distinct" | "n_distinct_inherited", _) => {}
                _ => return invalid(format!("unrecognized parameter \"{name}\"")),
            }
        }
        Ok(reservable)
    }

    /// `(name [= value], ...)` of a view. Unless they are set, they are reset.
    pub(super) fn view_options(&mut self, are_set: bool) -> Result<ViewOptions> {
        let mut options = ViewOptions::default();
        let one = |this: &mut Self| Ok((this.label()?, this.after("=", Self::value)?));
        for (name, value) in self.list_in_parens(one)? {
            let option = match &*name {
                "security_barrier" => &mut options.security_barrier,
                "security_invoker" => &mut options.security_invoker,
                _ => return self.unsupported(format_args!("the option \"{name}\" of a view")),
            };
            let is_on = value.map_or(Ok(true), |text| boolean_option(&name, &text))?;
            if option.replace(is_on && are_set).is_some() {
                let message = format!("parameter \"{name}\" specified more than once");
                return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
            }
        }
        Ok(options)
    }

    /// `COLLATE`, of which only the names of the one collation are taken.
    pub(crate) fn collation(&mut self) -> Result<Option<Collation>> {
        self.after("COLLATE", Self::name)?.map(|name| name.collation()).transpose()
    }
}
