//! The rows of `pg_event_trigger_ddl_commands` and `pg_event_trigger_dropped_objects`.

use std::collections::BTreeSet;

use baton_catalog::ObjectClass;
use baton_syntax::code::{self, Code, DomainChange, ExtensionCommand, FieldChange};
use baton_syntax::{Alteration, ColumnChange, CommentTarget, Ddl, GrantTarget, Name, TableChange};
use baton_values::Value;

use super::objects::{Object, schema_name};
use crate::ddl::{Env, tag};
use crate::system::class;

/// A statement names an object by the end of its kind's name, and by its own. This kind is that of an
/// index, or of whatever is not a part of something else.
const WHOLE: &str = "";

type Named<'d> = (&'static str, &'d str);

impl Object {
    fn is(&self, (kind, name): Named<'_>) -> bool {
        let fits = if kind == WHOLE {
            self.is_whole || self.kind == "index"
        } else {
            self.kind.ends_with(kind)
        };
        fits && self.name == name
    }

    fn address_columns(&self) -> Vec<Value> {
        match self.address {
            // A default has no OID that outlasts it.
            (catalog @ "pg_attrdef", ..) => vec![class(catalog).into(), 0.into(), 0.into()],
            (catalog, oid, column) => {
                vec![class(catalog).into(), oid.into(), (column as i64).into()]
            }
        }
    }
}

/// The objects of one list that the other lacks.
fn only_in<'o>(objects: &'o [Object], others: &[Object]) -> Vec<&'o Object> {
    let others = BTreeSet::from_iter(others.iter().map(|it| it.address));
    objects.iter().filter(|it| !others.contains(&it.address)).collect()
}

fn named_code(object: &code::Object) -> Named<'_> {
    match object {
        code::Object::Routine(signature) => (WHOLE, &signature.name.name),
        code::Object::Domain(name) => (WHOLE, &name.name),
        code::Object::Trigger { name, .. } => ("trigger", name),
    }
}

fn altered<'d>(named: Named<'d>, how: &'d Alteration) -> Named<'d> {
    match how {
        Alteration::Rename(to) => (named.0, to),
        Alteration::Table(changes) => match &changes[..] {
            [TableChange::Column(_, ColumnChange::Rename(to))] => ("column", to),
            [TableChange::RenameConstraint { to, .. }] => ("constraint", to),
            _ => named,
        },
        Alteration::Fields(changes) if let [FieldChange::Rename { to, .. }] = &changes[..] => {
            ("column", to)
        }
        Alteration::Fields(_) => ("composite type", named.1),
        _ => named,
    }
}

/// What a statement changes, as it is called afterwards. `None` if it only creates or drops things.
fn subject(ddl: &Ddl) -> Option<Named<'_>> {
    Some(match ddl {
        Ddl::CreateView(create) => (WHOLE, &create.name.name),
        Ddl::Alter { name, alteration, .. } => altered((WHOLE, &name.name), alteration),
        Ddl::Comment { target: CommentTarget::Object(_, name), .. } => (WHOLE, &name.name),
        Ddl::Comment { target: CommentTarget::Column(_, name), .. } => ("column", name),
        Ddl::Comment { target: CommentTarget::Constraint(_, name), .. } => ("constraint", name),
        Ddl::Code(Code::CreateRoutine(create)) => (WHOLE, &create.name.name),
        Ddl::Code(Code::AlterRoutine(signature, _)) => (WHOLE, &signature.name.name),
        Ddl::Code(Code::Policy(policy)) => match &policy.action {
            code::PolicyAction::Drop { .. } => return None,
            code::PolicyAction::Rename(to) => ("policy", to),
            _ => ("policy", &policy.name),
        },
        Ddl::Code(Code::CreateTrigger(create)) => ("trigger", &create.name),
        Ddl::Code(Code::AlterDomain(_, DomainChange::RenameCheck { to, .. })) => ("constraint", to),
        Ddl::Code(Code::AlterDomain(name, _)) => (WHOLE, &name.name),
        Ddl::Code(Code::Alter(object, how)) => altered(named_code(object), how),
        Ddl::Code(Code::Comment(object, _)) => named_code(object),
        Ddl::Code(Code::Extension(ExtensionCommand::Alter(name, _))) => ("extension", name),
        _ => return None,
    })
}

/// What a statement drops by name.
fn originals(ddl: &Ddl) -> Vec<Named<'_>> {
    fn whole(name: &Name) -> Named<'_> {
        (WHOLE, &name.name)
    }
    fn of_table(change: &TableChange) -> Option<Named<'_>> {
        match change {
            TableChange::DropColumn { name, .. } => Some(("column", name)),
            TableChange::DropConstraint { name, .. } => Some(("constraint", name)),
            TableChange::Column(name, _) => Some(("default value", name)),
            _ => None,
        }
    }
    fn of_type(change: &FieldChange) -> Option<Named<'_>> {
        if let FieldChange::Drop { name, .. } = change { Some(("column", name)) } else { None }
    }
    match ddl {
        Ddl::Drop { names, .. } | Ddl::Code(Code::DropDomains { names, .. }) => {
            names.iter().map(whole).collect()
        }
        Ddl::Code(Code::Policy(policy)) => vec![("policy", &policy.name)],
        Ddl::DropIndexConcurrently { name, .. } => vec![whole(name)],
        Ddl::Alter { alteration: Alteration::Table(changes), .. } => {
            changes.iter().filter_map(of_table).collect()
        }
        Ddl::Alter { alteration: Alteration::Fields(changes), .. } => {
            changes.iter().filter_map(of_type).collect()
        }
        Ddl::Code(Code::DropRoutines { signatures, .. }) => {
            signatures.iter().map(|it| whole(&it.name)).collect()
        }
        Ddl::Code(Code::DropTrigger { name, .. }) => vec![("trigger", name)],
        Ddl::Code(Code::AlterDomain(_, DomainChange::DropCheck { name, .. })) => {
            vec![("constraint", name)]
        }
        Ddl::Code(Code::Extension(ExtensionCommand::Drop { names, .. })) => {
            names.iter().map(|name| ("extension", name.as_str())).collect()
        }
        _ => Vec::new(),
    }
}

fn granted_kind(target: &GrantTarget) -> Option<&'static str> {
    Some(match target {
        GrantTarget::Relations(_) | GrantTarget::AllIn { sequences: false, .. } => "TABLE",
        GrantTarget::AllIn { sequences: true, .. } => "SEQUENCE",
        GrantTarget::Routines(signatures) => signatures.first()?.kind.word(),
        GrantTarget::RoutinesIn { kind, .. } => kind.word(),
        GrantTarget::Schemas(_) => "SCHEMA",
        GrantTarget::Future { class: ObjectClass::Tables, .. } => "TABLES",
        GrantTarget::Future { class: ObjectClass::Sequences, .. } => "SEQUENCES",
        GrantTarget::Future { class: ObjectClass::Routines, .. } => "FUNCTIONS",
        _ => return None,
    })
}

/// PostgreSQL carries out a statement as several commands if it brings sequences or indexes with it.
pub fn commands(env: &Env, ddl: &Ddl, old: &[Object], new: &[Object]) -> Vec<Vec<Value>> {
    let (own_tag, null) = (tag(ddl), || Value::Null);
    if let Ddl::Grant(grant) = ddl {
        let row = |kind: &str| {
            vec![
                null(),
                null(),
                null(),
                own_tag.into(),
                kind.into(),
                null(),
                null(),
                false.into(),
                null(),
            ]
        };
        return granted_kind(&grant.target).map(row).into_iter().collect();
    }
    let created = only_in(new, old);
    let first = |kind: &str| created.iter().copied().find(|it| it.kind == kind);
    // A table of the same name in another schema may have changed too, for a foreign key.
    let (directory, qualifier) = (
        env.access.directory(),
        if let Ddl::Alter { name, .. } = ddl { name.qualifier() } else { None },
    );
    let path = env.access.schemas_for(qualifier).unwrap_or_default();
    let rank = |it: &&Object| {
        path.iter()
            .take_while(|oid| Some(schema_name(&directory, **oid)) != it.schema.as_deref())
            .count()
    };
    let main = match subject(ddl) {
        Some(named) => new.iter().filter(|it| it.is(named)).min_by_key(rank),
        None => first("table").or(first("extension")).or(created.first().copied()),
    };
    let Some(main) = main else { return Vec::new() };
    let others = |tag: &'static str, kind: &'static str| {
        created
            .iter()
            .filter(move |it| it.kind == kind && it.address != main.address)
            .map(move |it| (tag, *it))
    };
    let mut steps = Vec::from_iter(
        others("CREATE SEQUENCE", "sequence").chain(others("CREATE FUNCTION", "function")),
    );
    steps.push((&own_tag, main));
    if matches!(ddl, Ddl::CreateTable(_)) {
        steps.extend(others("CREATE INDEX", "index"));
        steps.extend(created.iter().any(|it| it.is_foreign_key).then_some(("ALTER TABLE", main)));
    }
    steps.extend(others("ALTER SEQUENCE", "sequence"));
    let row = |(tag, it): (&str, &Object)| {
        let names = [
            Some(tag),
            Some(it.kind),
            it.schema.as_deref().filter(|_| !matches!(it.kind, "trigger" | "policy")),
            Some(&it.identity),
        ];
        [
            it.address_columns(),
            names.map(Value::from).into(),
            vec![it.is_in_extension.into(), null()],
        ]
        .concat()
    };
    steps.into_iter().map(row).collect()
}

/// Those that the statement names come first.
pub fn dropped(ddl: &Ddl, old: &[Object], new: &[Object]) -> Vec<Vec<Value>> {
    let (named, mut gone) = (originals(ddl), only_in(old, new));
    let remaining = BTreeSet::from_iter(new.iter().map(|it| it.definition));
    gone.retain(|it| !it.kind.ends_with("column") || remaining.contains(&it.definition));
    let drops = |kind| gone.iter().any(|it| it.kind == kind);
    let (drops_schema, drops_extension) = (drops("schema"), drops("extension"));
    let is_original = |it: &Object| {
        (!drops_schema || it.kind == "schema") && named.iter().any(|named| it.is(*named))
    };
    gone.sort_by_cached_key(|it| !is_original(it));
    let row = |it: &Object| {
        let goes_by_itself =
            it.kind == "sequence" && !drops_schema || it.is_in_extension && drops_extension;
        let is_normal = !is_original(it) && (it.has_needs || it.is_whole && !goes_by_itself);
        let has_own_name =
            matches!(it.address, ("pg_class" | "pg_type" | "pg_namespace" | "pg_extension", _, 0));
        let is_temporary = it.schema.as_ref().is_some_and(|name| name.starts_with("pg_temp"));
        let flags = [is_original(it), is_normal, is_temporary].map(Value::from);
        let names = [
            Some(it.kind),
            it.schema.as_deref(),
            has_own_name.then_some(it.name.as_str()),
            Some(&it.identity),
        ];
        let lists = [&it.names, &it.arguments]
            .map(|list| Value::array(list.iter().cloned().map(Value::from).collect()));
        [&it.address_columns()[..], &flags, &names.map(Value::from), &lists].concat()
    };
    gone.into_iter().map(row).collect()
}
