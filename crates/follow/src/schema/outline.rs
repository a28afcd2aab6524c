//! Finds how two schemas differ, since the stream says nothing of DDL.
//!
//! An outline has a line for each object. Expressions are left out, since the two sides print them differently.

use std::collections::BTreeSet;

use crate::Result;
use crate::catalog::{self, Listed};
use crate::client::Connection;
use crate::sql::{IS_USERS, list};

pub struct Outline(BTreeSet<String>);

impl Outline {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
        let relation = "n.nspname || '.' || c.relname";
        let types = "pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace";
        let kind = "CASE c.relkind WHEN 'r' THEN 'table' WHEN 'p' THEN 'partitioned table' WHEN 'v' THEN 'view'
            WHEN 'S' THEN 'sequence' WHEN 'c' THEN 'type' ELSE 'relation' END";
        let queries = [
            format!(
                "{kind} || ' ' || {relation} || CASE WHEN c.relrowsecurity THEN ' with row security' ELSE '' END
                     || CASE WHEN c.relforcerowsecurity THEN ' forced on its owner' ELSE '' END
                 FROM {relations} WHERE c.relkind NOT IN ('i', 'I')"
            ),
            format!(
                "CASE WHEN i.indisunique THEN 'unique ' ELSE '' END || 'index ' || {relation}
                 FROM {relations} JOIN pg_index i ON i.indexrelid = c.oid WHERE i.indisvalid AND NOT c.relispartition"
            ),
            format!(
                "'partition ' || {relation} || ' of ' || i.inhparent::regclass::text
                 FROM {relations} JOIN pg_inherits i ON i.inhrelid = c.oid WHERE c.relkind IN ('r', 'p')"
            ),
            format!(
                "'column ' || {relation} || '.' || a.attname || ' ' || format_type(a.atttypid, a.atttypmod)
                     || CASE WHEN a.attnotnull THEN ' not null' ELSE '' END
                     || CASE WHEN a.attgenerated <> '' THEN ' generated' WHEN c.relispartition THEN ''
                         WHEN a.attidentity <> '' THEN ' identity' WHEN a.atthasdef THEN ' with a default' ELSE '' END
                 FROM {relations} JOIN pg_attribute a ON a.attrelid = c.oid
                 WHERE c.relkind IN ('r', 'p', 'v', 'c') AND a.attnum > 0 AND NOT a.attisdropped"
            ),
            format!(
                "'constraint ' || k.conname || ' on ' || {relation} FROM {relations} JOIN pg_constraint k ON k.conrelid = c.oid
                 WHERE k.contype IN ('c', 'f', 'x') AND k.conparentid = 0"
            ),
            format!(
                "'trigger ' || g.tgname || ' on ' || {relation} FROM {relations} JOIN pg_trigger g ON g.tgrelid = c.oid
                 WHERE NOT g.tgisinternal AND g.tgparentid = 0"
            ),
            format!("'policy ' || p.polname || ' on ' || {relation} FROM {relations} JOIN pg_policy p ON p.polrelid = c.oid WHERE true"),
            format!("'domain ' || n.nspname || '.' || t.typname FROM {types} WHERE t.typtype = 'd'"),
            format!(
                "'label ' || e.enumlabel || ' of ' || n.nspname || '.' || t.typname
                 FROM {types} JOIN pg_enum e ON e.enumtypid = t.oid WHERE true"
            ),
            String::from(
                "'routine ' || p.oid::regprocedure::text || ' with the body ' || left(md5(p.prosrc), 8)
                 FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace JOIN pg_language l ON l.oid = p.prolang
                 WHERE l.lanname NOT IN ('c', 'internal')"
            ),
        ];
        let sql = list(queries.iter().map(|query| format!("SELECT {query} AND {IS_USERS}")), ";");
        Ok(Self(server.rows(&sql).await?.into_iter().map(|[line]| line).collect()))
    }

    /// The target may have plain indexes of its own.
    pub fn differences(&self, target: &Self) -> Vec<String> {
        let missing =
            self.0.difference(&target.0).map(|line| format!("only the source has {line}"));
        let extra = target.0.difference(&self.0).filter(|line| !line.starts_with("index "));
        missing.chain(extra.map(|line| format!("only the target has {line}"))).collect()
    }
}

/// Those that the move did not start with.
pub async fn new_differences(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<String>> {
    let (ours, theirs) = futures::try_join!(Outline::read(source), Outline::read(target))?;
    let accepted = target.rows::<1>("SELECT difference FROM baton_follow.accepted").await?.concat();
    let (mut differences, accepted) = (ours.differences(&theirs), BTreeSet::from_iter(accepted));
    differences.retain(|difference| !accepted.contains(difference));
    let large_objects =
        "SELECT 'only the source has large objects' FROM pg_largeobject_metadata LIMIT 1";
    differences.extend(source.rows::<1>(large_objects).await?.concat());
    Ok(differences)
}

/// The source's tables that DDL may have changed rows of, since they were copied or last found equal.
pub async fn altered_tables(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<Listed>> {
    let known = target.rows("SELECT source_oid, storage FROM baton_follow.tables").await?;
    let (known, mut tables) = (BTreeSet::from_iter(known), catalog::tables(source).await?);
    tables.retain(|it| !known.contains(&[it.oid.to_string(), it.storage.clone()]));
    Ok(tables)
}
