//! Privileges as `aclitem`s, and the functions that ask about them.

use baton_catalog::{
    Acl, Database, Header, ObjectClass, PUBLIC_ROLE, Privileges, Relation, SUPERUSER, Schema,
};
use baton_values::{Oid, Result, Type, Value, sql_error};

use super::Source;

use super::listing::columns_of;
use super::names::missing;
use super::table::{Output, array, row};
use crate::engine::no_database;

pub fn all_on(relation: &Relation) -> Privileges {
    match relation {
        Relation::Sequence(_) => Privileges::ALL_ON_SEQUENCE,
        _ => Privileges::ALL_ON_TABLE,
    }
}

/// The names in a list such as `select, update`, each with whether it adds `WITH GRANT OPTION`.
fn asked(list: &str) -> impl Iterator<Item = (String, bool)> {
    list.split(',').map(|name| {
        baton_values::meter::spend_bytes(1024 + name.len());
        // No privilege has a name of this length, and the error repeats it.
        let name = name.trim();
        let name = name[..name.floor_char_boundary(1024)].to_ascii_uppercase();
        match name.strip_suffix(" WITH GRANT OPTION") {
            Some(name) => (name.to_owned(), true),
            None => (name, false),
        }
    })
}

fn unrecognized(name: &str) -> baton_values::SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{name}\"")
}

impl Source<'_> {
    fn acl_item(&self, grantee: Oid, letters: &str, owner: Oid) -> String {
        let spell = |oid| match self.names.role(oid) {
            _ if oid == PUBLIC_ROLE => String::new(),
            Some(name) if name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') => {
                name.into()
            }
            Some(name) => format!("\"{}\"", name.replace('"', "\"\"")),
            None => oid.to_string(),
        };
        format!("{}={letters}/{}", spell(grantee), spell(owner))
    }

    /// An object whose privileges are the `initial` ones has no list.
    fn acl(&self, owner: Oid, all: Privileges, acl: &Acl, initial: Acl) -> Option<Value> {
        let mut grants: Vec<_> =
            acl.grants().iter().copied().filter(|&(grantee, _)| grantee != owner).collect();
        let first_granted =
            grants.iter().take_while(|(grantee, _)| !initial.of(*grantee).is_empty()).count();
        grants.insert(first_granted, (owner, all));
        let items = grants
            .into_iter()
            .map(|(grantee, held)| self.acl_item(grantee, &held.letters(), owner));
        (*acl != initial).then(|| array(items))
    }

    pub(super) fn relation_acl(&self, relation: &Relation) -> Option<Value> {
        self.acl(relation.owner, all_on(relation), &relation.acl, Acl::default())
    }

    pub(super) fn database_acl(&self, database: &Database) -> Option<Value> {
        self.acl(
            database.owner,
            Privileges::ALL_ON_DATABASE,
            &database.acl,
            Database::initial_acl(),
        )
    }

    /// An unknown OID gives `None`, and an unknown name an error.
    pub(super) fn database_given(&self, database: &Value) -> Result<Option<&Database>> {
        let directory = &self.names.directory;
        match database {
            Value::Int(oid) => Ok(directory.find_database(*oid as Oid)),
            name => directory
                .database_named(name.as_str())
                .map(Some)
                .ok_or_else(|| no_database(name.as_str())),
        }
    }

    pub(super) fn schema_acl(&self, schema: &Schema) -> Option<Value> {
        let mut own = schema.acl.clone();
        schema.acl.grants().iter().for_each(|(role, _)| own.revoke(*role, Privileges::SELECT));
        self.acl(schema.owner, Privileges::ALL_ON_SCHEMA, &own, Acl::default())
    }

    pub(super) fn routine_acl(&self, routine: &Header) -> Option<Value> {
        self.acl(
            routine.owner,
            Privileges::EXECUTE,
            &routine.acl,
            ObjectClass::Routines.initial_acl(),
        )
    }

    /// A list for every schema is whole, and one for a single schema adds to that.
    pub(super) async fn default_privileges(&self, out: &mut Output) -> Result<()> {
        for default in self.env.access.default_privileges().await? {
            let kind = match default.class {
                ObjectClass::Tables => "r",
                ObjectClass::Sequences => "S",
                ObjectClass::Routines => "f",
            };
            let all = default.class.all_privileges();
            let own = default.schema.is_none().then_some((default.creator, all));
            let grants = own.iter().chain(default.acl.grants());
            let items =
                grants.map(|(to, held)| self.acl_item(*to, &held.letters(), default.creator));
            row!(
                out,
                oid = default.oid,
                defaclrole = default.creator,
                defaclnamespace = default.schema.unwrap_or(0),
                defaclobjtype = kind,
                defaclacl = array(items)
            );
        }
        Ok(())
    }

    /// `acldefault`: what a missing list stands for.
    pub(super) fn default_acl(&self, kind: &str, owner: Oid) -> Result<Value> {
        let (public, own) = match kind {
            "r" => ("", "arwdDxt"),
            "s" => ("", "rwU"),
            "n" => ("", "UC"),
            "d" => ("Tc", "CTc"),
            "f" => ("X", "X"),
            "T" | "l" => ("U", "U"),
            "F" | "S" => ("", "U"),
            "L" => ("", "rw"),
            "t" => ("", "C"),
            "c" => ("", ""),
            _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "unrecognized object type: {kind}"))?,
        };
        let grants = [(PUBLIC_ROLE, public), (owner, own)].into_iter();
        let grants = grants.filter(|(_, letters)| !letters.is_empty());
        Ok(array(grants.map(|(grantee, letters)| self.acl_item(grantee, letters, owner))))
    }

    /// Whether the session has at least one of `wanted`.
    pub(super) fn may_any(&self, wanted: Privileges, relation: &Header) -> bool {
        let role = self.env.access.role();
        !self.is_of_other_session(relation.schema)
            && wanted.iter().any(|one| self.env.access.directory().allows_on(role, one, relation))
    }

    fn role_given(&self, role: &Value) -> Result<Oid> {
        match role {
            Value::Int(oid) => Ok(*oid as Oid),
            name if name.as_str() == "public" => Ok(PUBLIC_ROLE),
            name => match self.names.directory.role_named(name.as_str()) {
                Some(role) => Ok(role.oid),
                None => Err(missing(Type::RegRole, name.as_str())),
            },
        }
    }

    /// `has_*_privilege` and `pg_has_role`. Their arguments are perhaps a role, then an object,
    /// perhaps a column, and a list of which any one will do. An unknown OID gives null.
    pub(super) fn has_privilege(&self, function: &str, args: &[Value]) -> Result<Option<bool>> {
        let (role, args) =
            args.split_at(args.len() - 2 - usize::from(function.contains("s_column")));
        let role = role.first().map_or(Ok(self.env.access.role()), |role| self.role_given(role))?;
        let (directory, object, list) =
            (&self.names.directory, &args[0], args[args.len() - 1].as_str());
        let any = |check: &dyn Fn(&str, bool) -> Option<bool>| {
            asked(list).try_fold(false, |found, (name, to_grant)| {
                Ok(found | check(&name, to_grant).ok_or_else(|| unrecognized(&name))?)
            })
        };
        let granted = |all: Privileges, owner, acl: &Acl| {
            any(&|name, to_grant| {
                let name = if name == "TEMP" { "TEMPORARY" } else { name };
                let wanted = Privileges::from_name(name).filter(|&wanted| all.contains(wanted))?;
                let may_grant = !to_grant || directory.acts_as(role, owner);
                Some(may_grant && directory.allows(role, wanted, owner, acl))
            })
        };
        let answer = match function {
            "pg_has_role" => {
                let group = self.role_given(object)?;
                let is_superuser = directory.is_superuser(role);
                any(&|name, to_grant| match name {
                    "MEMBER" => Some(is_superuser || !to_grant && directory.is_member(role, group)),
                    "USAGE" => Some(is_superuser || !to_grant && directory.acts_as(role, group)),
                    _ => None,
                })
            }
            "has_database_privilege" => {
                let Some(database) = self.database_given(object)? else { return Ok(None) };
                granted(Privileges::ALL_ON_DATABASE, database.owner, &database.acl)
            }
            "has_function_privilege" => {
                let oid = match object {
                    Value::Int(oid) => *oid as Oid,
                    signature => self.names.read(Type::RegProcedure, signature.as_str())?,
                };
                match (self.listing.routine(oid), super::built_ins::procedure(oid)) {
                    (Some(routine), _) => granted(Privileges::EXECUTE, routine.owner, &routine.acl),
                    (_, Some(_)) => granted(
                        Privileges::EXECUTE,
                        SUPERUSER,
                        &ObjectClass::Routines.initial_acl(),
                    ),
                    _ => return Ok(None),
                }
            }
            "has_schema_privilege" => {
                let schema = match object {
                    Value::Int(oid) => directory.schema(*oid as Oid),
                    name => Some(name.as_str())
                        .map(|name| {
                            directory
                                .schema_named(name)
                                .ok_or_else(|| missing(Type::RegNamespace, name))
                        })
                        .transpose()?,
                };
                let Some(schema) = schema else { return Ok(None) };
                granted(Privileges::ALL_ON_SCHEMA, schema.owner, &schema.acl)
            }
            _ => {
                let Some(relation) = self.listing.owner(self.relation_given(object)?) else {
                    return Ok(None);
                };
                if function == "has_column_privilege"
                    && (self.listing.whole(relation.oid).is_none()
                        || column_given(relation, &args[1])?.is_none())
                {
                    return Ok(None);
                }
                let is_sequence = function == "has_sequence_privilege";
                if is_sequence && !matches!(relation, Relation::Sequence(_)) {
                    Err(sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.name))?;
                }
                let all = if is_sequence { all_on(relation) } else { Privileges::ALL_ON_TABLE };
                let mut acl = relation.acl.clone();
                if directory.allows_on(role, Privileges::SELECT, relation) {
                    acl.grant(role, Privileges::SELECT);
                }
                granted(all, relation.owner, &acl)
            }
        };
        answer.map(Some)
    }
}

/// The position of a column that is given by name, which must exist, or by number.
pub fn column_given(relation: &Relation, column: &Value) -> Result<Option<usize>> {
    let found = columns_of(relation).iter().enumerate().position(|(at, known)| match column {
        _ if known.dropped => false,
        Value::Int(number) => at as i64 + 1 == *number,
        name => known.name == name.as_str(),
    });
    match (found, column) {
        (None, Value::Text(name)) => Err(sql_error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" of relation \"{}\" does not exist",
            relation.name
        )),
        _ => Ok(found),
    }
}
