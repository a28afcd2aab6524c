//! What a database says of its tables.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use baton_pgoutput::Oid;

use crate::Result;
use crate::client::Connection;
use crate::rights::{Owner, UNSELECT};
use crate::sql::{IS_USERS, Name, list, literal, parse, quote};
use crate::trust::{self, Schemas};

pub const FIRST_USER_OID: Oid = 16_384;
/// The stream names the types from here on, and gives a domain's base in its place.
pub const FIRST_NAMED_TYPE: Oid = 10_000;

/// A table of the source's that holds rows itself.
#[derive(Clone, Debug)]
pub struct Listed {
    pub oid: Oid,
    pub name: Name,
    /// It differs once the table has been rewritten, which moves its rows.
    pub file: String,
    /// It differs after any DDL that could have changed its rows, or their table's name, without a word in the stream.
    pub storage: String,
    /// The stream may not give the target its rows: it is unlogged, the target may compute a column otherwise,
    /// or it holds a type such as `regclass`, whose values travel as names.
    pub escapes_stream: bool,
}

/// A domain counts as its base type, and the array of one as the array of that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Type {
    pub name: Name,
    pub modifier: i32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    /// Its `attnum`, which the stream doesn't give.
    pub number: i16,
    pub ty: Type,
    /// What PostgreSQL's stream would call its type, if that is another. It has no domain's modifier, and
    /// keeps the array of a domain. Values are cast to this.
    pub alias: Option<Type>,
    /// The schema of its type's `=`.
    pub operators: String,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Plain,
    Generated,
    /// `GENERATED ALWAYS AS IDENTITY`, which an update can't set.
    Identity,
}

#[derive(Debug, Default)]
pub struct Shape {
    pub oid: Oid,
    pub columns: Vec<Column>,
    /// Of any column, even one that has been dropped.
    pub last_number: i16,
    /// The columns of each unique index. It is `None` if some rows escape the index, or it has expressions.
    /// The primary key comes first.
    pub unique: Vec<Option<Vec<String>>>,
    pub is_partitioned: bool,
    /// Why the follower must not write to it, each as a clause.
    pub hazards: Vec<String>,
    pub owner: Owner,
    /// PostgreSQL would need [wrapping](Owner::needs_wrapping) for a default.
    pub has_lesser_owner: bool,
}

/// Whether the expression `d.adbin` gives the same on any server and at any time: it only adds, subtracts,
/// multiplies and casts exact numbers, and joins texts.
const IS_EXACT: &str = r"d.adbin::text !~ ':varattno -' AND NOT EXISTS (
    SELECT FROM regexp_matches(d.adbin::text, '\{(\w+)', 'g') node
    WHERE node[1] NOT IN ('VAR', 'CONST', 'OPEXPR', 'FUNCEXPR', 'RELABELTYPE', 'COALESCEEXPR')
    UNION ALL SELECT FROM regexp_matches(d.adbin::text, 'funcid (\d+)', 'g') called
    LEFT JOIN pg_proc p ON p.oid = called[1]::oid AND p.oid < 10000 AND p.proargtypes::oid[] <@ '{20, 21, 23, 25, 1700}'
        AND p.proname ~ '^(int[248]+(pl|mi|mul|um)?|numeric(_(add|sub|mul|uminus))?|textcat)$'
    WHERE p.oid IS NULL)";

/// The versions of the table `c`, of its schema `n`, and of the labels and fields that its rows hold at any depth.
const VERSIONS: &str = "n.xmin, c.xmin, (
    WITH RECURSIVE held(oid) AS (
        SELECT c.reltype UNION SELECT part FROM held JOIN pg_type t USING (oid), LATERAL (
            VALUES (t.typelem), (t.typbasetype) UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid
            UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
        ) parts(part) WHERE part >= 10000)
    SELECT string_agg(version::text, ' ' ORDER BY t.oid, place) FROM held JOIN pg_type t USING (oid), LATERAL (
        SELECT e.xmin, e.oid::bigint FROM pg_enum e WHERE enumtypid = t.oid
        UNION ALL SELECT a.xmin, attnum FROM pg_attribute a WHERE attrelid = t.typrelid AND attnum > 0
    ) parts(version, place))";

/// Whether a write to PostgreSQL's table `c` may call anything but immutable built-in functions, defaults and
/// columns' types aside.
const MAY_RUN_CODE: &str = r"EXISTS (
    SELECT FROM (SELECT conbin::text FROM pg_constraint WHERE conrelid = c.oid
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = c.oid
        UNION ALL SELECT adbin::text FROM pg_attrdef JOIN pg_attribute ON (adrelid, adnum) = (attrelid, attnum)
            WHERE adrelid = c.oid AND attgenerated <> ''
        UNION ALL SELECT stxexprs::text FROM pg_statistic_ext WHERE stxrelid = c.oid
        UNION ALL SELECT partexprs::text FROM pg_partitioned_table WHERE partrelid IN (SELECT pg_partition_ancestors(c.oid))
    ) trees (tree) WHERE tree ~ 'COERCE(TODOMAIN|VIAIO)' OR EXISTS (SELECT FROM regexp_matches(tree, 'funcid (\d+)', 'g') called
        JOIN pg_proc p ON p.oid = called[1]::oid WHERE p.oid >= 10000 OR p.provolatile <> 'i'))";

/// Whether all user-defined types of PostgreSQL's table `c` are enums that no function casts.
const HAS_PLAIN_TYPES: &str = "NOT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_type e ON e.oid = t.typelem WHERE attrelid = c.oid AND atttypid >= 10000
        AND (coalesce(e.typtype, t.typtype) <> 'e' OR EXISTS (SELECT FROM pg_cast WHERE ARRAY[castsource, casttarget] && ARRAY[t.oid, e.oid])))";

/// An expression for a text that differs after any DDL on the table that has this OID.
fn version(server: &Connection, oid: &str) -> String {
    let parts = [
        ("pg_trigger", "tgrelid"),
        ("pg_index", "indrelid"),
        ("pg_constraint", "conrelid"),
        ("pg_attrdef", "adrelid"),
        ("pg_rewrite", "ev_class"),
        ("pg_statistic_ext", "stxrelid"),
    ];
    let parts = parts.map(|(catalog, table)| {
        format!("ARRAY(SELECT xmin::text FROM {catalog} WHERE {table} = c.oid ORDER BY 1)")
    });
    match server.is_baton {
        true => format!("md5({oid} || ' ' || baton_revision({oid}))"),
        false => format!(
            "(SELECT md5(concat_ws(' ', c.oid, c.relfilenode, {VERSIONS}, {}))
              FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = {oid})",
            list(parts, ", ")
        ),
    }
}

/// What a table and its columns are called now, and which of those are generated.
pub async fn names_in(server: &mut Connection, table: Oid) -> Result<Vec<[String; 1]>> {
    let sql = format!(
        "SELECT {table}::regclass::text; SELECT concat(attnum, ' ', attname, ' ', attgenerated) FROM pg_attribute
         WHERE attrelid = {table} AND attnum > 0 ORDER BY attnum"
    );
    server.rows(&sql).await
}

pub async fn oid_of(server: &mut Connection, table: &Name) -> Result<Option<String>> {
    let [oid] = server.one(&format!("SELECT to_regclass({})::oid", literal(table))).await?;
    Ok(Some(oid).filter(|it| !it.is_empty()))
}

/// `oid` may be empty.
pub async fn name_of(server: &mut Connection, oid: &str) -> Result<Option<Name>> {
    let sql = format!(
        "SELECT n.nspname, c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = 0{oid}"
    );
    Ok(server.rows(&sql).await?.pop().map(|[schema, name]| Name { schema, name }))
}

/// Those of all tables.
pub async fn versions(server: &mut Connection) -> Result<BTreeMap<Name, String>> {
    let sql = format!(
        "SELECT n.nspname, listed.relname, {} FROM pg_class listed JOIN pg_namespace n ON n.oid = listed.relnamespace
         WHERE listed.relkind IN ('r', 'p') AND {IS_USERS}",
        version(server, "listed.oid")
    );
    let named = |[schema, name, version]: [String; 3]| (Name { schema, name }, version);
    Ok(server.rows(&sql).await?.into_iter().map(named).collect())
}

/// Keeps DDL off the tables for the rest of the transaction, and returns their versions. `before` runs first.
pub async fn lock_for_writing(
    server: &mut Connection,
    before: &str,
    tables: &[&Name],
) -> Result<Vec<String>> {
    let statements = tables.iter().map(|name| {
        let version = version(server, &format!("{}::regclass::oid", literal(name)));
        // Renaming its schema would put another table in its place, and takes no lock on it.
        let schema = match server.is_baton {
            true => String::new(),
            false => format!(
                "SELECT '' FROM pg_namespace WHERE nspname = {} FOR SHARE;",
                literal(&name.schema)
            ),
        };
        format!("{schema} LOCK ONLY {name} IN ROW EXCLUSIVE MODE; SELECT {version}")
    });
    let sql = format!("{before}; {}", list(statements, ";"));
    Ok(server.rows(&sql).await?.into_iter().map(|[it]| it).filter(|it| !it.is_empty()).collect())
}

/// The smallest come first, so that DDL has less time to come between a snapshot and their reading.
pub async fn tables(source: &mut Connection) -> Result<Vec<Listed>> {
    let (is_exact, versions) = match source.is_baton {
        true => ("false", "baton_revision(c.oid)"),
        false => (IS_EXACT, VERSIONS),
    };
    let sql = format!(
        "WITH RECURSIVE naming(oid) AS (
             SELECT oid FROM pg_type WHERE typname ~ '^reg' AND oid < 10000
             UNION SELECT holder FROM naming JOIN (
                 SELECT oid, typelem FROM pg_type UNION ALL SELECT oid, typbasetype FROM pg_type
                 UNION ALL SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE reltype >= 10000
             ) parts (holder, part) ON part = naming.oid)
         SELECT c.oid, n.nspname, c.relname, c.relfilenode, c.relpersistence = 'u' OR c.reltype IN (TABLE naming)
             OR EXISTS (SELECT FROM pg_attribute JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
                 WHERE attrelid = c.oid AND attgenerated = 's' AND NOT ({is_exact})),
             md5(concat_ws(' ', {versions}))
         FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
         WHERE c.relkind = 'r' AND {IS_USERS} ORDER BY c.relpages, c.oid"
    );
    let listed = |[oid, schema, name, file, escapes, definition]: [String; 6]| {
        let (storage, escapes_stream) = (format!("{file} {definition}"), escapes == "t");
        Ok(Listed { oid: parse(&oid)?, name: Name { schema, name }, file, storage, escapes_stream })
    };
    source.rows(&sql).await?.into_iter().map(listed).collect()
}

impl Listed {
    /// Locks it for a transaction at the snapshot that listed it. False if it has since been dropped, renamed or
    /// rewritten, after which it would look empty. To lock all tables from the start would keep DDL waiting for
    /// hours, and the source's clients behind it.
    pub async fn hold(&self, source: &mut Connection) -> Result<bool> {
        let (name, quoted) = (&self.name, literal(&self.name));
        // Baton refuses a snapshot that is older than a rewrite, and keeps a table's OID as its file's number.
        let file = match source.is_baton {
            true => format!(
                "{quoted}::regclass::oid WHERE (SELECT count(*) FROM (SELECT FROM ONLY {name} LIMIT 1) t) >= 0"
            ),
            false => format!("pg_relation_filenode({quoted})"),
        };
        let sql = format!("LOCK ONLY {name} IN ACCESS SHARE MODE; SELECT {file}");
        match source.one(&sql).await {
            Err(failure) if failure.has_code(&["42P01", "3F000", "40001"]) => Ok(false),
            ending => ending.map(|[file]| file == self.file),
        }
    }
}

/// A column's type, its alias, and the schema of its operators. The types have the column's own modifier, unless a
/// domain gives one.
pub async fn base_types(
    server: &mut Connection,
    mut oid: String,
    mut modifier: i32,
) -> Result<(Type, Type, String)> {
    let (own_modifier, mut array_of_domain) = (modifier, None);
    loop {
        let sql = format!(
            "SELECT (SELECT nspname FROM pg_catalog.pg_namespace n WHERE n.oid = typnamespace), typname, typbasetype, typtypmod,
                 (SELECT oid FROM pg_catalog.pg_type e WHERE e.oid = t.typelem AND e.typbasetype <> 0),
                 typtype = 'b' AND typelem = 0
             FROM pg_catalog.pg_type t WHERE oid = {oid}"
        );
        let [schema, name, base, base_modifier, item, is_base] = server.one(&sql).await?;
        if base != "0" {
            (oid, modifier) = (base, parse(&base_modifier)?);
        } else if !item.is_empty() && array_of_domain.is_none() {
            (oid, array_of_domain) = (item, Some(Name { schema, name }));
        } else {
            // Only a superuser's extension can bring a base type.
            let has_own = is_base == "t" && array_of_domain.is_none();
            let operators = if has_own { schema.clone() } else { "pg_catalog".into() };
            let name = if array_of_domain.is_some() { format!("_{name}") } else { name };
            let name = Name { schema, name };
            let alias =
                Type { name: array_of_domain.unwrap_or(name.clone()), modifier: own_modifier };
            return Ok((Type { name, modifier }, alias, operators));
        }
    }
}

impl Shape {
    /// `None` if there is no such table.
    pub async fn read(server: &mut Connection, table: &Name) -> Result<Option<Self>> {
        let Some(oid) = oid_of(server, table).await? else { return Ok(None) };
        Ok(Self::by_oid(server, parse(&oid)?).await?.map(|it| it.1))
    }

    pub async fn by_oid(server: &mut Connection, oid: Oid) -> Result<Option<(Name, Self)>> {
        Ok(Self::of(server, &format!("= {oid}")).await?.pop_first())
    }

    /// Use this for many tables, since a query of Baton's catalogs may take as long for one as for all.
    pub async fn read_all(server: &mut Connection) -> Result<BTreeMap<Name, Self>> {
        Self::of(server, &format!(">= {FIRST_USER_OID}")).await
    }

    /// `chosen` is a condition on their OIDs.
    async fn of(server: &mut Connection, chosen: &str) -> Result<BTreeMap<Name, Self>> {
        let sql = format!(
            "SELECT attrelid, attnum, attname, atttypid, atttypmod, attnotnull, attgenerated, attidentity
             FROM pg_catalog.pg_attribute WHERE attrelid {chosen} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
        );
        let (mut shapes, mut types, mut never_null) =
            (BTreeMap::<_, Self>::new(), BTreeMap::new(), BTreeMap::new());
        for [table, number, name, ty, modifier, not_null, generated, identity] in
            server.rows(&sql).await?
        {
            let declared = (ty, parse(&modifier)?);
            if !types.contains_key(&declared) {
                let found = base_types(server, declared.0.clone(), declared.1).await?;
                types.insert(declared.clone(), found);
            }
            let kind = match (&*generated, &*identity) {
                ("", "a") => Kind::Identity,
                ("", _) => Kind::Plain,
                _ => Kind::Generated,
            };
            let place = parse(&number)?;
            never_null.extend((not_null == "t").then(|| ((table.clone(), number), name.clone())));
            let (ty, alias, operators) = types[&declared].clone();
            let alias = Some(alias).filter(|it| *it != ty);
            shapes.entry(table).or_default().columns.push(Column {
                name,
                number: place,
                ty,
                alias,
                operators,
                kind,
            });
        }
        let sql = format!(
            "SELECT oid, relnatts FROM pg_catalog.pg_class WHERE oid {chosen} AND relkind IN ('r', 'p')"
        );
        for [table, count] in server.rows(&sql).await? {
            shapes.entry(table).or_default().last_number = parse(&count)?;
        }
        let sql = format!(
            "SELECT indrelid, indkey, indnkeyatts, indisvalid AND indimmediate AND indpred IS NULL
             FROM pg_catalog.pg_index WHERE indrelid {chosen} AND indisunique ORDER BY indisprimary DESC, indexrelid"
        );
        for [table, numbers, count, is_whole] in server.rows(&sql).await? {
            let named = |number: &str| never_null.get(&(table.clone(), number.to_owned())).cloned();
            let columns: Option<_> = numbers.split(' ').take(parse(&count)?).map(named).collect();
            shapes.entry(table).or_default().unique.push(columns.filter(|_| is_whole == "t"));
        }
        let sql = format!(
            "SELECT tgrelid, 'trigger', tgname FROM pg_catalog.pg_trigger
             WHERE tgrelid {chosen} AND tgenabled IN ('A', 'R') AND NOT tgisinternal;
             SELECT ev_class, 'rule', rulename FROM pg_catalog.pg_rewrite WHERE ev_class {chosen} AND ev_enabled IN ('A', 'R')"
        );
        for [table, kind, name] in server.rows(&sql).await? {
            let hazard = format!(
                "its {kind} {} would fire on the target too: make it an ordinary one there",
                quote(&name)
            );
            shapes.entry(table).or_default().hazards.push(hazard);
        }
        // A cast can be made at any time, so an enum is trusted only where the owner couldn't write the table.
        let is_forced = "c.relrowsecurity AND c.relforcerowsecurity AND NOT r.rolbypassrls";
        let lacks_usage = "EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            WHERE attrelid = c.oid AND NOT has_schema_privilege(r.oid, t.typnamespace, 'USAGE'))";
        let code = match server.is_baton {
            true => "false, false".into(),
            false => format!(
                "NOT r.rolsuper AND ({MAY_RUN_CODE} OR NOT (({is_forced} OR {lacks_usage}) AND {HAS_PLAIN_TYPES})
                     AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 10000)), {is_forced}"
            ),
        };
        let (uses, mut schemas) = (trust::uses(server, chosen).await?, None);
        let sql = format!(
            "SELECT c.oid, n.nspname, c.relname, c.relkind, r.oid, r.rolname, r.rolsuper, {code}
             FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_roles r ON r.oid = c.relowner
             WHERE c.oid {chosen} AND c.relkind IN ('r', 'p')"
        );
        let mut named = BTreeMap::new();
        for [oid, schema, name, kind, role, owner, is_super, runs_code, is_forced] in
            server.rows(&sql).await?
        {
            let mut shape = shapes.remove(&oid).unwrap_or_default();
            shape.oid = parse(&oid)?;
            let (is_superuser, needs_wrapping) = (is_super == "t", runs_code == "t");
            (shape.is_partitioned, shape.has_lesser_owner) =
                (kind == "p", !is_superuser && !server.is_baton);
            shape.owner = Owner {
                oid: parse(&role)?,
                name: owner,
                is_superuser,
                needs_wrapping,
                trust: None,
            };
            if shape.owner.needs_wrapping && is_forced == "t" {
                shape.hazards.push("its code must run as its owner, whom row security binds on the target: set NO FORCE there meanwhile".into());
            }
            if let Some(uses) = uses.get(&oid) {
                let schemas = match &mut schemas {
                    Some(read) => read,
                    none => none.insert(Schemas::read(server).await?),
                };
                shape.hazards.extend(shape.owner.settle(server, schemas, uses).await?);
            }
            named.insert(Name { schema, name }, shape);
        }
        Ok(named)
    }

    /// Lets those of the table's columns take `text` for which the source has that in place of their type.
    pub fn admit(&mut self, table: &Name, stand_ins: &[(Name, String)]) {
        for column in &mut self.columns {
            if stand_ins.iter().any(|(of, name)| (of, name) == (table, &column.name)) {
                column.alias.get_or_insert(std::mem::replace(&mut column.ty, Type::text()));
            }
        }
    }

    pub fn named(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|it| it.name == name)
    }

    pub fn numbered(&self, number: i16) -> Option<&Column> {
        self.columns.iter().find(|it| it.number == number)
    }

    /// The sets of columns that each name one row.
    pub fn keys(&self) -> impl Iterator<Item = &Vec<String>> {
        self.unique.iter().flatten()
    }
}

/// The tables and columns of a way back's target that were moved into `text`.
pub async fn stand_ins(target: &mut Connection) -> Result<Vec<(Name, String)>> {
    let sql = "SELECT n.nspname, c.relname, a.attname
        FROM baton_follow.stand_ins JOIN pg_catalog.pg_attribute a USING (attrelid, attnum)
        JOIN pg_catalog.pg_class c ON c.oid = attrelid JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace";
    let named = |[schema, name, column]: [String; 3]| (Name { schema, name }, column);
    Ok(target.rows(sql).await?.into_iter().map(named).collect())
}

/// It needs an open transaction.
pub async fn is_empty(server: &mut Connection, table: &Name) -> Result<bool> {
    if server.is_baton {
        return Ok(server.run(&format!("SELECT FROM {table} LIMIT 1")).await? == 0);
    } else if server.one(&format!("SELECT pg_relation_size({})", literal(table))).await? == ["0"] {
        return Ok(true);
    }
    let owner = Shape::read(server, table).await?.unwrap_or_default().owner;
    let query = owner.select(server, table, "true", "true").await?;
    let count = server.run(&format!("{query} LIMIT 1")).await?;
    server.run(UNSELECT).await.map(|_| count == 0)
}

impl Type {
    pub fn text() -> Self {
        Self { name: Name { schema: "pg_catalog".into(), name: "text".into() }, modifier: -1 }
    }

    fn built_in(&self) -> &str {
        if self.name.schema == "pg_catalog" { &self.name.name } else { "" }
    }

    /// Those of a `numeric`.
    fn precision_and_scale(&self) -> (i32, i32) {
        ((self.modifier - 4) >> 16, (self.modifier - 4) & 0xffff)
    }

    /// Whether a column of this type takes every value of the other, and prints it the same. So a column
    /// may be widened on the target first.
    pub fn holds(&self, other: &Self) -> bool {
        let is_unbounded = self.modifier < 0;
        let is_longer = is_unbounded || (0..=self.modifier).contains(&other.modifier);
        match (self.built_in(), other.built_in()) {
            ("text", _) | ("int8", "int4" | "int2") | ("int4", "int2") => true,
            ("numeric", "int8" | "int4" | "int2") | ("varchar", "text") => is_unbounded,
            _ if self.name != other.name => false,
            ("numeric", _) => {
                is_unbounded
                    || is_longer && self.precision_and_scale().1 == other.precision_and_scale().1
            }
            ("varchar" | "varbit" | "time" | "timestamp" | "timestamptz", _) => is_longer,
            _ => self.modifier == other.modifier,
        }
    }

    /// Whether this is `text`, and the other's values may get another text from a cast than they have in the stream.
    pub fn may_misprint(&self, other: &Self) -> bool {
        const ALIKE: [&str; 9] =
            ["text", "varchar", "int2", "int4", "int8", "numeric", "uuid", "json", "jsonb"];
        self.built_in() == "text" && !ALIKE.contains(&other.built_in())
    }

    /// Whether a column of this type takes every value of the other, and only pads it.
    pub fn pads(&self, other: &Self) -> bool {
        let ((digits, scale), (other_digits, other_scale)) =
            (self.precision_and_scale(), other.precision_and_scale());
        let is_longer = self.name == other.name && (0..=self.modifier).contains(&other.modifier);
        match self.built_in() {
            "numeric" => {
                is_longer
                    && (other_scale..=1000).contains(&scale)
                    && digits - scale >= other_digits - other_scale
            }
            "bpchar" => is_longer,
            _ => false,
        }
    }

    /// A cast that pads a value as a column of this type does, if it does.
    pub fn padding(&self) -> String {
        match self.built_in() {
            "numeric" | "bpchar" if self.modifier >= 0 => format!("::pg_catalog.{self}"),
            _ => String::new(),
        }
    }
}

impl Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (element, brackets) = match self.built_in() {
            "" => return self.name.fmt(f),
            name => name.strip_prefix('_').map_or((name, ""), |element| (element, "[]")),
        };
        let modifier = match (element, self.precision_and_scale()) {
            _ if self.modifier < 0 => String::new(),
            ("numeric", (precision, scale)) => format!("({precision}, {scale})"),
            ("varchar" | "bpchar", _) => format!("({})", self.modifier - 4),
            _ => format!("({})", self.modifier & 0xffff),
        };
        write!(f, "{element}{modifier}{brackets}")
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn built_in(name: &str, modifier: i32) -> Type {
        Type { name: Name { schema: "pg_catalog".into(), name: name.into() }, modifier }
    }

    #[test]
    fn a_type_holds_only_what_it_would_not_round_or_pad() {
        let numeric =
            |precision: i32, scale: i32| built_in("numeric", (precision << 16 | scale) + 4);
        let plain = |name| built_in(name, -1);
        for (wide, narrow) in [
            (plain("int8"), plain("int4")),
            (plain("numeric"), numeric(9, 2)),
            (numeric(12, 2), numeric(9, 2)),
            (built_in("varchar", 24), built_in("varchar", 14)),
            (plain("timestamp"), built_in("timestamp", 3)),
            (plain("text"), plain("macaddr")),
        ] {
            assert!(wide.holds(&narrow) && wide.holds(&wide), "{wide}");
            assert!(!narrow.holds(&wide), "{narrow}");
        }
        for (one, other) in [
            (numeric(12, 4), numeric(9, 2)),
            (built_in("bpchar", 9), built_in("bpchar", 7)),
            (plain("timestamptz"), plain("timestamp")),
            (plain("float8"), plain("float4")),
            (plain("jsonb"), plain("json")),
        ] {
            assert!(!one.holds(&other) && !other.holds(&one), "{one} and {other}");
        }
        assert!(
            numeric(14, 4).pads(&numeric(12, 2))
                && built_in("bpchar", 9).pads(&built_in("bpchar", 7))
        );
        for narrow in [numeric(13, 4), numeric(14, 1), plain("int4")] {
            assert!(!narrow.pads(&numeric(12, 2)), "{narrow}");
        }
        assert!(!numeric(14, 4).pads(&plain("numeric")) && !plain("float8").pads(&plain("float4")));
    }
}
