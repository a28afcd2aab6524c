//! Who owns each object, and who may do what with it.
//!
//! The two sides' superusers have other names, and need no privileges, so they all count as one.

use std::collections::{BTreeMap, BTreeSet};

use crate::Result;
use crate::client::Connection;
use crate::sql::{IS_USERS, list};

const SUPERUSER: &str = "a superuser";

/// What holds for each object.
#[derive(PartialEq, Eq)]
pub struct Privileges(BTreeMap<String, BTreeSet<String>>);

/// Queries for each object's description, its owner and its list of privileges.
fn objects() -> [String; 7] {
    let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
    let own = "datname = current_database()";
    [
        format!("SELECT 'the database', datdba, coalesce(datacl, acldefault('d', datdba)) FROM pg_database WHERE {own}"),
        format!("SELECT 'schema ' || n.nspname, n.nspowner, n.nspacl FROM pg_namespace n WHERE {IS_USERS}"),
        format!(
            "SELECT n.nspname || '.' || c.relname, c.relowner, c.relacl FROM {relations}
             WHERE c.relkind IN ('r', 'p', 'v', 'S') AND {IS_USERS}"
        ),
        format!(
            "SELECT 'routine ' || p.oid::regprocedure::text, p.proowner, coalesce(p.proacl, acldefault('f', p.proowner))
             FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace JOIN pg_language l ON l.oid = p.prolang
             WHERE l.lanname NOT IN ('c', 'internal') AND {IS_USERS}"
        ),
        format!(
            "SELECT 'type ' || n.nspname || '.' || t.typname, t.typowner, coalesce(t.typacl, acldefault('T', t.typowner))
             FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace LEFT JOIN pg_class c ON c.oid = t.typrelid
             WHERE (t.typtype IN ('d', 'e') OR c.relkind = 'c') AND {IS_USERS}"
        ),
        format!(
            "SELECT n.nspname || '.' || c.relname, c.relowner, a.attacl, ' (' || a.attname || ')'
             FROM {relations} JOIN pg_attribute a ON a.attrelid = c.oid WHERE a.attacl IS NOT NULL AND NOT a.attisdropped AND {IS_USERS}"
        ),
        "SELECT 'the database', defaclrole, defaclacl, format(' on new objects of kind %s in %s', defaclobjtype, coalesce(n.nspname, 'any schema'))
         FROM pg_default_acl LEFT JOIN pg_namespace n ON n.oid = defaclnamespace".into(),
    ]
}

impl Privileges {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let sql = "SELECT r.oid, CASE WHEN o.rolsuper THEN '' ELSE o.rolname END, o.rolbypassrls, o.rolinherit
            FROM pg_roles r, pg_database d, pg_roles o WHERE d.datname = current_database()
                AND o.oid = CASE r.rolname WHEN 'pg_database_owner' THEN d.datdba ELSE r.oid END";
        let roles: Vec<[String; 4]> = server.rows(sql).await?;
        let names = roles
            .iter()
            .map(|[oid, name, ..]| (&**oid, if name.is_empty() { SUPERUSER } else { name }));
        let names = BTreeMap::from_iter(names.chain([("0", "PUBLIC")]));
        let name = |oid: &str| names.get(oid).copied().unwrap_or("a dropped role");
        let (mut all, mut used) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());

        let objects = objects();
        let (whole, parts) = objects.split_at(5);
        let owners =
            whole.iter().map(|it| format!("SELECT name, owner FROM ({it}) o (name, owner)"));
        for [object, owner] in server.rows(&list(owners, ";")).await? {
            used.insert(name(&owner));
            all.entry(object).or_default().insert(format!("the owner {}", name(&owner)));
        }
        let whole =
            whole.iter().map(|it| format!("SELECT *, ''::text FROM ({it}) o (name, owner, acl)"));
        let grants = whole.chain(parts.iter().cloned()).map(|it| {
            format!(
                "SELECT name, owner, part, grantor, grantee, privilege_type, is_grantable
                 FROM ({it}) o (name, owner, acl, part), aclexplode(acl) WHERE privilege_type <> 'MAINTAIN'
                     AND (grantee <> owner OR part ~ '^ on .*any schema' AND privilege_type IN ('EXECUTE', 'USAGE'))"
            )
        });
        for [object, owner, part, grantor, grantee, privilege, is_grantable] in
            server.rows(&list(grants, ";")).await?
        {
            let (owner, grantor, grantee) = (name(&owner), name(&grantor), name(&grantee));
            let is_default = part.starts_with(" on ");
            if (grantee == SUPERUSER || grantee == owner) && !is_default {
                continue;
            }
            used.insert(grantee);
            let option = if is_grantable == "t" { " with grant option" } else { "" };
            let from = if grantor == owner && !is_default {
                String::new()
            } else {
                format!(" from {grantor}")
            };
            all.entry(object)
                .or_default()
                .insert(format!("{privilege}{part} for {grantee}{from}{option}"));
        }
        // Only PostgreSQL lets an owner do without some.
        let kinds = [
            "'d'",
            "'n'",
            "CASE WHEN name IN (SELECT schemaname || '.' || sequencename FROM pg_sequences) THEN 's' ELSE 'r' END",
            "'f'",
            "'T'",
        ];
        let lacks = objects.iter().zip(kinds).filter(|_| !server.is_baton).map(|(it, kind)| {
            format!(
                "SELECT name, owner, d.privilege_type FROM ({it}) o (name, owner, acl), aclexplode(acldefault(({kind})::\"char\", owner)) d
                 WHERE acl IS NOT NULL AND d.grantee = owner AND d.privilege_type <> 'MAINTAIN'
                     AND d.privilege_type NOT IN (SELECT privilege_type FROM aclexplode(acl) WHERE grantee IN (owner, 0))"
            )
        });
        let lacks = list(lacks, ";");
        for [object, owner, privilege] in server.rows(&lacks).await? {
            let fact = (name(&owner) != SUPERUSER).then(|| format!("no {privilege} for its owner"));
            all.entry(object).or_default().extend(fact);
        }
        let sql = format!(
            "SELECT 'policy ' || polname || ' on ' || n.nspname || '.' || c.relname, unnest(polroles)
             FROM pg_policy JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = c.relnamespace WHERE {IS_USERS}"
        );
        for [policy, role] in server.rows(&sql).await? {
            used.insert(name(&role));
            all.entry(policy).or_default().insert(format!("the role {}", name(&role)));
        }

        // Only those roles count that have something in this database, by themselves or as members.
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for [group, member, is_admin] in
            server.rows("SELECT roleid, member, admin_option FROM pg_auth_members").await?
        {
            let option = if is_admin == "t" { " with admin option" } else { "" };
            if name(&member) != SUPERUSER && name(&group) != SUPERUSER {
                members.entry(name(&group)).or_default().push((name(&member), option));
            }
        }
        let mut left =
            Vec::from_iter(used.iter().copied().chain(["pg_read_all_data", "pg_write_all_data"]));
        while let Some(group) = left.pop() {
            let facts = all.entry(format!("role {group}")).or_default();
            for (member, option) in members.remove(group).unwrap_or_default() {
                facts.insert(format!("the member {member}{option}"));
                left.push(member);
            }
        }
        for [_, role, bypasses, inherits] in &roles {
            if let Some(facts) = all.get_mut(&format!("role {role}")) {
                facts.extend((bypasses == "t").then(|| "BYPASSRLS".into()));
                facts.extend((inherits == "f").then(|| "NOINHERIT".into()));
            }
        }
        Ok(Self(all))
    }

    /// In the objects that both sides have.
    pub fn differences(&self, target: &Self) -> Vec<String> {
        let mut found = Vec::new();
        for (object, ours) in &self.0 {
            let Some(theirs) = target.0.get(object) else { continue };
            for (side, only) in
                [("source", ours.difference(theirs)), ("target", theirs.difference(ours))]
            {
                found.extend(
                    only.map(|fact| format!("only on the {side} does {object} have {fact}")),
                );
            }
        }
        found
    }
}
