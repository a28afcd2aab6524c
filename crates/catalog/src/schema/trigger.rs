//! The triggers of a table.

use baton_model::BlockId;
use baton_transactions::{Tree, TreeId};
use baton_values::Oid;

use super::{Deferral, StoredSql, Table, View};

#[derive(Clone, Debug, PartialEq)]
pub struct Trigger {
    /// A constraint trigger's constraint has its name, and the next OID.
    pub oid: Oid,
    pub name: String,
    pub timing: Timing,
    pub events: Events,
    /// Those of `UPDATE OF`. With none, any update fires it.
    pub columns: Vec<usize>,
    pub for_each_row: bool,
    pub old_table: Option<String>,
    pub new_table: Option<String>,
    /// `WHEN`, over `OLD` and `NEW`.
    pub condition: Option<StoredSql>,
    pub function: Oid,
    pub arguments: Vec<String>,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub enabled: Enabled,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    Before,
    After,
    InsteadOf,
}

bitflags::bitflags! {
    /// With their bits in `pg_trigger.tgtype`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u8 {
        const INSERT = 1 << 2;
        const DELETE = 1 << 3;
        const UPDATE = 1 << 4;
        const TRUNCATE = 1 << 5;
    }
}

/// Under which `session_replication_role` a trigger fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Enabled {
    OnOrigin,
    OnReplica,
    Always,
    Never,
}

impl Trigger {
    /// The names of the old rows and of the new ones.
    pub fn transition_tables(&self) -> [Option<&str>; 2] {
        [self.old_table.as_deref(), self.new_table.as_deref()]
    }
}

impl Enabled {
    pub fn fires(self, is_replica: bool) -> bool {
        match self {
            Self::OnOrigin => !is_replica,
            Self::OnReplica => is_replica,
            Self::Always => true,
            Self::Never => false,
        }
    }
}

impl Timing {
    pub fn words(self) -> &'static str {
        match self {
            Self::Before => "BEFORE",
            Self::After => "AFTER",
            Self::InsteadOf => "INSTEAD OF",
        }
    }
}

impl View {
    pub fn has_trigger_instead_of(&self, event: Events) -> bool {
        let replaces = |it: &Trigger| it.timing == Timing::InsteadOf && it.events.contains(event);
        self.triggers.iter().any(|it| replaces(it) && it.enabled.fires(false))
    }

    /// A table with its columns and triggers, for binding a write that those triggers carry out. Its
    /// tree doesn't exist.
    pub fn as_table(&self) -> Table {
        Table {
            header: self.header.clone(),
            columns: self.columns.clone(),
            tree: Tree { id: TreeId(!0), root: BlockId(!0) },
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            referenced_by: Vec::new(),
            constraint_comments: Vec::new(),
            disabled_as_child: Vec::new(),
            disabled_as_parent: Vec::new(),
            triggers: self.triggers.clone(),
            security: super::RowSecurity::default(),
            partitioning: None,
            partition_of: None,
            publishing: super::Publishing::default(),
        }
    }
}
