//! Finds how two schemas differ, since the stream says nothing of DDL.
//!
//! An outline has a line for each object, and the order of each relation's columns and each enum's labels.
//! For the objects that both sides have, it also has [expressions](super::expressions), [privileges](super::privileges)
//! and [when triggers fire](super::firing).

use std::collections::{BTreeMap, BTreeSet};

use super::expressions::Expressions;
use super::firing::Firings;
use super::privileges::Privileges;
use crate::Result;
use crate::catalog::{self, Listed};
use crate::client::Connection;
use crate::sql::{BRIEFLY, IS_USERS, list, literal};

#[derive(PartialEq, Eq)]
pub struct Outline {
    lines: BTreeSet<String>,
    members: BTreeMap<String, Vec<String>>,
    expressions: Expressions,
    privileges: Privileges,
    firings: Firings,
}

/// The names of the columns of `relation` that have these numbers.
fn columns(relation: &str, numbers: &str) -> String {
    format!(
        "' (' || coalesce((SELECT string_agg(coalesce(a.attname::text, 'an expression'), ', ' ORDER BY place)
             FROM unnest({numbers}) WITH ORDINALITY u (number, place)
             LEFT JOIN pg_attribute a ON a.attrelid = {relation} AND a.attnum = number), '') || ')'"
    )
}

/// The words, if the condition holds.
fn flag(condition: &str, words: &str) -> String {
    format!("CASE WHEN {condition} THEN ' {words}' ELSE '' END")
}

/// A catalog's rows `o` with their schemas `n`, but for the parts of extensions.
fn in_schema(catalog: &str, schema: &str) -> String {
    format!(
        "{catalog} o JOIN pg_namespace n ON n.oid = o.{schema} WHERE NOT EXISTS (SELECT FROM pg_depend d
             WHERE d.classid = '{catalog}'::regclass AND d.objid = o.oid AND d.deptype = 'e')"
    )
}

impl Outline {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
        let relation = "n.nspname || '.' || c.relname";
        let types = "pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace";
        let kind = "CASE c.relkind WHEN 'r' THEN 'table' WHEN 'p' THEN 'partitioned table' WHEN 'v' THEN 'view'
            WHEN 'c' THEN 'type' ELSE 'relation' END";
        let type_name = "n.nspname || '.' || t.typname";
        let has_columns =
            "c.relkind IN ('r', 'p', 'v', 'c') AND a.attnum > 0 AND NOT a.attisdropped";
        let has_option = |name| {
            let is_on = format!("array_to_string(c.reloptions, ' ') ~* '{name}=(t|on|y|1)'");
            flag(&is_on, &format!("with {name}"))
        };
        let line = |parts: &[&str], from: String| format!("{} FROM {from}", parts.join(" || "));
        let queries = [
            line(
                &[
                    &format!("{kind} || ' ' || {relation}"),
                    "CASE c.relkind WHEN 'p' THEN ' by ' || pg_get_partkeydef(c.oid) ELSE '' END",
                    &flag("c.relrowsecurity", "with row security"),
                    &flag("c.relforcerowsecurity", "forced on its owner"),
                    &has_option("security_invoker"),
                    &has_option("security_barrier"),
                ],
                format!("{relations} WHERE c.relkind NOT IN ('i', 'I', 'S')"),
            ),
            line(
                &[
                    &format!("'sequence ' || {relation} || ' as ' || format_type(s.seqtypid, NULL)"),
                    "format(' from %s by %s, between %s and %s', s.seqstart, s.seqincrement, s.seqmin, s.seqmax)",
                    &flag("s.seqcycle", "in a cycle"),
                ],
                format!("{relations} JOIN pg_sequence s ON s.seqrelid = c.oid WHERE true"),
            ),
            line(
                &[
                    &format!("CASE WHEN i.indisunique THEN 'unique ' ELSE '' END || 'index ' || {relation}"),
                    "' on ' || i.indrelid::regclass::text",
                    &columns("i.indrelid", "(string_to_array(i.indkey::text, ' ')::int2[])[1:i.indnkeyatts]"),
                    &flag("i.indisprimary", "as its primary key"),
                    &flag("i.indnullsnotdistinct", "with nulls not distinct"),
                    &flag("NOT i.indimmediate", "deferrable"),
                    &flag("i.indpred IS NOT NULL", "with a condition"),
                ],
                format!("{relations} JOIN pg_index i ON i.indexrelid = c.oid WHERE i.indisvalid AND NOT c.relispartition"),
            ),
            line(
                &[
                    &format!("'partition ' || {relation} || ' of ' || i.inhparent::regclass::text"),
                    "coalesce(' ' || pg_get_expr(c.relpartbound, c.oid), '')",
                ],
                format!("{relations} JOIN pg_inherits i ON i.inhrelid = c.oid WHERE c.relkind IN ('r', 'p')"),
            ),
            line(
                &[
                    &format!("'column ' || {relation} || '.' || a.attname || ' ' || format_type(a.atttypid, a.atttypmod)"),
                    &flag("a.attnotnull", "not null"),
                    "CASE WHEN a.attgenerated <> '' THEN ' generated' WHEN c.relispartition THEN ''
                         WHEN a.attidentity = 'a' THEN ' identity always' WHEN a.attidentity <> '' THEN ' identity'
                         WHEN pg_get_expr(d.adbin, d.adrelid) !~* '^NULL(::[^()]*)?$' THEN ' with a default' ELSE '' END",
                ],
                format!(
                    "{relations} JOIN pg_attribute a ON a.attrelid = c.oid
                     LEFT JOIN pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum WHERE {has_columns}"
                ),
            ),
            line(
                &[
                    &format!("'constraint ' || k.conname || ' on ' || {relation}"),
                    "CASE k.contype WHEN 'f' THEN ' ' || pg_get_constraintdef(k.oid) WHEN 'x' THEN ' exclusion' ELSE '' END",
                    &flag("k.contype = 'c' AND NOT k.convalidated", "not valid"),
                ],
                format!("{relations} JOIN pg_constraint k ON k.conrelid = c.oid WHERE k.contype IN ('c', 'f', 'x') AND k.conparentid = 0"),
            ),
            line(
                &[
                    &format!("'trigger ' || g.tgname || ' on ' || {relation} || ' of kind ' || g.tgtype"),
                    &columns("c.oid", "string_to_array(g.tgattr::text, ' ')::int2[]"),
                    "' that calls ' || g.tgfoid::regprocedure::text || ' ' || encode(g.tgargs, 'escape')",
                    &flag("g.tgqual IS NOT NULL", "with a condition"),
                    &flag("g.tgdeferrable", "deferrable"),
                    &flag("g.tginitdeferred", "deferred"),
                    &flag("g.tgenabled = 'D'", "disabled"),
                ],
                format!("{relations} JOIN pg_trigger g ON g.tgrelid = c.oid WHERE NOT g.tgisinternal AND g.tgparentid = 0"),
            ),
            line(
                &[
                    &format!("'policy ' || p.polname || ' on ' || {relation} || ' for ' || p.polcmd::text"),
                    &flag("NOT p.polpermissive", "restrictive"),
                ],
                format!("{relations} JOIN pg_policy p ON p.polrelid = c.oid WHERE true"),
            ),
            line(
                &[
                    &format!("'domain ' || {type_name} || ' over ' || format_type(t.typbasetype, t.typtypmod)"),
                    &flag("t.typnotnull", "not null"),
                    &flag("t.typdefaultbin IS NOT NULL", "with a default"),
                ],
                format!("{types} WHERE t.typtype = 'd'"),
            ),
            line(
                &[&format!("'constraint ' || k.conname || ' on ' || {type_name}"), &flag("NOT k.convalidated", "not valid")],
                format!("{types} JOIN pg_constraint k ON k.contypid = t.oid WHERE k.contype = 'c'"),
            ),
            line(
                &[&format!("'label ' || e.enumlabel || ' of ' || {type_name}")],
                format!("{types} JOIN pg_enum e ON e.enumtypid = t.oid WHERE true"),
            ),
            line(
                &[
                    "'routine ' || p.oid::regprocedure::text || ' with the body ' || left(md5(p.prosrc), 8)",
                    "coalesce(' that names ' || nullif(array_to_string(p.proargnames, ', '), ''), '')",
                    "coalesce(' that returns ' || pg_get_function_result(p.oid), '')",
                    &flag("p.provolatile = 'i'", "immutable"),
                    &flag("p.provolatile = 's'", "stable"),
                    &flag("p.proisstrict", "strict"),
                    &flag("p.prosecdef", "as its owner"),
                    &flag("p.proconfig IS NOT NULL", "with settings"),
                ],
                "pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace JOIN pg_language l ON l.oid = p.prolang
                 WHERE l.lanname NOT IN ('c', 'internal')".into(),
            ),
            line(
                &[&format!("'rule ' || r.rulename || ' on ' || {relation}")],
                format!("{relations} JOIN pg_rewrite r ON r.ev_class = c.oid WHERE r.rulename <> '_RETURN'"),
            ),
            line(
                &[
                    "'event trigger ' || e.evtname || ' on ' || e.evtevent || ' that calls ' || p.oid::regprocedure::text",
                    "coalesce(' for ' || upper(array_to_string(e.evttags, ', ')), '')",
                ],
                "pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid JOIN pg_namespace n ON n.oid = p.pronamespace WHERE true".into(),
            ),
            line(
                &[&format!("'check option ' || lower(substring(o FROM 14)) || ' on ' || {relation}")],
                format!("{relations}, unnest(c.reloptions) o WHERE o ~ '^check_option='"),
            ),
            line(&["'extension ' || o.extname"], in_schema("pg_extension", "extnamespace")),
            line(&["'aggregate ' || o.oid::regprocedure::text"], in_schema("pg_proc", "pronamespace") + " AND o.prokind = 'a'"),
            line(&["'operator ' || n.nspname || '.' || o.oprname"], in_schema("pg_operator", "oprnamespace")),
            line(&["'range type ' || o.oid::regtype::text"], in_schema("pg_type", "typnamespace") + " AND o.typtype = 'r'"),
        ];
        let sql = list(queries.iter().map(|query| format!("SELECT {query} AND {IS_USERS}")), ";");
        let lines = server
            .rows(&format!("{BRIEFLY}; {sql}"))
            .await?
            .into_iter()
            .map(|[line]| line)
            .collect();
        let sql = format!(
            "SELECT 'columns of ' || {relation}, a.attname FROM {relations} JOIN pg_attribute a ON a.attrelid = c.oid
             WHERE {has_columns} AND NOT c.relispartition AND {IS_USERS} ORDER BY a.attnum;
             SELECT 'labels of ' || {type_name}, e.enumlabel FROM {types} JOIN pg_enum e ON e.enumtypid = t.oid
             WHERE {IS_USERS} ORDER BY e.enumsortorder"
        );
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for [whole, member] in server.rows(&sql).await? {
            members.entry(whole).or_default().push(member);
        }
        let (privileges, firings) = (Privileges::read(server).await?, Firings::read(server).await?);
        Ok(Self {
            lines,
            members,
            privileges,
            firings,
            expressions: Expressions::read(server).await?,
        })
    }

    /// This is the source's. The target may have plain indexes of its own. It returns the differences that are
    /// `accepted`, or follow from those, and then the others.
    pub async fn differences(
        &self,
        target: &Self,
        sessions: [&mut Connection; 2],
        accepted: &BTreeSet<String>,
    ) -> Result<(Vec<String>, Vec<String>)> {
        let missing =
            self.lines.difference(&target.lines).map(|line| format!("only the source has {line}"));
        let extra = target.lines.difference(&self.lines).filter(|line| !line.starts_with("index "));
        let mut found =
            Vec::from_iter(missing.chain(extra.map(|line| format!("only the target has {line}"))));
        for (whole, members) in &self.members {
            let theirs = target.members.get(whole).into_iter().flatten();
            let places = BTreeMap::from_iter(theirs.zip(0..));
            let shared = Vec::from_iter(members.iter().filter(|it| places.contains_key(it)));
            for pair in shared.windows(2).filter(|pair| places[pair[0]] > places[pair[1]]) {
                found.push(format!(
                    "only the source has {} before {} in the {whole}",
                    pair[0], pair[1]
                ));
            }
        }
        found.extend(self.firings.differences(&target.firings));
        found.extend(self.privileges.differences(&target.privileges));
        let (mut old, mut new): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|it| accepted.contains(it));
        let (postgres, types) =
            (sessions.into_iter().rfind(|it| !it.is_baton), retypings(accepted));
        for difference in self.expressions.differences(&target.expressions, postgres).await? {
            let sentence = difference.to_string();
            let is_old = accepted.contains(&sentence) || difference.follows_from(&types);
            if is_old { &mut old } else { &mut new }.push(sentence);
        }
        Ok((old, new))
    }

    /// Those that the move started with, and the others.
    pub async fn sorted_differences(
        &self,
        source: &mut Connection,
        target: &mut Connection,
    ) -> Result<(Vec<String>, Vec<String>)> {
        let accepted = BTreeSet::from_iter(
            target.rows::<1>("SELECT difference FROM baton_follow.accepted").await?.concat(),
        );
        let theirs = Self::read(target).await?;
        let (old, mut new) = self.differences(&theirs, [source, target], &accepted).await?;
        let large_objects =
            "SELECT 'only the source has large objects' FROM pg_largeobject_metadata LIMIT 1";
        new.extend(source.rows::<1>(large_objects).await?.concat());
        Ok((old, new))
    }
}

/// The source's type and the target's, for each column that the differences give two.
fn retypings(differences: &BTreeSet<String>) -> Vec<[&str; 2]> {
    let [ours, theirs] = ["source", "target"].map(|side| {
        let start = format!("only the {side} has column ");
        let lines = differences.iter().filter_map(|it| it.strip_prefix(&start)?.split_once(' '));
        BTreeMap::from_iter(lines.map(|(column, rest)| {
            let flags = [" not null", " generated", " identity", " with a default"];
            (
                column,
                &rest[..flags.iter().filter_map(|it| rest.find(it)).min().unwrap_or(rest.len())],
            )
        }))
    });
    ours.iter().filter_map(|(column, ty)| Some([*ty, *theirs.get(column)?])).collect()
}

/// Those that the move did not start with.
pub async fn new_differences(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<String>> {
    Ok(Outline::read(source).await?.sorted_differences(source, target).await?.1)
}

/// The source's tables that DDL on either side may have changed rows of, since they were copied or last found equal.
pub async fn altered_tables(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<Listed>> {
    let known =
        target.rows("SELECT source_oid, storage, target_version FROM baton_follow.tables").await?;
    let (known, mut tables) = (BTreeSet::from_iter(known), catalog::tables(source).await?);
    let versions = catalog::versions(target).await?;
    let is_known = |it: &Listed, version: &String| {
        known.contains(&[it.oid.to_string(), it.storage.clone(), version.clone()])
    };
    tables.retain(|it| !versions.get(&it.name).is_some_and(|version| is_known(it, version)));
    Ok(tables)
}

/// Records that the target's tables are as the follower has left them.
pub async fn record_target_versions(target: &mut Connection) -> Result<()> {
    let rows = catalog::versions(target).await?.into_iter().map(|(table, version)| {
        format!("({})", list([table.schema, table.name, version].map(literal), ", "))
    });
    for rows in Vec::from_iter(rows).chunks(1000) {
        let sql = format!(
            "UPDATE baton_follow.tables SET target_version = version FROM (VALUES {}) v (schema, name, version)
             WHERE schema_name = schema AND table_name = name",
            list(rows, ", ")
        );
        target.run(&sql).await?;
    }
    Ok(())
}
