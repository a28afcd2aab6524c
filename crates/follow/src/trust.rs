//! Whether a lesser role has a say in the code of a superuser's table.
//!
//! The catalogs record which routines and types a table uses, but not what a routine's text names. So each word of
//! such a text counts as a name. A schema is *open* if a lesser role may put objects there, and so take any name
//! that is sought in it. Code that nobody else has a say in runs with no open schema on its path.

use std::collections::{BTreeMap, BTreeSet};

use crate::Result;
use crate::catalog::FIRST_USER_OID;
use crate::client::Connection;
use crate::rights::NOBODY;
use crate::sql::{list, literal, quote};

/// With one of these, a text may use names that it doesn't spell.
const DYNAMIC: [&str; 8] = [
    "execute",
    "search_path",
    "schema",
    "query_to_xml",
    "query_to_xmlschema",
    "query_to_xml_and_xmlschema",
    "ts_stat",
    "ts_rewrite",
];

/// The roles that have a say, each with a clause that tells how.
pub type Suspects = BTreeMap<String, String>;

/// What a table's code is known to use.
#[derive(Default)]
pub struct Uses {
    /// Of superusers' routines.
    pub routines: BTreeSet<String>,
    pub suspects: Suspects,
}

/// The schemas of a database.
pub struct Schemas {
    /// Each with the roles for which it is open.
    all: BTreeMap<String, BTreeSet<String>>,
    /// The roles that may make more of them.
    makers: BTreeSet<String>,
    /// The database's own.
    path: Vec<String>,
    pub fingerprint: String,
}

/// An expression for the role's name, which is null for a superuser.
fn lesser(role: &str) -> String {
    format!(
        "CASE WHEN {role} = 0 THEN '{NOBODY}' ELSE (SELECT rolname::text FROM pg_roles WHERE NOT rolsuper AND oid = CASE
             WHEN {role} = 'pg_database_owner'::regrole::oid THEN (SELECT datdba FROM pg_database WHERE datname = current_database())
             ELSE {role} END) END"
    )
}

/// It differs once a schema may have been opened, or a routine changed or given away.
pub async fn fingerprint(server: &mut Connection) -> Result<String> {
    let sql = format!(
        "SELECT md5(concat(ARRAY(SELECT concat_ws(' ', nspname, nspowner, nspacl) FROM pg_namespace WHERE nspname !~ '^pg_t' ORDER BY 1),
             ARRAY(SELECT concat_ws(' ', oid, proowner, proconfig, md5(prosrc)) FROM pg_proc WHERE oid >= {FIRST_USER_OID}
                 AND pronamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_t') ORDER BY 1),
             ARRAY(SELECT oid FROM pg_roles WHERE rolsuper ORDER BY 1), datdba, datacl))
         FROM pg_database WHERE datname = current_database()"
    );
    server.one(&sql).await.map(|[it]| it)
}

/// In lower case, and from within literals too.
fn words(text: &str) -> BTreeSet<String> {
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_' || !it.is_ascii();
    let quoted = text.split('"').filter(|it| it.len() < 64);
    text.split(|it| !is_in_word(it)).chain(quoted).map(str::to_ascii_lowercase).collect()
}

/// An array of them, and the same for the column.
fn matching(column: &str, words: &BTreeSet<String>) -> String {
    format!(
        "lower({column}::text COLLATE \"C\") = ANY (ARRAY[{}]::text[])",
        list(words.iter().map(literal), ", ")
    )
}

/// By the OIDs of the chosen tables that are superusers'. Baton has no casts that an enum's owner could add.
pub async fn uses(server: &mut Connection, chosen: &str) -> Result<BTreeMap<String, Uses>> {
    let class = "'pg_class'::regclass::oid";
    let sql = format!(
        "WITH RECURSIVE edges (class, object, next_class, next) AS MATERIALIZED (
             SELECT classid, objid, refclassid, refobjid FROM pg_depend
             WHERE objid >= {FIRST_USER_OID} AND refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass, 'pg_operator'::regclass)
             UNION ALL SELECT refclassid, refobjid, classid, objid FROM pg_depend WHERE objid >= {FIRST_USER_OID} AND deptype IN ('a', 'i')
                 AND classid IN ({class}, 'pg_constraint'::regclass, 'pg_attrdef'::regclass, 'pg_statistic_ext'::regclass)),
         used (root, class, object) AS (
             SELECT c.oid, {class}, c.oid FROM pg_class c JOIN pg_roles r ON r.oid = c.relowner
             WHERE c.oid {chosen} AND c.relkind IN ('r', 'p') AND r.rolsuper
             UNION SELECT root, next_class, next FROM used JOIN edges USING (class, object))
         SELECT root, p.oid, coalesce('function ' || p.proname, 'type ' || t.typname), {} FROM used
         LEFT JOIN pg_proc p ON class = 'pg_proc'::regclass AND p.oid = object
         LEFT JOIN pg_type t ON class = 'pg_type'::regclass AND t.oid = object AND {}
         WHERE coalesce(p.oid, t.oid) >= {FIRST_USER_OID} ORDER BY p.oid NULLS FIRST",
        lesser("coalesce(p.proowner, t.typowner)"),
        counted_types(server)
    );
    let mut all = BTreeMap::<_, Uses>::new();
    for [table, routine, name, owner] in server.rows(&sql).await? {
        all.entry(table).or_default().add(routine, &name, owner);
    }
    Ok(all)
}

fn counted_types(server: &Connection) -> &'static str {
    if server.is_baton { "t.typtype = 'd'" } else { "true" }
}

impl Uses {
    fn add(&mut self, routine: String, name: &str, lesser_owner: String) {
        if !lesser_owner.is_empty() {
            self.suspects.insert(lesser_owner, format!("owns the {name}"));
        } else if !routine.is_empty() {
            self.routines.insert(routine);
        }
    }

    /// Adds the routines and types that a definition may name, which has yet to be made.
    pub async fn add_named(&mut self, server: &mut Connection, definition: &str) -> Result<()> {
        let (words, counts) = (words(definition), counted_types(server));
        let sql = format!(
            "SELECT oid, 'function ' || proname, {} FROM pg_proc WHERE oid >= {FIRST_USER_OID} AND {};
             SELECT NULL, 'type ' || typname, {} FROM pg_type t WHERE oid >= {FIRST_USER_OID} AND {counts} AND {}
                 AND typrelid NOT IN (SELECT oid FROM pg_class WHERE relkind <> 'c')",
            lesser("proowner"),
            matching("proname", &words),
            lesser("typowner"),
            matching("typname", &words)
        );
        server
            .rows(&sql)
            .await?
            .into_iter()
            .for_each(|[oid, name, owner]| self.add(oid, &name, owner));
        Ok(())
    }
}

impl Schemas {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let fingerprint = fingerprint(server).await?;
        let (owner, grantee) = (lesser("nspowner"), lesser("grantee"));
        let sql = format!(
            "SELECT nspname, {owner} FROM pg_namespace;
             SELECT nspname, {grantee} FROM pg_namespace, aclexplode(nspacl) WHERE privilege_type = 'CREATE';
             SELECT nspname, {} FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace WHERE o.oid >= {FIRST_USER_OID};
             SELECT '', {} FROM pg_database WHERE datname = current_database();
             SELECT '', {grantee} FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND privilege_type = 'CREATE'",
            lesser("oprowner"),
            lesser("datdba")
        );
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for [schema, role] in server.rows(&sql).await? {
            all.entry(schema).or_default().extend(Some(role).filter(|it| !it.is_empty()));
        }
        let sql = "SET LOCAL search_path TO DEFAULT; SELECT pg_catalog.unnest(pg_catalog.current_schemas(false));
            SET LOCAL search_path = pg_catalog, pg_temp";
        let (makers, path) =
            (all.remove("").unwrap_or_default(), server.rows::<1>(sql).await?.concat());
        Ok(Self { all, makers, path, fingerprint })
    }

    /// The database's path without its open schemas, as `SET` takes it.
    pub fn closed_path(&self) -> String {
        let is_closed = |it: &&String| {
            !it.starts_with("pg_temp") && self.all.get(*it).is_some_and(BTreeSet::is_empty)
        };
        list(self.path.iter().filter(is_closed).map(|it| quote(it)).chain(["pg_temp".into()]), ", ")
    }

    fn suspect_in(&self, schema: &str, suspects: &mut Suspects) {
        for role in self.all.get(schema).unwrap_or(&self.makers) {
            suspects
                .entry(role.clone())
                .or_insert(format!("may create objects in the schema {schema}"));
        }
    }

    /// Follows the texts of the routines, and of all that those may name.
    pub async fn suspects(&self, server: &mut Connection, uses: &Uses) -> Result<Suspects> {
        let mut suspects = uses.suspects.clone();
        let text = "concat_ws(' ', prosrc, pg_get_function_sqlbody(p.oid), pg_get_function_arguments(p.oid), pg_get_function_result(p.oid))";
        let routines = format!(
            "SELECT nspname, 'function ' || proname, {}, {text}, (SELECT substring(s FROM 13) FROM unnest(proconfig) s WHERE s ~* '^search_path=')
             FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid >= {FIRST_USER_OID} AND prokind IN ('f', 'p')",
            lesser("proowner")
        );
        let (mut known, mut visible) =
            (BTreeSet::new(), BTreeSet::from_iter(self.path.iter().cloned()));
        let mut sql =
            format!("{routines} AND p.oid = ANY ('{{{}}}'::oid[])", list(&uses.routines, ","));
        let mut is_recorded = true;
        loop {
            let size = (known.len(), visible.len());
            for [schema, name, owner, text, path] in server.rows(&sql).await? {
                if !is_recorded && !visible.contains(&schema) {
                    continue;
                } else if !owner.is_empty() {
                    suspects.insert(owner, format!("owns the {name}"));
                    continue;
                } else if !is_recorded {
                    self.suspect_in(&schema, &mut suspects);
                }
                let words = words(&text);
                let is_dynamic = DYNAMIC.iter().any(|it| words.contains(*it));
                let named = self
                    .all
                    .keys()
                    .filter(|it| is_dynamic || words.contains(&it.to_ascii_lowercase()));
                let own_path = path
                    .split(',')
                    .map(|it| it.trim().trim_matches('"'))
                    .filter(|it| !["", "pg_temp"].contains(it));
                for schema in named
                    .map(String::as_str)
                    .chain(own_path)
                    .chain(is_dynamic.then_some("that it makes"))
                {
                    self.suspect_in(schema, &mut suspects);
                    visible.insert(schema.into());
                }
                known.extend(words);
            }
            if size == (known.len(), visible.len()) {
                return Ok(suspects);
            }
            is_recorded = false;
            sql = format!(
                "{routines} AND {};
                 SELECT nspname, 'relation ' || relname, {}, concat_ws(' ', CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) END,
                     (SELECT string_agg(format_type(atttypid, NULL), ' ') FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= {FIRST_USER_OID}),
                     (SELECT string_agg(concat(pg_get_expr(indexprs, c.oid), ' ', pg_get_expr(indpred, c.oid)), ' ') FROM pg_index WHERE indrelid = c.oid)), ''
                 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= {FIRST_USER_OID} AND relkind NOT IN ('i', 'I') AND {};
                 SELECT nspname, 'type ' || typname, {}, concat_ws(' ', format_type(nullif(typbasetype, 0), NULL),
                     (SELECT string_agg(pg_get_expr(conbin, 0), ' ') FROM pg_constraint WHERE contypid = t.oid)), ''
                 FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid >= {FIRST_USER_OID} AND typrelid = 0 AND {}",
                matching("proname", &known),
                lesser("relowner"),
                matching("relname", &known),
                lesser("typowner"),
                matching("typname", &known)
            );
        }
    }
}
