//! `CREATE`, `ALTER`, `DROP`, `TRUNCATE` and `COMMENT`, apart from the insides of tables and roles.

use baton_catalog::{Collation, IndexKind, OperatorClass};
use baton_values::{KeywordClass, Result, SortOrder};

use super::{
    CreateTable, DatabaseAction, Detaching, Disposal, Grant, PartitionChange, Query, RoleOption,
    SequenceOption, TableChange, ViewOptions,
};
use crate::Name;
use crate::ast::{BaseType, TypeName};
use crate::lexer;
use crate::parser::Parser;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    Index,
    View,
    Sequence,
    Schema,
    Type,
    Role,
}

impl Kind {
    const WORDS: [(&str, Kind); 9] = [
        ("TABLE", Kind::Table),
        ("INDEX", Kind::Index),
        ("VIEW", Kind::View),
        ("SEQUENCE", Kind::Sequence),
        ("SCHEMA", Kind::Schema),
        ("TYPE", Kind::Type),
        ("ROLE", Kind::Role),
        ("USER", Kind::Role),
        ("GROUP", Kind::Role),
    ];

    /// As in a command tag.
    pub fn word(self) -> &'static str {
        Self::WORDS.iter().find(|(_, kind)| *kind == self).expect("each kind has a word").0
    }

    /// As in a message.
    pub fn noun(self) -> String {
        self.word().to_ascii_lowercase()
    }
}

#[derive(Debug)]
pub enum Ddl {
    CreateTable(CreateTable),
    CreateIndex(CreateIndex),
    CreateView(CreateView),
    CreateSequence { name: Name, if_not_exists: bool, options: Vec<SequenceOption> },
    CreateSchema { name: String, if_not_exists: bool, owner: Option<String> },
    CreateEnum { name: Name, labels: Vec<String> },
    CreateRole { name: String, options: Vec<RoleOption> },
    DefaultSetting(DefaultSetting),
    Alter { kind: Kind, name: Name, if_exists: bool, alteration: Alteration },
    Drop { kind: Kind, names: Vec<Name>, if_exists: bool, cascade: bool },
    DropIndexConcurrently { name: Name, if_exists: bool },
    Truncate { tables: Vec<Name>, restart_identity: bool, cascade: bool },
    Comment { target: CommentTarget, text: Option<String> },
    Reindex { kind: Kind, name: Name, concurrently: bool },
    Grant(Grant),
    Owned(Vec<String>, Disposal),
    Database(String, DatabaseAction),
    Code(super::code::Code),
}

/// `SET` or `RESET` in `ALTER ROLE` or `ALTER DATABASE`. Each `None` stands for all.
#[derive(Debug)]
pub struct DefaultSetting {
    pub tag: &'static str,
    pub role: Option<String>,
    pub database: Option<String>,
    pub name: Option<String>,
    /// Empty to reset it.
    pub values: Vec<String>,
}

impl Ddl {
    /// What it is called, if it may share no transaction with other statements.
    pub fn commits_by_itself(&self) -> Option<&'static str> {
        match self {
            Ddl::CreateIndex(create) if create.concurrently => Some("CREATE INDEX CONCURRENTLY"),
            Ddl::DropIndexConcurrently { .. } => Some("DROP INDEX CONCURRENTLY"),
            Ddl::Alter {
                alteration:
                    Alteration::Partition(PartitionChange::Detach(_, Detaching::Concurrently)),
                ..
            } => Some("ALTER TABLE ... DETACH CONCURRENTLY"),
            Ddl::Reindex { concurrently: true, .. } => Some("REINDEX CONCURRENTLY"),
            Ddl::Database(
                _,
                action @ (DatabaseAction::Create(_) | DatabaseAction::Drop { .. }),
            ) => Some(action.tag()),
            _ => None,
        }
    }

    pub fn may_hold_password(&self) -> bool {
        matches!(self, Ddl::CreateRole { .. } | Ddl::Alter { kind: Kind::Role, .. })
    }
}

#[derive(Debug)]
pub enum Alteration {
    Rename(String),
    SetSchema(String),
    SetOwner(String),
    Table(Vec<TableChange>),
    Partition(PartitionChange),
    Fields(Vec<super::code::FieldChange>),
    Sequence(Vec<SequenceOption>),
    Role(Vec<RoleOption>),
    ViewOptions(ViewOptions),
    /// `beside` is another label, and whether the new one goes after it.
    AddLabel {
        label: String,
        if_not_exists: bool,
        beside: Option<(String, bool)>,
    },
    RenameLabel {
        from: String,
        to: String,
    },
}

#[derive(Debug)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub table: Name,
    pub kind: IndexKind,
    pub concurrently: bool,
    pub if_not_exists: bool,
    pub items: Vec<IndexItem>,
    pub include: Vec<String>,
    pub nulls_distinct: bool,
    pub predicate: Option<String>,
}

#[derive(Debug)]
pub struct IndexItem {
    /// The text of a column's name or an expression.
    pub key: String,
    pub order: SortOrder,
    pub class: Option<OperatorClass>,
    pub collation: Option<Collation>,
}

#[derive(Debug)]
pub struct CreateView {
    pub name: Name,
    pub replace: bool,
    pub options: ViewOptions,
    pub columns: Vec<String>,
    pub query: Query,
    pub text: String,
}

#[derive(Debug)]
pub enum CommentTarget {
    Object(Kind, Name),
    Column(Name, String),
    Constraint(Name, String),
}

impl Parser<'_> {
    pub(super) fn ddl(&mut self) -> Result<Option<Ddl>> {
        type Read<'s> = fn(&mut Parser<'s>) -> Result<Ddl>;
        let readers: &[(&str, Read<'_>)] = &[
            ("CREATE DATABASE", Self::create_database),
            ("ALTER DATABASE", Self::alter_database),
            ("DROP DATABASE", Self::drop_database),
            ("COMMENT ON DATABASE", Self::comment_on_database),
            ("REASSIGN OWNED BY", Self::reassign_owned),
            ("DROP OWNED BY", Self::drop_owned),
            ("CREATE", Self::create),
            ("ALTER DEFAULT PRIVILEGES", Self::default_privileges),
            ("ALTER", Self::alter),
            ("DROP", Self::drop),
            ("TRUNCATE", Self::truncate),
            ("COMMENT ON", Self::comment),
            ("REINDEX", Self::reindex),
            ("GRANT", |this| this.grant(false)),
            ("REVOKE", |this| this.grant(true)),
        ];
        self.choose(readers).map(|read| read(self)).transpose()
    }

    /// The kind of object that `verb` is about.
    fn kind(&mut self, verb: &str) -> Result<Kind> {
        const OTHERS: &str = "ACCESS METHOD,AGGREGATE,CAST,COLLATION,CONSTRAINT,\
            CONVERSION,DEFAULT CONVERSION,\
            FOREIGN DATA WRAPPER,FOREIGN TABLE,LANGUAGE,LARGE OBJECT,MATERIALIZED VIEW,\
            OPERATOR CLASS,OPERATOR FAMILY,OPERATOR,PROCEDURAL LANGUAGE,\
            RECURSIVE VIEW,RULE,SERVER,STATISTICS,SUBSCRIPTION,SYSTEM,\
            TABLESPACE,TEXT SEARCH CONFIGURATION,TEXT SEARCH DICTIONARY,TEXT SEARCH PARSER,\
            TEXT SEARCH TEMPLATE,TRANSFORM,TRUSTED,ASSERTION,USER MAPPING FOR,\
            USER MAPPING IF";
        if let Some(other) = OTHERS.split(',').find(|other| self.at(other)) {
            let other = other.trim_end_matches(" FOR").trim_end_matches(" IF");
            let rest = if other == "TRUSTED" { " LANGUAGE" } else { "" };
            return self.unsupported(format_args!("{verb} {other}{rest}"));
        }
        self.expect_one_of(&Kind::WORDS)
    }

    fn create(&mut self) -> Result<Ddl> {
        let replace = self.take("OR REPLACE");
        if !self.temporary()? {
            return self.create_object(replace);
        }
        if !matches!(self.peek(0).bare(), "table" | "view" | "recursive" | "sequence") {
            return Err(self.unexpected());
        }
        let mut ddl = self.create_object(replace)?;
        if let Ddl::CreateTable(CreateTable { name, .. })
        | Ddl::CreateView(CreateView { name, .. })
        | Ddl::CreateSequence { name, .. } = &mut ddl
        {
            name.make_temporary()?;
        }
        Ok(ddl)
    }

    pub(crate) fn temporary(&mut self) -> Result<bool> {
        let is_scoped = self.take("LOCAL") || self.take("GLOBAL");
        match self.take("TEMP") || self.take("TEMPORARY") {
            false if is_scoped => Err(self.unexpected()),
            is_temporary => Ok(is_temporary),
        }
    }

    fn create_object(&mut self, replace: bool) -> Result<Ddl> {
        // Every table is logged, which keeps each promise that an unlogged one makes.
        if self.take("UNLOGGED")
            && !matches!(self.peek(0).bare(), "table" | "sequence" | "materialized")
        {
            return Err(self.unexpected());
        }
        if self.take("UNIQUE INDEX") {
            return self.create_index(true);
        }
        let login = self.at("USER");
        match self.kind("CREATE")? {
            Kind::View => self.create_view(replace),
            _ if replace => Err(self.unexpected()),
            Kind::Table => self.create_table().map(Ddl::CreateTable),
            Kind::Index => self.create_index(false),
            Kind::Sequence => {
                let if_not_exists = self.take("IF NOT EXISTS");
                let name = self.name()?;
                Ok(Ddl::CreateSequence { name, if_not_exists, options: self.sequence_options()? })
            }
            Kind::Schema => self.create_schema(),
            Kind::Type => {
                let name = self.name()?;
                if !self.take("AS ENUM") {
                    return self.unsupported("CREATE TYPE, except of an enum or a composite,");
                }
                Ok(Ddl::CreateEnum { name, labels: self.items(Self::string)? })
            }
            Kind::Role => {
                let name = self.role()?;
                let options = [vec![RoleOption::Login(login)], self.role_options(true)?].concat();
                Ok(Ddl::CreateRole { name, options })
            }
        }
    }

    fn create_schema(&mut self) -> Result<Ddl> {
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = (!self.at("AUTHORIZATION")).then(|| self.identifier()).transpose()?;
        let owner = self.after("AUTHORIZATION", Self::role)?;
        if self.at("CREATE") || self.at("GRANT") {
            return self.unsupported("a statement inside CREATE SCHEMA");
        }
        let name = name.or_else(|| owner.clone()).expect("one of the two was read");
        Ok(Ddl::CreateSchema { name, if_not_exists, owner })
    }

    fn create_view(&mut self, replace: bool) -> Result<Ddl> {
        let (name, columns) = (self.name()?, self.optional_columns()?);
        let options = self.after("WITH", |this| this.view_options(true))?.unwrap_or_default();
        self.expect("AS")?;
        let (mut query, text) = self.with_text(|this| this.plannable(Self::query))?;
        if super::take_into(&mut query.tree).is_some() {
            return self.unsupported("SELECT ... INTO in a view");
        }
        if self.at("WITH") {
            return self.unsupported("WITH CHECK OPTION");
        }
        Ok(Ddl::CreateView(CreateView { name, replace, options, columns, query, text }))
    }

    fn create_index(&mut self, unique: bool) -> Result<Ddl> {
        let concurrently = self.take("CONCURRENTLY");
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = (if_not_exists || !self.at("ON")).then(|| self.identifier()).transpose()?;
        self.expect("ON")?;
        let table = self.table_name()?;
        let kind = match (self.after("USING", Self::identifier)?.as_deref(), unique) {
            (None | Some("btree"), false) => IndexKind::Plain,
            (None | Some("btree"), true) => IndexKind::Unique,
            (Some("gin"), false) => IndexKind::Inverted,
            (Some("gin"), true) => return self.unsupported("a unique GIN index"),
            (Some(method), _) => {
                return self.unsupported(format_args!("the index method \"{method}\""));
            }
        };
        let items = self.list_in_parens(Self::index_item)?;
        let include =
            self.after("INCLUDE", |this| this.list_in_parens(Self::included))?.unwrap_or_default();
        let nulls_distinct = self.nulls_distinct();
        self.after("WITH", Self::storage_parameters)?;
        self.refuse(&["TABLESPACE"])?;
        let predicate = self.after("WHERE", Self::expression_text)?;
        Ok(Ddl::CreateIndex(CreateIndex {
            name,
            table,
            kind,
            concurrently,
            if_not_exists,
            items,
            include,
            nulls_distinct,
            predicate,
        }))
    }

    fn included(&mut self) -> Result<String> {
        let start = self.place();
        self.index_item()?;
        match self.since(start) {
            [column] if column.kind != lexer::Kind::Word(KeywordClass::Reserved) => {
                Ok(column.text.to_string())
            }
            _ => self.unsupported("anything but a column's name in INCLUDE"),
        }
    }

    pub(super) fn nulls_distinct(&mut self) -> bool {
        self.take("NULLS DISTINCT") || !self.take("NULLS NOT DISTINCT")
    }

    fn index_item(&mut self) -> Result<IndexItem> {
        let key = match self.at("(") {
            true => self.in_parens(Self::expression_text)?,
            false => self.with_text(Self::index_key)?.1,
        };
        let (collation, mut class) = (self.collation()?, None);
        if self.is_ident(0) && !self.at("NULLS FIRST") && !self.at("NULLS LAST") {
            let name = self.name()?;
            class = OperatorClass::ALL.into_iter().find(|class| class.name() == name.name);
            if class.is_none() || name.qualifier().is_some_and(|schema| schema != "pg_catalog") {
                return self.unsupported(format_args!("the operator class \"{name}\""));
            }
            if self.at("(") {
                return self.unsupported("a parameter of an operator class");
            }
        }
        let (descending, nulls_first) = (self.descending(), self.nulls_first());
        let order = SortOrder { descending, nulls_first: nulls_first.unwrap_or(descending) };
        Ok(IndexItem { key, order, class, collation })
    }

    pub(super) fn column_name(&mut self) -> Result<(Name, String)> {
        let mut parts = self.dotted()?;
        let Some(column) = parts.pop().filter(|_| !parts.is_empty()) else {
            return self.malformed("column name must be qualified");
        };
        Ok((self.name_of(&parts)?, column.into()))
    }

    fn alter(&mut self) -> Result<Ddl> {
        let kind = self.kind("ALTER")?;
        if kind == Kind::Role && self.take("ALL") {
            return self.role_default(None);
        }
        if self.at("ALL") {
            return self.unsupported(format_args!("ALTER {} ALL", kind.word()));
        }
        let if_exists = self.take("IF EXISTS");
        let name = match kind {
            Kind::Role => Name::unqualified(&self.role()?),
            _ => self.table_name()?,
        };
        if kind == Kind::Role && ["IN DATABASE", "SET", "RESET"].iter().any(|it| self.at(it)) {
            return self.role_default(Some(name.name));
        }
        let new_name = if kind == Kind::Role { Self::role } else { Self::identifier };
        let alteration = if let Some(name) = self.after("RENAME TO", new_name)? {
            Alteration::Rename(name)
        } else if let Some(schema) = self.after("SET SCHEMA", Self::identifier)? {
            Alteration::SetSchema(schema)
        } else if self.at("OWNER TO") && !self.is_ahead(3, ",") {
            self.expect("OWNER TO")?;
            Alteration::SetOwner(self.role()?)
        } else {
            match kind {
                Kind::Table | Kind::Index if let Some(change) = self.partition_change(kind)? => {
                    Alteration::Partition(change)
                }
                Kind::Table => Alteration::Table(self.list(Self::table_change)?),
                Kind::Sequence if let Some(first) = self.sequence_option()? => {
                    Alteration::Sequence([vec![first], self.sequence_options()?].concat())
                }
                Kind::View
                    if let Some(is_set) = self.choose(&[("SET", true), ("RESET", false)]) =>
                {
                    Alteration::ViewOptions(self.view_options(is_set)?)
                }
                Kind::Role => Alteration::Role(self.role_options(false)?),
                Kind::Type if self.take("ADD VALUE") => self.add_label()?,
                Kind::Type if self.take("RENAME VALUE") => {
                    let from = self.string()?;
                    self.expect("TO")?;
                    Alteration::RenameLabel { from, to: self.string()? }
                }
                Kind::Type if self.is_ahead(1, "ATTRIBUTE") => {
                    Alteration::Fields(self.list(Self::field_change)?)
                }
                _ if self.at_end() => return Err(self.unexpected()),
                _ => return self.unsupported_action(kind.word()),
            }
        };
        Ok(Ddl::Alter { kind, name, if_exists, alteration })
    }

    /// Names an action of `ALTER` by its first keywords.
    pub(super) fn unsupported_action<T>(&self, kind: &str) -> Result<T> {
        const VERBS: &str = "add alter attach cluster depends detach disable drop enable force \
            inherit no not of options owner rename replica reset set validate";
        const MORE: &str = "access always attribute column compression constraint extension \
            identity level logged method on partition row rule security tablespace to trigger \
            unlogged without";
        let is_among = |words: &str, ahead| words.split(' ').any(|word| self.is_ahead(ahead, word));
        if !is_among(VERBS, 0) {
            return Err(self.unexpected());
        }
        let ahead = (0..).take_while(|ahead| is_among(VERBS, *ahead) || is_among(MORE, *ahead));
        let words: Vec<_> = ahead.take(5).map(|ahead| self.peek(ahead).bare()).collect();
        self.unsupported(format_args!("ALTER {kind} ... {}", words.join(" ").to_uppercase()))
    }

    fn role_default(&mut self, role: Option<String>) -> Result<Ddl> {
        let database = self.after("IN DATABASE", Self::identifier)?;
        self.default_setting("ALTER ROLE", role, database)
    }

    pub(super) fn default_setting(
        &mut self,
        tag: &'static str,
        role: Option<String>,
        database: Option<String>,
    ) -> Result<Ddl> {
        let (name, values) = match self.command()? {
            Some(super::Command::Set { name, values, .. }) => (Some(name), values),
            Some(super::Command::Reset(name)) => (name, Vec::new()),
            _ => return self.unsupported(format_args!("this form of {tag}")),
        };
        Ok(Ddl::DefaultSetting(DefaultSetting { tag, role, database, name, values }))
    }

    fn add_label(&mut self) -> Result<Alteration> {
        let if_not_exists = self.take("IF NOT EXISTS");
        let label = self.string()?;
        let after = self.choose(&[("BEFORE", false), ("AFTER", true)]);
        let beside = after.map(|after| self.string().map(|other| (other, after))).transpose()?;
        Ok(Alteration::AddLabel { label, if_not_exists, beside })
    }

    fn drop(&mut self) -> Result<Ddl> {
        let kind = self.kind("DROP")?;
        let concurrently = kind == Kind::Index && self.take("CONCURRENTLY");
        let if_exists = self.take("IF EXISTS");
        if concurrently {
            let name = self.name()?;
            if self.at(",") || self.cascade() {
                return self
                    .unsupported("DROP INDEX CONCURRENTLY with CASCADE, or of several indexes,");
            }
            return Ok(Ddl::DropIndexConcurrently { name, if_exists });
        }
        let names = self.list(|this| this.object_name(kind))?;
        Ok(Ddl::Drop { kind, if_exists, names, cascade: kind != Kind::Role && self.cascade() })
    }

    fn object_name(&mut self, kind: Kind) -> Result<Name> {
        match kind {
            Kind::Role => Ok(Name::unqualified(&self.role()?)),
            Kind::Type => match self.type_name()? {
                TypeName { base: BaseType::Named(name, _), modifiers, is_array: false }
                    if modifiers.is_empty() =>
                {
                    Ok(name)
                }
                other => self.unsupported(format_args!("changing the type {other}")),
            },
            _ => self.name(),
        }
    }

    fn truncate(&mut self) -> Result<Ddl> {
        self.take("TABLE");
        let tables = self.list(Self::table_name)?;
        let restart_identity = !self.take("CONTINUE IDENTITY") && self.take("RESTART IDENTITY");
        Ok(Ddl::Truncate { tables, restart_identity, cascade: self.cascade() })
    }

    fn comment(&mut self) -> Result<Ddl> {
        let target = match self.after("COLUMN", Self::column_name)? {
            Some((table, column)) => CommentTarget::Column(table, column),
            None if self.take("CONSTRAINT") => {
                let name = self.identifier()?;
                self.expect("ON")?;
                if self.at("DOMAIN") && self.is_ident(1) {
                    return self.unsupported("COMMENT ON a domain's constraint");
                }
                CommentTarget::Constraint(self.name()?, name)
            }
            None => {
                let kind = self.kind("COMMENT ON")?;
                CommentTarget::Object(kind, self.object_name(kind)?)
            }
        };
        Ok(Ddl::Comment { target, text: self.comment_text()? })
    }

    pub(super) fn comment_text(&mut self) -> Result<Option<String>> {
        self.expect("IS")?;
        let text = (!self.take("NULL")).then(|| self.string()).transpose()?;
        Ok(text.filter(|text| !text.is_empty()))
    }

    fn reindex(&mut self) -> Result<Ddl> {
        let mut concurrently = false;
        for option in self.utility_options()? {
            match option.name.as_str() {
                "concurrently" => concurrently = option.flag()?,
                "verbose" => _ = option.flag()?,
                "tablespace" => return self.unsupported("TABLESPACE"),
                _ => return Err(option.unrecognized("REINDEX")),
            }
        }
        if let scope @ ("schema" | "database" | "system") = self.peek(0).bare() {
            return self.unsupported(format_args!("REINDEX {}", scope.to_uppercase()));
        }
        let kind = self.expect_one_of(&[("TABLE", Kind::Table), ("INDEX", Kind::Index)])?;
        concurrently |= self.take("CONCURRENTLY");
        Ok(Ddl::Reindex { kind, name: self.name()?, concurrently })
    }
}
