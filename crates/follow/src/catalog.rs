//! What a database says of its tables.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use baton_pgoutput::Oid;

use crate::Result;
use crate::client::Connection;
use crate::sql::{IS_USERS, Name, literal, parse};

const FIRST_USER_OID: Oid = 16_384;

/// A table of the source's that holds rows itself.
#[derive(Clone, Debug)]
pub struct Listed {
    pub oid: Oid,
    pub name: Name,
    /// It differs once the table has been rewritten, which moves its rows.
    pub file: String,
    /// It differs after any DDL that could have changed its rows, or their table's name, without a word in the stream.
    pub storage: String,
    /// The stream may not give the target its rows: it is unlogged, or the target may compute a column otherwise.
    pub escapes_stream: bool,
}

/// A domain counts as its base type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Type {
    pub name: Name,
    pub modifier: i32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    pub ty: Type,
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
    pub columns: Vec<Column>,
    /// The columns of each unique index. It is `None` if some rows escape the index, or it has expressions.
    /// The primary key comes first.
    pub unique: Vec<Option<Vec<String>>>,
    /// The triggers that fire in a replica's session.
    pub triggers: Vec<String>,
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

/// The versions of the labels of each enum that the table `c` holds, at any depth.
const LABELS: &str = "WITH RECURSIVE held(oid) AS (
        SELECT c.reltype UNION SELECT part FROM held JOIN pg_type t USING (oid), LATERAL (
            VALUES (t.typelem), (t.typbasetype) UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid
        ) parts(part) WHERE part >= 10000)
    SELECT string_agg(e.xmin::text, ' ' ORDER BY e.oid) FROM held JOIN pg_enum e ON e.enumtypid = held.oid";

/// Baton's catalogs have no versions. A table with a column of a user's type counts as holding every enum.
const VERSIONS_IN_BATON: &str = "baton_revision(c.oid), n.nspname, c.relname, string_agg(a.attname, ' ' ORDER BY a.attnum),
    CASE WHEN max(a.atttypid) >= 10000 THEN (SELECT string_agg(enumlabel, ' ' ORDER BY enumtypid, enumsortorder) FROM pg_enum) END";

/// The smallest come first, so that DDL has less time to come between a snapshot and their reading.
pub async fn tables(source: &mut Connection) -> Result<Vec<Listed>> {
    let (is_exact, versions) = match source.is_baton {
        true => ("false", VERSIONS_IN_BATON.to_owned()),
        false => (
            IS_EXACT,
            format!("n.xmin, c.xmin, string_agg(a.xmin::text, ' ' ORDER BY a.attnum), ({LABELS})"),
        ),
    };
    let sql = format!(
        "SELECT c.oid, n.nspname, c.relname, c.relfilenode, c.relpersistence = 'u'
             OR EXISTS (SELECT FROM pg_attribute JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
                 WHERE attrelid = c.oid AND attgenerated = 's' AND NOT ({is_exact})), (
             SELECT md5(concat_ws(' ', {versions}))
             FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0)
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

async fn base_type(server: &mut Connection, mut oid: String) -> Result<Name> {
    loop {
        let sql = format!(
            "SELECT (SELECT nspname FROM pg_catalog.pg_namespace n WHERE n.oid = typnamespace), typname, typbasetype
             FROM pg_catalog.pg_type WHERE oid = {oid}"
        );
        match server.one(&sql).await? {
            [schema, name, base] if base == "0" => return Ok(Name { schema, name }),
            [.., base] => oid = base,
        }
    }
}

impl Shape {
    /// `None` if there is no such table.
    pub async fn read(server: &mut Connection, table: &Name) -> Result<Option<Self>> {
        let sql = format!("SELECT coalesce(pg_catalog.to_regclass({})::oid, 0)", literal(table));
        let [oid] = server.one(&sql).await?;
        Ok(Self::of(server, &format!("= {oid}")).await?.remove(table))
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
            if !types.contains_key(&ty) {
                types.insert(ty.clone(), base_type(server, ty.clone()).await?);
            }
            let kind = match (&*generated, &*identity) {
                ("", "a") => Kind::Identity,
                ("", _) => Kind::Plain,
                _ => Kind::Generated,
            };
            never_null.extend((not_null == "t").then(|| ((table.clone(), number), name.clone())));
            let ty = Type { name: types[&ty].clone(), modifier: parse(&modifier)? };
            shapes.entry(table).or_default().columns.push(Column { name, ty, kind });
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
            "SELECT tgrelid, tgname FROM pg_catalog.pg_trigger
             WHERE tgrelid {chosen} AND tgenabled IN ('A', 'R') AND NOT tgisinternal"
        );
        for [table, name] in server.rows(&sql).await? {
            shapes.entry(table).or_default().triggers.push(name);
        }
        let sql = format!(
            "SELECT oid, (SELECT nspname FROM pg_catalog.pg_namespace n WHERE n.oid = relnamespace), relname
             FROM pg_catalog.pg_class WHERE oid {chosen} AND relkind IN ('r', 'p')"
        );
        let named = |[oid, schema, name]: [String; 3]| {
            (Name { schema, name }, shapes.remove(&oid).unwrap_or_default())
        };
        Ok(server.rows(&sql).await?.into_iter().map(named).collect())
    }

    /// The sets of columns that each name one row.
    pub fn keys(&self) -> impl Iterator<Item = &Vec<String>> {
        self.unique.iter().flatten()
    }
}

pub async fn is_empty(server: &mut Connection, table: &Name) -> Result<bool> {
    Ok(server.run(&format!("SELECT FROM {table} LIMIT 1")).await? == 0)
}

impl Type {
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
    }
}
