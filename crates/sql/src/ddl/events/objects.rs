//! The objects that a definition stands for in PostgreSQL's catalogs, as event triggers name them.

use std::collections::BTreeMap;

use baton_catalog::{Changes, Definition, Directory, PG_TEMP, Relation, Routine, Schema};
use baton_values::{Oid, Result, Type, quote_ident};

use crate::ddl::Env;

/// A catalog, an OID in it, and a column's number or else zero.
pub type Address = (&'static str, Oid, usize);

#[derive(Default)]
pub struct Object {
    pub address: Address,
    /// The definition that it is a part of.
    pub definition: Oid,
    /// Whether it stands for all of that.
    pub is_whole: bool,
    pub kind: &'static str,
    pub schema: Option<String>,
    pub name: String,
    pub identity: String,
    /// These and `arguments` are what `pg_get_object_address` takes.
    pub names: Vec<String>,
    pub arguments: Vec<String>,
    pub is_in_extension: bool,
    pub is_foreign_key: bool,
    /// Whether it is a part that needs something besides its whole.
    pub has_needs: bool,
}

/// Those of the changed definitions as they were, and as they are.
pub async fn of(
    env: &Env,
    changes: &Changes,
    before: &Directory,
) -> Result<(Vec<Object>, Vec<Object>)> {
    let mut relations = BTreeMap::new();
    for definition in changes.values().flatten().flatten() {
        match definition {
            Definition::Relation(relation) => relations.extend([(relation.oid, relation.clone())]),
            Definition::Routine(routine) => {
                for oid in routine.inputs().filter_map(|input| input.ty.ty.relation()) {
                    relations.extend(env.access.peek_at(oid).await?.map(|found| (oid, found)));
                }
            }
            _ => {}
        }
    }
    let list = |version: usize, directory: &Directory| {
        let mut lister = Lister { directory, relations: &relations, objects: Vec::new() };
        for (&oid, definition) in
            changes.iter().filter_map(|(oid, it)| Some((oid, it[version].as_ref()?)))
        {
            let first = lister.objects.len();
            lister.definition(definition);
            lister.objects[first].is_whole = true;
            lister.objects[first..].iter_mut().for_each(|object| object.definition = oid);
        }
        lister.objects
    };
    Ok((list(0, before), list(1, &env.access.directory())))
}

pub fn schema_name(directory: &Directory, schema: Oid) -> &str {
    match directory.schema(schema) {
        Some(_) if Schema::is_temporary(schema) => PG_TEMP,
        _ => directory.schema_name(schema),
    }
}

fn dotted(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| quote_ident(name))).join(".")
}

struct Lister<'a> {
    directory: &'a Directory,
    /// Those whose row types routines take.
    relations: &'a BTreeMap<Oid, Relation>,
    objects: Vec<Object>,
}

impl Lister<'_> {
    /// `path` leads to it from its schema, if it has one.
    fn add(
        &mut self,
        address: Address,
        kind: &'static str,
        schema: Option<Oid>,
        path: &[&str],
    ) -> &mut Object {
        let schema = schema.map(|oid| schema_name(self.directory, oid).to_owned());
        let names =
            Vec::from_iter(schema.iter().cloned().chain(path.iter().map(|it| (*it).to_owned())));
        let (name, identity) = (path[path.len() - 1].to_owned(), dotted(&names));
        self.objects.push_mut(Object {
            address,
            kind,
            schema,
            name,
            identity,
            names,
            ..Object::default()
        })
    }

    /// For one that is said to be "on" its owner.
    fn add_part(
        &mut self,
        address: Address,
        kind: &'static str,
        schema: Oid,
        path: [&str; 2],
    ) -> &mut Object {
        let part = self.add(address, kind, Some(schema), &path);
        part.identity = format!("{} on {}", quote_ident(path[1]), dotted(&part.names[..2]));
        part
    }

    fn add_type(&mut self, oid: Oid, schema: Oid, name: &str) {
        for (oid, before, after) in [(oid, "", ""), (oid + 1, "_", "[]")] {
            let ty = self.add(("pg_type", oid, 0), "type", Some(schema), &[name]);
            ty.name.insert_str(0, before);
            ty.identity.push_str(after);
            ty.names = vec![ty.identity.clone()];
        }
    }

    fn definition(&mut self, definition: &Definition) {
        match definition {
            Definition::Relation(relation) => self.relation(relation),
            Definition::Routine(routine) => self.routine(routine),
            Definition::Schema(it) => {
                _ = self.add(("pg_namespace", it.oid, 0), "schema", None, &[&it.name])
            }
            Definition::Extension(it) => {
                _ = self.add(("pg_extension", it.oid, 0), "extension", None, &[&it.name])
            }
            Definition::Enum(it) => self.add_type(it.oid, it.schema, &it.definition.name),
            Definition::Domain(it) => {
                self.add_type(it.oid, it.schema, &it.name);
                for check in &it.checks {
                    let part = self.add_part(
                        ("pg_constraint", check.oid, 0),
                        "domain constraint",
                        it.schema,
                        [&it.name, &check.name],
                    );
                    part.arguments = part.names.split_off(2);
                    part.names = vec![dotted(&part.names)];
                }
            }
        }
    }

    fn relation(&mut self, relation: &Relation) {
        let (oid, schema, name) = (relation.oid, relation.schema, relation.name.as_str());
        let (kind, column_kind) = match relation {
            Relation::Composite(_) => ("composite type", "composite type column"),
            Relation::View(_) => ("view", "view column"),
            other => (other.kind(), "table column"),
        };
        let first = self.objects.len();
        self.add(("pg_class", oid, 0), kind, Some(schema), &[name]);
        let Some(columns) = relation.row_columns() else { return };
        self.add_type(Type::Composite(oid).oid(), schema, name);
        for (number, column) in (1..).zip(columns).filter(|(_, column)| !column.dropped) {
            self.add(("pg_class", oid, number), column_kind, Some(schema), &[name, &column.name])
                .has_needs = true;
            if column.default.is_some() && column.identity().is_none() {
                self.add(
                    ("pg_attrdef", oid, number),
                    "default value",
                    Some(schema),
                    &[name, &column.name],
                )
                .has_needs = column.expression().is_none_or(|sql| !sql.objects().is_empty());
            }
        }
        match relation {
            Relation::Composite(_) => self.objects.swap(first, first + 1),
            Relation::View(_) => {
                let rule =
                    self.add_part(("pg_rewrite", oid + 1, 0), "rule", schema, [name, "_RETURN"]);
                (rule.schema, rule.has_needs) = (None, true);
            }
            Relation::Table(table) => {
                for (constraint, oid) in table.constraints() {
                    let part = self.add_part(
                        ("pg_constraint", oid, 0),
                        "table constraint",
                        schema,
                        [name, constraint],
                    );
                    part.is_foreign_key = table.foreign_keys.iter().any(|key| key.oid == oid);
                    part.has_needs =
                        part.is_foreign_key || table.checks.iter().any(|check| check.oid == oid);
                }
            }
            _ => {}
        }
        for index in relation.indexes() {
            self.add(("pg_class", index.oid, 0), "index", Some(schema), &[&index.name]);
        }
        for policy in relation.policies() {
            self.add_part(("pg_policy", policy.oid, 0), "policy", schema, [name, &policy.name]);
        }
        for trigger in relation.triggers() {
            self.add_part(("pg_trigger", trigger.oid, 0), "trigger", schema, [name, &trigger.name]);
        }
    }

    fn routine(&mut self, routine: &Routine) {
        let types = Vec::from_iter(routine.input_types().filter_map(|oid| self.type_name(oid)));
        let object = self.add(
            ("pg_proc", routine.oid, 0),
            routine.kind(),
            Some(routine.schema),
            &[&routine.name],
        );
        object.identity += &format!("({})", types.join(","));
        (object.arguments, object.is_in_extension) = (types, routine.extension.is_some());
    }

    /// With its schema, unless SQL has keywords for it.
    fn type_name(&self, oid: Oid) -> Option<String> {
        let (schema, name) = match Type::from_oid(oid)? {
            Type::Array(element) => return Some(self.type_name(element)? + "[]"),
            Type::Composite(relation) => {
                self.relations.get(&relation).map(|it| (it.schema, it.name.as_str()))?
            }
            Type::Enum(_) if let Some(it) = self.directory.domain(oid) => {
                (it.schema, it.name.as_str())
            }
            Type::Enum(_) => {
                self.directory.enum_type(oid).map(|it| (it.schema, it.definition.name.as_str()))?
            }
            ty @ (Type::Numeric | Type::Interval | Type::Bit) => return Some(ty.to_string()),
            ty if ty.to_string().trim_matches('"') != ty.name() => return Some(ty.to_string()),
            ty => (baton_catalog::PG_CATALOG, ty.name()),
        };
        Some(dotted(&[schema_name(self.directory, schema), name].map(str::to_owned)))
    }
}
