//! Columns and constraints, in `CREATE TABLE` and `ALTER TABLE`.

use baton_catalog::{Collation, Deferral, Enabled, Identity, ReferentialAction, Strategy};
use baton_values::{Result, sql_error};

use super::{BoundSpec, Query, SequenceOption};
use crate::Name;
use crate::ast::{Expr, TypeName};
use crate::parser::Parser;

#[derive(Debug)]
pub struct CreateTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    pub likes: Vec<Like>,
    /// Those of the columns too, in the order written.
    pub constraints: Vec<Constraint>,
    /// `AS`: names for the first columns, the query, and whether to fill the table.
    pub from_query: Option<(Vec<String>, Query, bool)>,
    pub on_commit: Option<OnCommit>,
    /// With the name of the key's column.
    pub partition_by: Option<(Strategy, String)>,
    pub partition_of: Option<Box<(Name, BoundSpec)>>,
}

/// What each commit does to a temporary table.
#[derive(Clone, Copy, Debug)]
pub enum OnCommit {
    PreserveRows,
    DeleteRows,
    Drop,
}

/// `LIKE source`, which stands for the columns of another table.
#[derive(Debug)]
pub struct Like {
    pub source: Name,
    /// How many column definitions come before it.
    pub place: usize,
    pub including: Vec<&'static str>,
}

#[derive(Debug)]
pub struct ColumnDefinition {
    pub name: String,
    pub ty: TypeName,
    pub collation: Option<Collation>,
    pub not_null: bool,
    pub generation: Option<Generation>,
}

/// Where a column's value comes from when a statement gives none.
#[derive(Debug)]
pub enum Generation {
    Default(String),
    Identity(Identity, Vec<SequenceOption>),
    Stored(String),
}

#[derive(Debug)]
pub struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
    pub not_valid: bool,
}

#[derive(Debug)]
pub enum ConstraintKind {
    Key { primary: bool, columns: Vec<String>, include: Vec<String>, nulls_distinct: bool },
    KeyUsingIndex { primary: bool, index: String },
    Check(String),
    Foreign { columns: Vec<String>, to: Reference },
}

#[derive(Debug)]
pub struct Reference {
    pub table: Name,
    /// Empty for the primary key.
    pub columns: Vec<String>,
    pub match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    /// The list after `ON DELETE SET NULL` or `SET DEFAULT`. Empty for all columns.
    pub set_columns: Vec<String>,
    pub deferral: Deferral,
}

#[derive(Debug)]
pub enum TableChange {
    AddColumn {
        column: ColumnDefinition,
        constraints: Vec<Constraint>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    Column(String, ColumnChange),
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    ValidateConstraint(String),
    DeferConstraint(String, Deferral),
    RenameConstraint {
        from: String,
        to: String,
    },
    SwitchTriggers(Triggers, Enabled),
    EnableRowSecurity(bool),
    ForceRowSecurity(bool),
    /// With the name of its index, if it has one.
    ReplicaIdentity(baton_catalog::ReplicaIdentity, Option<String>),
    /// A change of tuning that Baton doesn't have, and that changes no result.
    Tune,
}

/// Which of a table's triggers are enabled or disabled.
#[derive(Debug)]
pub enum Triggers {
    Named(String),
    User,
    /// Those by which PostgreSQL enforces foreign keys too.
    All,
}

#[derive(Debug)]
pub enum ColumnChange {
    Rename(String),
    Type { ty: TypeName, collation: Option<Collation>, using: Option<Expr> },
    Default(Option<String>),
    NotNull(bool),
    AddIdentity(Identity, Vec<SequenceOption>),
    SetIdentity(Option<Identity>, Vec<SequenceOption>),
    DropIdentity { if_exists: bool },
    DropExpression { if_exists: bool },
    Reservable(bool),
    Tune,
}

impl Parser<'_> {
    pub(super) fn create_table(&mut self) -> Result<CreateTable> {
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = self.name()?;
        if self.at("OF") {
            return self.unsupported("a typed table");
        }

        let (mut columns, mut likes, mut constraints) = (Vec::new(), Vec::new(), Vec::new());
        let partition_of =
            self.after("PARTITION OF", |this| this.partition_of(&mut constraints))?.map(Box::new);
        let only_names = self.is_ident(1) && matches!(self.peek(2).bare(), "," | ")");
        let defines = partition_of.is_some() || self.at("(") && !only_names;
        let names = if defines { Vec::new() } else { self.optional_columns()? };
        if defines && partition_of.is_none() {
            self.items(|this| {
                match this.table_constraint()? {
                    None if this.take("LIKE") => likes.push(this.like(columns.len())?),
                    Some(constraint) => constraints.push(constraint),
                    None => columns.push(this.column_definition(&mut constraints)?),
                }
                Ok(())
            })?;
        }
        self.refuse(&["INHERITS"])?;
        let partition_by =
            if defines { self.after("PARTITION BY", Self::partition_key)? } else { None };
        if let Some(method) = self.after("USING", Self::identifier)?.filter(|it| it != "heap") {
            return self.unsupported(format_args!("the table access method \"{method}\""));
        }
        if !self.take("WITHOUT OIDS") {
            self.after("WITH", Self::storage_parameters)?;
        }
        let on_commit = self.after("ON COMMIT", |this| {
            this.expect_one_of(&[
                ("PRESERVE ROWS", OnCommit::PreserveRows),
                ("DELETE ROWS", OnCommit::DeleteRows),
                ("DROP", OnCommit::Drop),
            ])
        })?;
        self.refuse(&["TABLESPACE"])?;
        let mut from_query = None;
        if !defines {
            self.expect("AS")?;
            if self.at("EXECUTE") {
                return self.unsupported("CREATE TABLE ... AS EXECUTE");
            }
            let query = self.plannable(Self::query)?;
            from_query = Some((names, query, self.take("WITH DATA") || !self.take("WITH NO DATA")));
        }
        Ok(CreateTable {
            name,
            if_not_exists,
            columns,
            likes,
            constraints,
            from_query,
            on_commit,
            partition_by,
            partition_of,
        })
    }

    fn like(&mut self, place: usize) -> Result<Like> {
        const PARTS: &str = "COMMENTS COMPRESSION CONSTRAINTS DEFAULTS GENERATED IDENTITY INDEXES STATISTICS STORAGE";
        let (source, mut including) = (self.name()?, Vec::new());
        while let Some(includes) = self.choose(&[("INCLUDING", true), ("EXCLUDING", false)]) {
            let parts: Vec<_> =
                PARTS.split(' ').filter(|part| self.at("ALL") || self.at(part)).collect();
            if parts.is_empty() {
                return Err(self.unexpected());
            }
            self.skip();
            including.retain(|part| !parts.contains(part));
            including.extend(parts.into_iter().filter(|_| includes));
        }
        Ok(Like { source, place, including })
    }

    fn column_definition(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnDefinition> {
        let (name, ty) = (self.identifier()?, self.type_name()?);
        let (mut not_null, mut generation, mut collation) = (None, None, None);
        loop {
            self.refuse(&["COMPRESSION", "OPTIONS"])?;
            let constraint_name = self.after("CONSTRAINT", Self::identifier)?;
            if let Some(declared) = self.choose(&[("NOT NULL", true), ("NULL", false)]) {
                if not_null.replace(declared) == Some(!declared) {
                    return Err(sql_error!(
                        SYNTAX_ERROR,
                        "conflicting NULL/NOT NULL declarations for column \"{name}\""
                    ));
                }
            } else if let Some(declared) = self.generation()? {
                if generation.replace(declared).is_some() {
                    return Err(sql_error!(
                        SYNTAX_ERROR,
                        "multiple default values specified for column \"{name}\""
                    ));
                }
            } else if let Some(kind) = self.constraint_kind(Some(&name))? {
                constraints.push(self.constraint(constraint_name, kind)?);
            } else if constraint_name.is_some() {
                return Err(self.unexpected());
            } else if let Some(declared) = self.collation()? {
                collation = Some(declared);
            } else {
                if not_null == Some(false) && matches!(generation, Some(Generation::Identity(..))) {
                    return Err(sql_error!(
                        SYNTAX_ERROR,
                        "identity column \"{name}\" can't be NULL"
                    ));
                }
                let not_null = not_null.unwrap_or(false);
                return Ok(ColumnDefinition { name, ty, collation, not_null, generation });
            }
        }
    }

    fn generation(&mut self) -> Result<Option<Generation>> {
        if let Some(default) =
            self.after("DEFAULT", |this| this.with_text(Self::restricted_expression))?
        {
            return Ok(Some(Generation::Default(default.1)));
        }
        let Some(identity) = self.generated() else { return Ok(None) };
        self.expect("AS")?;
        if identity == Identity::Always && self.at("(") {
            let expression = self.in_parens(Self::expression_text)?;
            self.expect("STORED")?;
            return Ok(Some(Generation::Stored(expression)));
        }
        self.expect("IDENTITY")?;
        let options = match self.at("(") {
            true => self.in_parens(Self::sequence_options)?,
            false => Vec::new(),
        };
        Ok(Some(Generation::Identity(identity, options)))
    }

    fn generated(&mut self) -> Option<Identity> {
        self.choose(&[
            ("GENERATED ALWAYS", Identity::Always),
            ("GENERATED BY DEFAULT", Identity::ByDefault),
        ])
    }

    pub(super) fn table_constraint(&mut self) -> Result<Option<Constraint>> {
        let name = self.after("CONSTRAINT", Self::identifier)?;
        if self.at("EXCLUDE USING") || self.at("EXCLUDE (") {
            return self.unsupported("an exclusion constraint");
        }
        match self.constraint_kind(None)? {
            Some(kind) => self.constraint(name, kind).map(Some),
            None if name.is_some() => Err(self.unexpected()),
            None => Ok(None),
        }
    }

    /// A constraint of the table, or of the given column.
    fn constraint_kind(&mut self, column: Option<&str>) -> Result<Option<ConstraintKind>> {
        let columns =
            |this: &mut Self| column.map_or_else(|| this.columns(), |it| Ok(vec![it.to_owned()]));
        if let Some(primary) = self.choose(&[("PRIMARY KEY", true), ("UNIQUE", false)]) {
            if column.is_none()
                && let Some(index) = self.after("USING INDEX", Self::identifier)?
            {
                return Ok(Some(ConstraintKind::KeyUsingIndex { primary, index }));
            }
            let nulls_distinct = primary || self.nulls_distinct();
            let columns = columns(self)?;
            let include = self.after("INCLUDE", Self::columns)?.unwrap_or_default();
            self.after("WITH", Self::storage_parameters)?;
            self.refuse(&["USING INDEX TABLESPACE"])?;
            return Ok(Some(ConstraintKind::Key { primary, columns, include, nulls_distinct }));
        }
        if self.take("CHECK") {
            let condition = self.in_parens(Self::expression_text)?;
            return Ok(Some(ConstraintKind::Check(condition)));
        }
        if if column.is_some() { self.at("REFERENCES") } else { self.take("FOREIGN KEY") } {
            let columns = columns(self)?;
            return Ok(Some(ConstraintKind::Foreign { columns, to: self.reference()? }));
        }
        Ok(None)
    }

    fn reference(&mut self) -> Result<Reference> {
        self.expect("REFERENCES")?;
        let (table, columns) = (self.name()?, self.optional_columns()?);
        self.refuse(&["MATCH PARTIAL"])?;
        let match_full = !self.take("MATCH SIMPLE") && self.take("MATCH FULL");
        let (mut actions, mut set_columns) = ([ReferentialAction::NoAction; 2], Vec::new());
        while let Some(event) = self.choose(&[("ON UPDATE", 0), ("ON DELETE", 1)]) {
            let action = self.choose(&[
                ("NO ACTION", ReferentialAction::NoAction),
                ("RESTRICT", ReferentialAction::Restrict),
                ("CASCADE", ReferentialAction::Cascade),
                ("SET NULL", ReferentialAction::SetNull),
                ("SET DEFAULT", ReferentialAction::SetDefault),
            ]);
            actions[event] = action.ok_or_else(|| self.unexpected())?;
            if matches!(action, Some(ReferentialAction::SetNull | ReferentialAction::SetDefault))
                && self.at("(")
            {
                if event == 0 {
                    return self.unsupported("a column list in ON UPDATE");
                }
                set_columns = self.optional_columns()?;
            }
        }
        let ([on_update, on_delete], deferral) = (actions, Deferral::NotDeferrable);
        Ok(Reference { table, columns, match_full, on_update, on_delete, set_columns, deferral })
    }

    /// What ends a constraint: when it is checked, and whether it says `NOT VALID`.
    pub(super) fn attributes(&mut self) -> Result<(Deferral, bool)> {
        let (mut deferrable, mut deferred, mut not_valid) = (None, false, false);
        loop {
            if let Some(said) = self.choose(&[("DEFERRABLE", true), ("NOT DEFERRABLE", false)]) {
                deferrable = Some(said);
            } else if self.take("INITIALLY DEFERRED") {
                deferred = true;
            } else if self.take("NOT VALID") {
                not_valid = true;
            } else if self.take("NO INHERIT") {
                // No table inherits from another.
            } else if !self.take("INITIALLY IMMEDIATE") {
                break;
            }
        }
        let deferral = match (deferrable, deferred) {
            (Some(false), true) => {
                let message = "constraint declared INITIALLY DEFERRED must be DEFERRABLE";
                return Err(sql_error!(SYNTAX_ERROR, "{message}"));
            }
            (_, true) => Deferral::InitiallyDeferred,
            (Some(true), false) => Deferral::InitiallyImmediate,
            (_, false) => Deferral::NotDeferrable,
        };
        Ok((deferral, not_valid))
    }

    fn constraint(&mut self, name: Option<String>, mut kind: ConstraintKind) -> Result<Constraint> {
        let (deferral, not_valid) = self.attributes()?;
        match &mut kind {
            ConstraintKind::Foreign { to, .. } => to.deferral = deferral,
            _ if deferral != Deferral::NotDeferrable => {
                return self.unsupported("DEFERRABLE, except on a foreign key,");
            }
            ConstraintKind::Check(_) => {}
            _ if not_valid => return self.unsupported("NOT VALID on a key"),
            _ => {}
        }
        Ok(Constraint { name, kind, not_valid })
    }

    pub(super) fn table_change(&mut self) -> Result<TableChange> {
        let enabling = [("ENABLE ROW LEVEL SECURITY", true), ("DISABLE ROW LEVEL SECURITY", false)];
        if let Some(is_on) = self.choose(&enabling) {
            return Ok(TableChange::EnableRowSecurity(is_on));
        }
        if self.take("REPLICA IDENTITY") {
            use baton_catalog::ReplicaIdentity::{Default, Full, Index, Nothing};
            let choices = [
                ("DEFAULT", Default),
                ("FULL", Full),
                ("NOTHING", Nothing),
                ("USING INDEX", Index),
            ];
            let identity = self.expect_one_of(&choices)?;
            let index = (identity == Index).then(|| self.identifier()).transpose()?;
            return Ok(TableChange::ReplicaIdentity(identity, index));
        }
        let forcing = [("FORCE ROW LEVEL SECURITY", true), ("NO FORCE ROW LEVEL SECURITY", false)];
        if let Some(is_on) = self.choose(&forcing) {
            return Ok(TableChange::ForceRowSecurity(is_on));
        }
        if self.take("ADD") {
            if let Some(constraint) = self.table_constraint()? {
                return Ok(TableChange::AddConstraint(constraint));
            }
            self.take("COLUMN");
            let (if_not_exists, mut constraints) = (self.take("IF NOT EXISTS"), Vec::new());
            let column = self.column_definition(&mut constraints)?;
            return Ok(TableChange::AddColumn { column, constraints, if_not_exists });
        }
        if self.take("DROP") {
            let constraint = self.column_or_constraint();
            let (if_exists, name) = (self.take("IF EXISTS"), self.identifier()?);
            let cascade = self.cascade();
            return Ok(match constraint {
                true => TableChange::DropConstraint { name, if_exists, cascade },
                false => TableChange::DropColumn { name, if_exists, cascade },
            });
        }
        if self.take("RENAME") {
            let (constraint, from) = (self.column_or_constraint(), self.identifier()?);
            self.expect("TO")?;
            let to = self.identifier()?;
            return Ok(match constraint {
                true => TableChange::RenameConstraint { from, to },
                false => TableChange::Column(from, ColumnChange::Rename(to)),
            });
        }
        if let Some(name) = self.after("VALIDATE CONSTRAINT", Self::identifier)? {
            return Ok(TableChange::ValidateConstraint(name));
        }
        if let Some(name) = self.after("ALTER CONSTRAINT", Self::identifier)? {
            return match self.attributes()? {
                (deferral, false) => Ok(TableChange::DeferConstraint(name, deferral)),
                (_, true) => self.unsupported("making a constraint NOT VALID"),
            };
        }
        if self.take("ALTER") {
            self.take("COLUMN");
            if self.at_number() {
                return self.unsupported("altering a column by its number");
            }
            let name = self.identifier()?;
            return Ok(TableChange::Column(name, self.column_change()?));
        }
        if self.at("SET (") || self.at("RESET (") {
            self.skip();
            return self.storage_parameters().map(|()| TableChange::Tune);
        }
        if self.take("SET LOGGED") || self.take("SET WITHOUT OIDS") {
            return Ok(TableChange::Tune);
        }
        let switches = [
            ("ENABLE TRIGGER", Enabled::OnOrigin),
            ("DISABLE TRIGGER", Enabled::Never),
            ("ENABLE ALWAYS TRIGGER", Enabled::Always),
            ("ENABLE REPLICA TRIGGER", Enabled::OnReplica),
        ];
        if let Some(enabled) = self.choose(&switches) {
            let which = match enabled {
                Enabled::OnOrigin | Enabled::Never if self.take("ALL") => Triggers::All,
                Enabled::OnOrigin | Enabled::Never if self.take("USER") => Triggers::User,
                _ => Triggers::Named(self.identifier()?),
            };
            return Ok(TableChange::SwitchTriggers(which, enabled));
        }
        if self.at("OWNER TO") {
            return self.unsupported("OWNER TO beside another action");
        }
        self.unsupported_action("TABLE")
    }

    /// True for a constraint.
    fn column_or_constraint(&mut self) -> bool {
        !self.take("COLUMN") && self.take("CONSTRAINT")
    }

    fn column_change(&mut self) -> Result<ColumnChange> {
        if self.take("TYPE") || self.take("SET DATA TYPE") {
            let (ty, collation) = (self.type_name()?, self.collation()?);
            let using = self.after("USING", Self::expression)?;
            return Ok(ColumnChange::Type { ty, collation, using });
        }
        if self.take("SET STATISTICS") || self.take("SET STORAGE") {
            return self.value().map(|_| ColumnChange::Tune);
        }
        Ok(if let Some(default) = self.after("SET DEFAULT", Self::expression_text)? {
            ColumnChange::Default(Some(default))
        } else if self.take("DROP DEFAULT") {
            ColumnChange::Default(None)
        } else if let Some(set) = self.choose(&[("SET NOT NULL", true), ("DROP NOT NULL", false)]) {
            ColumnChange::NotNull(set)
        } else if self.take("DROP IDENTITY") {
            ColumnChange::DropIdentity { if_exists: self.take("IF EXISTS") }
        } else if self.take("DROP EXPRESSION") {
            ColumnChange::DropExpression { if_exists: self.take("IF EXISTS") }
        } else if self.take("ADD") {
            match self.generation()? {
                Some(Generation::Identity(kind, options)) => {
                    ColumnChange::AddIdentity(kind, options)
                }
                _ => return Err(self.unexpected()),
            }
        } else if self.at("SET (") || self.at("RESET (") {
            self.column_options()?.map_or(ColumnChange::Tune, ColumnChange::Reservable)
        } else {
            self.identity_changes()?
        })
    }

    fn identity_changes(&mut self) -> Result<ColumnChange> {
        if ["SET COMPRESSION", "OPTIONS"].iter().any(|it| self.at(it)) {
            return self.unsupported_action("COLUMN");
        }
        let (mut identity, mut options) = (None, Vec::new());
        while self.at("RESTART") || self.take("SET") {
            if let Some(kind) = self.generated() {
                identity = Some(kind);
            } else if let Some(option) = self.sequence_option()? {
                options.push(option);
            } else {
                return Err(self.unexpected());
            }
        }
        if identity.is_none() && options.is_empty() {
            return Err(self.unexpected());
        }
        Ok(ColumnChange::SetIdentity(identity, options))
    }
}
