//! Row security: a table's policies, and whom they bind.

use baton_values::Oid;

use super::{Directory, PUBLIC_ROLE, Privileges, Relation, StoredSql, Table};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowSecurity {
    /// Without this, the policies have no effect. With it, a row needs one that permits it.
    pub is_enabled: bool,
    /// It binds the table's owner too.
    pub is_forced: bool,
    /// In the order of their names.
    pub policies: Vec<Policy>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    pub oid: Oid,
    pub name: String,
    pub command: PolicyCommand,
    /// A row must pass one permissive policy, and all the others.
    pub is_permissive: bool,
    pub roles: Vec<Oid>,
    /// For the rows that are there.
    pub using: Option<StoredSql>,
    /// For new rows, in place of `using`.
    pub check: Option<StoredSql>,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyCommand {
    All,
    Select,
    Insert,
    Update,
    Delete,
}

impl PolicyCommand {
    pub const WORDS: [(&str, Self); 5] = [
        ("ALL", Self::All),
        ("SELECT", Self::Select),
        ("INSERT", Self::Insert),
        ("UPDATE", Self::Update),
        ("DELETE", Self::Delete),
    ];

    pub fn word(self) -> &'static str {
        Self::WORDS.iter().find(|(_, it)| *it == self).expect("each command has a word").0
    }
}

impl Policy {
    pub fn expressions(&self) -> impl Iterator<Item = &StoredSql> {
        self.using.iter().chain(&self.check)
    }

    /// Its [`StoredSql::objects`], and the relations that its subqueries read.
    pub fn objects(&self) -> impl Iterator<Item = Oid> {
        self.expressions().flat_map(|sql| sql.sources().map(|it| it.oid).chain(sql.objects()))
    }

    /// Whether it names a column, of its own table or of another.
    pub fn reads(&self, relation: Oid, column: usize) -> bool {
        self.expressions().any(|sql| {
            let own = sql.binding.iter().flat_map(|it| &it.own_table);
            let mut named = own.filter(|it| it.oid == relation).flat_map(|it| &it.columns);
            sql.reads(relation, column) || named.any(|it| it.position == column)
        })
    }

    pub fn applies(&self, directory: &Directory, role: Oid, command: PolicyCommand) -> bool {
        [PolicyCommand::All, command].contains(&self.command)
            && self.roles.iter().any(|&it| it == PUBLIC_ROLE || directory.acts_as(role, it))
    }
}

impl Relation {
    pub fn policies(&self) -> &[Policy] {
        match self {
            Relation::Table(table) => &table.security.policies,
            _ => &[],
        }
    }
}

impl Directory {
    /// Whether the table's policies bind the role.
    pub fn restricts(&self, role: Oid, table: &Table) -> bool {
        table.security.is_enabled
            && !self.role(role).is_some_and(|it| it.superuser || it.bypasses_policies)
            && (table.security.is_forced || !self.acts_as(role, table.owner))
    }

    pub fn shows_every_row(&self, role: Oid, table: &Table) -> bool {
        self.allows_on(role, Privileges::SELECT, table) && !self.restricts(role, table)
    }
}
