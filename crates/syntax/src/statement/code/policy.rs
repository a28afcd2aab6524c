//! The statements about policies.

use baton_catalog::PolicyCommand;
use baton_values::Result;

use crate::Name;
use crate::parser::Parser;

#[derive(Debug)]
pub struct PolicyStatement {
    pub name: String,
    pub table: Name,
    pub action: PolicyAction,
}

#[derive(Debug)]
pub enum PolicyAction {
    Create { is_permissive: bool, command: PolicyCommand, clauses: PolicyClauses },
    Alter(PolicyClauses),
    Rename(String),
    Comment(Option<String>),
    Drop { if_exists: bool },
}

/// Each is empty if it is left out.
#[derive(Debug)]
pub struct PolicyClauses {
    pub roles: Vec<String>,
    pub using: Option<String>,
    pub check: Option<String>,
}

impl PolicyAction {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE POLICY",
            Self::Alter(_) | Self::Rename(_) => "ALTER POLICY",
            Self::Comment(_) => "COMMENT",
            Self::Drop { .. } => "DROP POLICY",
        }
    }
}

impl Parser<'_> {
    /// Takes nothing unless one comes next.
    pub(super) fn policy_statement(&mut self) -> Result<Option<PolicyStatement>> {
        type Read<'s> = fn(&mut Parser<'s>) -> Result<PolicyAction>;
        let readers: &[(&str, Read<'_>)] = &[
            ("CREATE POLICY", Self::create_policy),
            ("ALTER POLICY", |this| match this.after("RENAME TO", Self::identifier)? {
                Some(name) => Ok(PolicyAction::Rename(name)),
                None => this.policy_clauses().map(PolicyAction::Alter),
            }),
            ("DROP POLICY IF EXISTS", |this| Ok(this.drop_policy(true))),
            ("DROP POLICY", |this| Ok(this.drop_policy(false))),
            ("COMMENT ON POLICY", |this| this.comment_text().map(PolicyAction::Comment)),
        ];
        let Some(read) = self.choose(readers) else { return Ok(None) };
        let name = self.identifier()?;
        self.expect("ON")?;
        Ok(Some(PolicyStatement { name, table: self.name()?, action: self.nested(read)? }))
    }

    fn create_policy(&mut self) -> Result<PolicyAction> {
        let is_permissive = !self.take("AS")
            || self.expect_one_of(&[("PERMISSIVE", true), ("RESTRICTIVE", false)])?;
        let command = self.after("FOR", |this| this.expect_one_of(&PolicyCommand::WORDS))?;
        let command = command.unwrap_or(PolicyCommand::All);
        Ok(PolicyAction::Create { is_permissive, command, clauses: self.policy_clauses()? })
    }

    fn drop_policy(&mut self, if_exists: bool) -> PolicyAction {
        // Nothing can depend on a policy.
        self.cascade();
        PolicyAction::Drop { if_exists }
    }

    fn policy_clauses(&mut self) -> Result<PolicyClauses> {
        let condition = |this: &mut Self| this.in_parens(Self::expression_text);
        Ok(PolicyClauses {
            roles: self.list_after("TO", Self::role)?,
            using: self.after("USING", condition)?,
            check: self.after("WITH CHECK", condition)?,
        })
    }
}
