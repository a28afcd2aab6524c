//! Privileges as `aclitem`s, and the functions that ask about them.

use baton_catalog::{
    Acl, AclItem, Database, DefaultPrivileges, Extent, Header, ObjectClass, PUBLIC_ROLE,
    Privileges, Relation, SUPERUSER, Schema,
};
use baton_values::{Oid, Result, Type, Value, sql_error};

use super::Source;

use super::listing::columns_of;
use super::names::missing;
use super::table::{Output, array, row};
use crate::engine::no_database;

/// The names in a list such as `select, update`, each with whether it adds `WITH GRANT OPTION`.
fn asked(list: &str) -> impl Iterator<Item = (String, bool)> {
    list.split(',').map(|name| {
        baton_values::meter::spend_bytes(1024 + name.len());
        // No privilege has a name of this length, and the error repeats it.
        let name = name.trim();
        let name = name[..name.floor_char_boundary(1024)].to_ascii_uppercase();
        match name.strip_suffix(" WITH GRANT OPTION").or(name.strip_suffix(" WITH ADMIN OPTION")) {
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
        baton_values::meter::spend(64);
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

    fn acl_items<'i>(&self, items: impl IntoIterator<Item = &'i AclItem>, owner: Oid) -> Value {
        let spell =
            |it: &AclItem| self.acl_item(it.grantee, &it.letters(), it.grantor.unwrap_or(owner));
        array(items.into_iter().map(spell))
    }

    /// An object whose privileges are the `initial` ones has no list.
    fn acl(&self, owner: Oid, all: Privileges, acl: &Acl, initial: Acl) -> Option<Value> {
        let own = AclItem::plain(owner, all);
        let mut items = Vec::from_iter(acl.on(None).filter(|it| !it.is_implied(owner)));
        let is_initial = |it: &AclItem| it.grantor.is_none() && !initial.of(it.grantee).is_empty();
        items.insert(items.iter().take_while(|it| is_initial(it)).count(), &own);
        (!acl.on(None).eq(initial.on(None))).then(|| self.acl_items(items, owner))
    }

    pub(super) fn column_acl(&self, relation: &Header, column: usize) -> Option<Value> {
        let items = || relation.acl.on(Some(column));
        items().next().map(|_| self.acl_items(items(), relation.owner))
    }

    pub(super) fn relation_acl(&self, relation: &Relation) -> Option<Value> {
        self.acl(relation.owner, relation.all_privileges(), &relation.acl, Acl::default())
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
        let of_tables = schema.acl.on(None).filter(|it| it.privileges.contains(Privileges::SELECT));
        of_tables.for_each(|item| own.revoke(item.grantee, Privileges::SELECT));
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
    pub(super) fn default_privileges(&self, all: &[DefaultPrivileges], out: &mut Output) {
        for default in all {
            let kind = match default.class {
                ObjectClass::Tables => "r",
                ObjectClass::Sequences => "S",
                ObjectClass::Routines => "f",
            };
            let all = default.class.all_privileges();
            let own = default.schema.is_none().then_some(AclItem::plain(default.creator, all));
            row!(
                out,
                oid = default.oid,
                defaclrole = default.creator,
                defaclnamespace = default.schema.unwrap_or(0),
                defaclobjtype = kind,
                defaclacl = self.acl_items(own.iter().chain(default.acl.on(None)), default.creator)
            );
        }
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
        self.may_any_within(wanted, relation, Extent::Whole)
    }

    pub(super) fn may_any_within(&self, wanted: Privileges, it: &Header, extent: Extent) -> bool {
        let (role, directory) = (self.env.access.role(), self.env.access.directory());
        !self.is_of_other_session(it.schema)
            && wanted.iter().any(|one| directory.allows_within(role, one, it, extent))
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
        let within = |all: Privileges, object, extent, allows: &dyn Fn(Privileges) -> bool| {
            any(&|name, to_grant| {
                let name = if name == "TEMP" { "TEMPORARY" } else { name };
                let wanted = Privileges::from_name(name).filter(|&wanted| all.contains(wanted))?;
                Some(match to_grant {
                    true => directory.grant_options(role, object, extent).contains(wanted),
                    false => allows(wanted),
                })
            })
        };
        let initial = ObjectClass::Routines.initial_acl();
        let granted = |all, owner, acl| {
            within(all, (owner, acl), Extent::Whole, &|it| directory.allows(role, it, owner, acl))
        };
        let answer = match function {
            "pg_has_role" => {
                let group = self.role_given(object)?;
                let is_superuser = directory.is_superuser(role);
                any(&|name, to_grant| match name {
                    "MEMBER" | "USAGE" if to_grant => Some(directory.is_admin(role, group)),
                    "MEMBER" => Some(is_superuser || directory.is_member(role, group)),
                    "USAGE" => Some(directory.acts_as(role, group)),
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
                    (_, Some(_)) => granted(Privileges::EXECUTE, SUPERUSER, &initial),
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
                let allows = |wanted| directory.allows_in(role, wanted, schema);
                within(
                    Privileges::ALL_ON_SCHEMA,
                    (schema.owner, &schema.acl),
                    Extent::Whole,
                    &allows,
                )
            }
            _ => {
                let Some(relation) = self.listing.owner(self.relation_given(object)?) else {
                    return Ok(None);
                };
                let extent = match function {
                    "has_column_privilege" if self.listing.whole(relation.oid).is_none() => None,
                    "has_column_privilege" => column_given(relation, &args[1])?.map(Extent::Column),
                    "has_any_column_privilege" => Some(Extent::AnyColumn),
                    _ => Some(Extent::Whole),
                };
                let Some(extent) = extent else { return Ok(None) };
                let is_sequence = function == "has_sequence_privilege";
                if is_sequence && !matches!(relation, Relation::Sequence(_)) {
                    Err(sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.name))?;
                }
                let all = match extent {
                    Extent::Whole if is_sequence => Privileges::ALL_ON_SEQUENCE,
                    Extent::Whole => Privileges::ALL_ON_TABLE,
                    _ => Privileges::ALL_ON_COLUMN,
                };
                let allows = |wanted| directory.allows_within(role, wanted, relation, extent);
                within(all, (relation.owner, &relation.acl), extent, &allows)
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
