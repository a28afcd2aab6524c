//! Domains, composite types, and the types that routines and their variables are declared with.

use baton_catalog::Collation;
use baton_values::{Result, Text};

use super::Code;
use crate::Name;
use crate::ast::TypeName;
use crate::parser::Parser;

#[derive(Clone, Debug, PartialEq)]
pub enum DeclaredType {
    Named(TypeName),
    /// `%TYPE`: that of a column or a variable.
    Of(Vec<Text>),
    /// `%ROWTYPE`, which only PL/pgSQL has.
    RowOf(Name),
}

#[derive(Debug)]
pub struct Field {
    pub name: String,
    pub ty: TypeName,
    pub collation: Option<Collation>,
}

#[derive(Debug)]
pub enum FieldChange {
    Add(Field),
    Drop { name: String, if_exists: bool, cascade: bool },
    Rename { from: String, to: String },
    Retype(Field),
}

#[derive(Debug)]
pub struct CreateDomain {
    pub name: Name,
    pub base: TypeName,
    pub collation: Option<Collation>,
    /// The text of an expression.
    pub default: Option<String>,
    pub not_null: bool,
    pub checks: Vec<DomainCheck>,
}

#[derive(Debug)]
pub struct DomainCheck {
    pub name: Option<String>,
    /// The text of a condition on `VALUE`.
    pub condition: String,
}

#[derive(Debug)]
pub enum DomainChange {
    Default(Option<String>),
    NotNull(bool),
    AddCheck { check: DomainCheck, not_valid: bool },
    DropCheck { name: String, if_exists: bool },
    RenameCheck { from: String, to: String },
    ValidateCheck(String),
}

impl Parser<'_> {
    pub(crate) fn declared_type(&mut self) -> Result<DeclaredType> {
        if !self.is_ahead(self.after_dotted(0), "% TYPE") {
            return self.type_name().map(DeclaredType::Named);
        }
        let parts = self.dotted()?;
        self.expect("% TYPE").map(|()| DeclaredType::Of(parts))
    }

    pub(super) fn at_composite(&self) -> bool {
        self.at("CREATE TYPE") && self.is_ahead(self.after_dotted(2), "AS (")
    }

    pub(super) fn create_composite(&mut self) -> Result<Code> {
        self.expect("TYPE")?;
        let name = self.name()?;
        self.expect("AS")?;
        let fields = self.items(|this| this.identifier().and_then(|name| this.field_type(name)))?;
        Ok(Code::CreateComposite { name, fields })
    }

    fn field_type(&mut self, name: String) -> Result<Field> {
        Ok(Field { name, ty: self.type_name()?, collation: self.collation()? })
    }

    pub(crate) fn field_change(&mut self) -> Result<FieldChange> {
        let verb =
            self.expect_one_of(&["ADD", "DROP", "RENAME", "ALTER"].map(|verb| (verb, verb)))?;
        self.expect("ATTRIBUTE")?;
        let (if_exists, name) = (verb == "DROP" && self.take("IF EXISTS"), self.identifier()?);
        let change = match verb {
            "ADD" => FieldChange::Add(self.field_type(name)?),
            "DROP" => return Ok(FieldChange::Drop { name, if_exists, cascade: self.cascade() }),
            "RENAME" => {
                self.expect("TO")?;
                FieldChange::Rename { from: name, to: self.identifier()? }
            }
            _ => {
                self.take("SET DATA");
                self.expect("TYPE")?;
                FieldChange::Retype(self.field_type(name)?)
            }
        };
        // It is for typed tables, which Baton lacks.
        self.cascade();
        Ok(change)
    }

    pub(super) fn create_domain(&mut self) -> Result<CreateDomain> {
        let name = self.name()?;
        self.take("AS");
        let (base, mut checks) = (self.type_name()?, Vec::new());
        let (mut collation, mut default, mut not_null) = (None, None, None);
        while !self.at_end() {
            let constraint = self.after("CONSTRAINT", Self::identifier)?;
            if let Some(declared) = self.choose(&[("NOT NULL", true), ("NULL", false)]) {
                if not_null.replace(declared) == Some(!declared) {
                    return self.malformed("conflicting NULL/NOT NULL constraints");
                }
            } else if self.take("DEFAULT") {
                if default.replace(self.with_text(Self::restricted_expression)?.1).is_some() {
                    return self.malformed("multiple default expressions");
                }
            } else if constraint.is_none() && collation.is_none() && self.at("COLLATE") {
                collation = self.collation()?;
            } else {
                checks.push(self.domain_check(constraint)?);
            }
        }
        Ok(CreateDomain {
            name,
            base,
            collation,
            default,
            not_null: not_null == Some(true),
            checks,
        })
    }

    fn domain_check(&mut self, name: Option<String>) -> Result<DomainCheck> {
        self.expect("CHECK")?;
        Ok(DomainCheck { name, condition: self.in_parens(Self::expression_text)? })
    }

    pub(super) fn domain_change(&mut self) -> Result<DomainChange> {
        type Read<'s> = fn(&mut Parser<'s>) -> Result<DomainChange>;
        let readers: &[(&str, Read<'_>)] = &[
            ("SET DEFAULT", |this| Ok(DomainChange::Default(Some(this.expression_text()?)))),
            ("DROP DEFAULT", |_| Ok(DomainChange::Default(None))),
            ("SET NOT NULL", |_| Ok(DomainChange::NotNull(true))),
            ("DROP NOT NULL", |_| Ok(DomainChange::NotNull(false))),
            ("ADD", |this| {
                let name = this.after("CONSTRAINT", Self::identifier)?;
                let check = this.domain_check(name)?;
                Ok(DomainChange::AddCheck { check, not_valid: this.take("NOT VALID") })
            }),
            ("DROP CONSTRAINT", |this| {
                let (if_exists, name) = (this.take("IF EXISTS"), this.identifier()?);
                // Nothing can depend on a check.
                this.cascade();
                Ok(DomainChange::DropCheck { name, if_exists })
            }),
            ("RENAME CONSTRAINT", |this| {
                let from = this.identifier()?;
                this.expect("TO")?;
                Ok(DomainChange::RenameCheck { from, to: this.identifier()? })
            }),
            ("VALIDATE CONSTRAINT", |this| this.identifier().map(DomainChange::ValidateCheck)),
        ];
        self.expect_one_of(readers)?(self)
    }
}
