//! `CREATE`, `ALTER`, `DROP`, `TRUNCATE` and `COMMENT`, apart from the insides of tables and roles.

use baton_values::{Result, SortOrder};
use sqlparser::ast::DataType;
use sqlparser::tokenizer::Token;

use super::{CreateTable, Grant, Name, Query, Reader, RoleOption, TableChange, unsupported};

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
    Alter { kind: Kind, name: Name, if_exists: bool, alteration: Alteration },
    Drop { kind: Kind, names: Vec<Name>, if_exists: bool, cascade: bool },
    DropIndexConcurrently { name: Name, if_exists: bool },
    Truncate { tables: Vec<Name>, restart_identity: bool, cascade: bool },
    Comment { target: CommentTarget, text: Option<String> },
    Reindex { kind: Kind, name: Name },
    Grant(Grant),
}

impl Ddl {
    /// What it is called, if it runs as several transactions.
    pub fn commits_by_itself(&self) -> Option<&'static str> {
        match self {
            Ddl::CreateIndex(create) if create.concurrently => Some("CREATE INDEX CONCURRENTLY"),
            Ddl::DropIndexConcurrently { .. } => Some("DROP INDEX CONCURRENTLY"),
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
    Sequence(Vec<SequenceOption>),
    Role(Vec<RoleOption>),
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
    pub unique: bool,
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
}

#[derive(Debug)]
pub struct CreateView {
    pub name: Name,
    pub replace: bool,
    pub columns: Vec<String>,
    pub query: Query,
    pub text: String,
}

#[derive(Clone, Debug)]
pub enum SequenceOption {
    Type(DataType),
    Increment(i64),
    Min(Option<i64>),
    Max(Option<i64>),
    Start(i64),
    Restart(Option<i64>),
    Cache(i64),
    Cycle(bool),
    OwnedBy(Option<(Name, String)>),
    /// Only for an identity column.
    Name(Name),
}

#[derive(Debug)]
pub enum CommentTarget {
    Object(Kind, Name),
    Column(Name, String),
}

impl Reader {
    pub(super) fn ddl(&mut self) -> Result<Option<Ddl>> {
        type Read = fn(&mut Reader) -> Result<Ddl>;
        let readers: &[(&str, Read)] = &[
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
        const OTHERS: &str = "ACCESS METHOD,AGGREGATE,CAST,COLLATION,CONSTRAINT,CONVERSION,DATABASE,\
            DOMAIN,EVENT TRIGGER,EXTENSION,FOREIGN,FUNCTION,GLOBAL,LANGUAGE,\
            LARGE OBJECT,LOCAL,MATERIALIZED VIEW,OPERATOR,OWNED,POLICY,PROCEDURE,PUBLICATION,\
            RECURSIVE VIEW,ROUTINE,RULE,SERVER,STATISTICS,SUBSCRIPTION,SYSTEM,TABLESPACE,TEMP,\
            TEMPORARY,TEXT SEARCH,TRANSFORM,TRIGGER,USER MAPPING";
        if let Some(other) = OTHERS.split(',').find(|other| self.at(other)) {
            return unsupported(format_args!("{verb} {other}"));
        }
        self.choose(&Kind::WORDS).ok_or_else(|| self.unexpected())
    }

    fn create(&mut self) -> Result<Ddl> {
        let replace = self.take("OR REPLACE");
        // Every table is logged, which keeps each promise that an unlogged one makes.
        self.take("UNLOGGED");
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
                    return unsupported("CREATE TYPE, except AS ENUM,");
                }
                Ok(Ddl::CreateEnum { name, labels: self.items(Self::string)? })
            }
            Kind::Role => {
                let name = self.identifier()?;
                let options = [vec![RoleOption::Login(login)], self.role_options()?].concat();
                Ok(Ddl::CreateRole { name, options })
            }
        }
    }

    fn create_schema(&mut self) -> Result<Ddl> {
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = (!self.at("AUTHORIZATION")).then(|| self.identifier()).transpose()?;
        let owner = self.after("AUTHORIZATION", Self::role)?;
        if self.at("CREATE") || self.at("GRANT") {
            return unsupported("a statement inside CREATE SCHEMA");
        }
        let name = name.or_else(|| owner.clone()).expect("one of the two was read");
        Ok(Ddl::CreateSchema { name, if_not_exists, owner })
    }

    fn create_view(&mut self, replace: bool) -> Result<Ddl> {
        let (name, columns) = (self.name()?, self.optional_columns()?);
        if self.at("WITH") {
            return unsupported("an option of a view");
        }
        self.expect("AS")?;
        let (query, text) = self.with_text(Self::query)?;
        if self.at("WITH") {
            return unsupported("WITH CHECK OPTION");
        }
        Ok(Ddl::CreateView(CreateView { name, replace, columns, query, text }))
    }

    fn create_index(&mut self, unique: bool) -> Result<Ddl> {
        let concurrently = self.take("CONCURRENTLY");
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = (if_not_exists || !self.at("ON")).then(|| self.identifier()).transpose()?;
        self.expect("ON")?;
        let table = self.table_name()?;
        if let Some(method) = self.after("USING", Self::word)?.filter(|method| method != "btree") {
            return unsupported(format_args!("the index method \"{method}\""));
        }
        let items = self.in_parens(|this| this.list(Self::index_item))?;
        let include = self.after("INCLUDE", Self::columns)?.unwrap_or_default();
        let nulls_distinct = self.nulls_distinct();
        self.after("WITH", Self::storage_parameters)?;
        self.refuse(&["TABLESPACE"])?;
        let predicate = self.after("WHERE", Self::expression_text)?;
        Ok(Ddl::CreateIndex(CreateIndex {
            name,
            table,
            unique,
            concurrently,
            if_not_exists,
            items,
            include,
            nulls_distinct,
            predicate,
        }))
    }

    pub(super) fn nulls_distinct(&mut self) -> bool {
        self.take("NULLS DISTINCT") || !self.take("NULLS NOT DISTINCT")
    }

    fn index_item(&mut self) -> Result<IndexItem> {
        let is_call = matches!(self.peek(1), Token::LParen | Token::Period);
        let key = match self.at_token(&Token::LParen) {
            true => self.in_parens(Self::expression_text)?,
            false if is_call => self.restricted_expression_text()?,
            false => format!("\"{}\"", self.identifier()?.replace('"', "\"\"")),
        };
        self.collation()?;
        if self.at_identifier() && !self.at("NULLS") {
            // Under the C collation, the pattern classes order as the default ones do.
            let class = self.name()?.name;
            if !["text", "varchar", "bpchar"].iter().any(|ty| class == format!("{ty}_pattern_ops"))
            {
                return unsupported(format_args!("the operator class \"{class}\""));
            }
        }
        let descending = !self.take("ASC") && self.take("DESC");
        let nulls_first = self.choose(&[("NULLS FIRST", true), ("NULLS LAST", false)]);
        let order = SortOrder { descending, nulls_first: nulls_first.unwrap_or(descending) };
        Ok(IndexItem { key, order })
    }

    pub(super) fn sequence_options(&mut self) -> Result<Vec<SequenceOption>> {
        std::iter::from_fn(|| self.sequence_option().transpose()).collect()
    }

    pub(super) fn sequence_option(&mut self) -> Result<Option<SequenceOption>> {
        type Read = fn(&mut Reader) -> Result<SequenceOption>;
        let readers: &[(&str, Read)] = &[
            ("AS", |this| this.data_type().map(SequenceOption::Type)),
            ("INCREMENT BY", |this| this.integer().map(SequenceOption::Increment)),
            ("INCREMENT", |this| this.integer().map(SequenceOption::Increment)),
            ("MINVALUE", |this| Ok(SequenceOption::Min(Some(this.integer()?)))),
            ("MAXVALUE", |this| Ok(SequenceOption::Max(Some(this.integer()?)))),
            ("NO MINVALUE", |_| Ok(SequenceOption::Min(None))),
            ("NO MAXVALUE", |_| Ok(SequenceOption::Max(None))),
            ("START WITH", |this| this.integer().map(SequenceOption::Start)),
            ("START", |this| this.integer().map(SequenceOption::Start)),
            ("RESTART", |this| {
                let has_value = this.take("WITH") || this.at_number();
                has_value.then(|| this.integer()).transpose().map(SequenceOption::Restart)
            }),
            ("CACHE", |this| this.integer().map(SequenceOption::Cache)),
            ("CYCLE", |_| Ok(SequenceOption::Cycle(true))),
            ("NO CYCLE", |_| Ok(SequenceOption::Cycle(false))),
            ("OWNED BY NONE", |_| Ok(SequenceOption::OwnedBy(None))),
            ("OWNED BY", |this| Ok(SequenceOption::OwnedBy(Some(this.column_name()?)))),
            ("SEQUENCE NAME", |this| this.name().map(SequenceOption::Name)),
        ];
        self.choose(readers).map(|read| read(self)).transpose()
    }

    fn column_name(&mut self) -> Result<(Name, String)> {
        let mut parts = self.dotted()?;
        let column = parts.pop().filter(|_| !parts.is_empty()).ok_or_else(|| self.unexpected())?;
        Ok((Name::from_parts(parts)?, column))
    }

    fn alter(&mut self) -> Result<Ddl> {
        let kind = self.kind("ALTER")?;
        let if_exists = self.take("IF EXISTS");
        let name = match kind {
            Kind::Role => Name { schema: None, name: self.role()? },
            _ => self.table_name()?,
        };
        let alteration = if let Some(name) = self.after("RENAME TO", Self::identifier)? {
            Alteration::Rename(name)
        } else if let Some(schema) = self.after("SET SCHEMA", Self::identifier)? {
            Alteration::SetSchema(schema)
        } else if let Some(role) = self.after("OWNER TO", Self::role)? {
            Alteration::SetOwner(role)
        } else {
            match kind {
                Kind::Table => Alteration::Table(self.list(Self::table_change)?),
                Kind::Sequence if !self.at_end() => Alteration::Sequence(self.sequence_options()?),
                Kind::Role => Alteration::Role(self.role_options()?),
                Kind::Type if self.take("ADD VALUE") => self.add_label()?,
                Kind::Type if self.take("RENAME VALUE") => {
                    let from = self.string()?;
                    self.expect("TO")?;
                    Alteration::RenameLabel { from, to: self.string()? }
                }
                _ if self.at_end() => return Err(self.unexpected()),
                _ => return unsupported(format_args!("this form of ALTER {}", kind.word())),
            }
        };
        Ok(Ddl::Alter { kind, name, if_exists, alteration })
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
            if self.at_token(&Token::Comma) || self.cascade() {
                return unsupported("DROP INDEX CONCURRENTLY with CASCADE, or of several indexes,");
            }
            return Ok(Ddl::DropIndexConcurrently { name, if_exists });
        }
        Ok(Ddl::Drop { kind, if_exists, names: self.list(Self::name)?, cascade: self.cascade() })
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
            None => CommentTarget::Object(self.kind("COMMENT ON")?, self.name()?),
        };
        self.expect("IS")?;
        let text = (!self.take("NULL")).then(|| self.string()).transpose()?;
        Ok(Ddl::Comment { target, text: text.filter(|text| !text.is_empty()) })
    }

    fn reindex(&mut self) -> Result<Ddl> {
        match self.choose(&Kind::WORDS) {
            Some(kind @ (Kind::Table | Kind::Index)) if !self.at("CONCURRENTLY") => {
                Ok(Ddl::Reindex { kind, name: self.name()? })
            }
            _ => unsupported("this form of REINDEX"),
        }
    }
}
