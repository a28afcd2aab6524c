//! The functions that describe catalog objects. An OID that names no such object gives null.
//!
//! Those that take a relation take its name as text too, so that a bare literal needs no listing
//! while the statement is planned.

use baton_catalog::{Events, Index, Relation, Timing};
use baton_values::{FIRST_USER_OID, Oid, Result, Type, Value, parse_type};

use super::privileges::column_given;
use super::{Listing, Source, built_ins, definitions};
use crate::environment::{Environment, declare_functions};

/// The number that PostgreSQL has for its UTF8 encoding.
const UTF8: i64 = 6;

/// The bits of `pg_relation_is_updatable`.
const UPDATE: i32 = 4;
const INSERT: i32 = 8;
const DELETE: i32 = 16;

declare_functions! {
    to_regclass(Text) -> RegClass, Stable;
    to_regtype(Text) -> RegType, Stable;
    to_regnamespace(Text) -> RegNamespace, Stable;
    to_regrole(Text) -> RegRole, Stable;
    to_regproc(Text) -> RegProc, Stable;
    to_regprocedure(Text) -> RegProcedure, Stable;
    pg_table_is_visible(Oid) -> Bool, Stable;
    pg_type_is_visible(Oid) -> Bool, Stable;
    pg_function_is_visible(Oid) -> Bool, Stable;
    pg_collation_is_visible(Oid) -> Bool, Stable;
    shobj_description(Oid, Name) -> Text, Stable;
    pg_my_temp_schema() -> Oid, Stable;
    pg_is_other_temp_schema(Oid) -> Bool, Stable;
    pg_encoding_to_char(Int4) -> Name, Stable;
    pg_char_to_encoding(Name) -> Int4, Stable;
    pg_tablespace_location(Oid) -> Text, Stable;
    pg_get_userbyid(Oid) -> Name, Stable;
    pg_get_expr(NodeTree, Oid) -> Text, Stable;
    pg_get_expr(NodeTree, Oid, Bool) -> Text, Stable;
    pg_get_indexdef(Oid) -> Text, Stable;
    pg_get_indexdef(Oid, Int4, Bool) -> Text, Stable;
    pg_get_constraintdef(Oid) -> Text, Stable;
    pg_get_constraintdef(Oid, Bool) -> Text, Stable;
    pg_get_viewdef(Oid) -> Text, Stable;
    pg_get_viewdef(Oid, Bool) -> Text, Stable;
    pg_get_viewdef(Oid, Int4) -> Text, Stable;
    pg_get_viewdef(Text) -> Text, Stable;
    pg_get_viewdef(Text, Bool) -> Text, Stable;
    pg_get_triggerdef(Oid) -> Text, Stable;
    pg_get_triggerdef(Oid, Bool) -> Text, Stable;
    pg_get_functiondef(Oid) -> Text, Stable;
    pg_get_function_sqlbody(Oid) -> Text, Stable;
    pg_get_function_result(Oid) -> Text, Stable;
    pg_get_function_arguments(Oid) -> Text, Stable;
    pg_get_function_identity_arguments(Oid) -> Text, Stable;
    pg_get_serial_sequence(Text, Text) -> Text, Stable;
    obj_description(Oid) -> Text, Stable;
    obj_description(Oid, Name) -> Text, Stable;
    col_description(Oid, Int4) -> Text, Stable;
    pg_relation_size(RegClass) -> Int8, Volatile;
    pg_relation_size(Text) -> Int8, Volatile;
    pg_table_size(RegClass) -> Int8, Volatile;
    pg_table_size(Text) -> Int8, Volatile;
    pg_indexes_size(RegClass) -> Int8, Volatile;
    pg_indexes_size(Text) -> Int8, Volatile;
    pg_total_relation_size(RegClass) -> Int8, Volatile;
    pg_total_relation_size(Text) -> Int8, Volatile;
    pg_database_size(Name) -> Int8, Volatile;

    acldefault(Char, Oid) -> Array(AclItem.oid()), Stable;
    row_security_active(Text) -> Bool, Stable;
    row_security_active(Oid) -> Bool, Stable;
    has_table_privilege(Text, Text) -> Bool, Stable;
    has_table_privilege(Oid, Text) -> Bool, Stable;
    has_table_privilege(Name, Text, Text) -> Bool, Stable;
    has_table_privilege(Name, Oid, Text) -> Bool, Stable;
    has_table_privilege(Oid, Text, Text) -> Bool, Stable;
    has_table_privilege(Oid, Oid, Text) -> Bool, Stable;
    has_sequence_privilege(Text, Text) -> Bool, Stable;
    has_sequence_privilege(Oid, Text) -> Bool, Stable;
    has_sequence_privilege(Name, Text, Text) -> Bool, Stable;
    has_sequence_privilege(Name, Oid, Text) -> Bool, Stable;
    has_sequence_privilege(Oid, Text, Text) -> Bool, Stable;
    has_sequence_privilege(Oid, Oid, Text) -> Bool, Stable;
    has_any_column_privilege(Text, Text) -> Bool, Stable;
    has_any_column_privilege(Oid, Text) -> Bool, Stable;
    has_any_column_privilege(Name, Text, Text) -> Bool, Stable;
    has_any_column_privilege(Name, Oid, Text) -> Bool, Stable;
    has_any_column_privilege(Oid, Text, Text) -> Bool, Stable;
    has_any_column_privilege(Oid, Oid, Text) -> Bool, Stable;
    has_column_privilege(Text, Text, Text) -> Bool, Stable;
    has_column_privilege(Text, Int2, Text) -> Bool, Stable;
    has_column_privilege(Oid, Text, Text) -> Bool, Stable;
    has_column_privilege(Oid, Int2, Text) -> Bool, Stable;
    has_column_privilege(Name, Text, Text, Text) -> Bool, Stable;
    has_column_privilege(Name, Text, Int2, Text) -> Bool, Stable;
    has_column_privilege(Name, Oid, Text, Text) -> Bool, Stable;
    has_column_privilege(Name, Oid, Int2, Text) -> Bool, Stable;
    has_column_privilege(Oid, Text, Text, Text) -> Bool, Stable;
    has_column_privilege(Oid, Text, Int2, Text) -> Bool, Stable;
    has_column_privilege(Oid, Oid, Text, Text) -> Bool, Stable;
    has_column_privilege(Oid, Oid, Int2, Text) -> Bool, Stable;
    has_schema_privilege(Text, Text) -> Bool, Stable;
    has_schema_privilege(Oid, Text) -> Bool, Stable;
    has_schema_privilege(Name, Text, Text) -> Bool, Stable;
    has_schema_privilege(Name, Oid, Text) -> Bool, Stable;
    has_schema_privilege(Oid, Text, Text) -> Bool, Stable;
    has_schema_privilege(Oid, Oid, Text) -> Bool, Stable;
    has_function_privilege(Text, Text) -> Bool, Stable;
    has_function_privilege(Oid, Text) -> Bool, Stable;
    has_function_privilege(Name, Text, Text) -> Bool, Stable;
    has_function_privilege(Name, Oid, Text) -> Bool, Stable;
    has_function_privilege(Oid, Text, Text) -> Bool, Stable;
    has_function_privilege(Oid, Oid, Text) -> Bool, Stable;
    has_database_privilege(Text, Text) -> Bool, Stable;
    has_database_privilege(Oid, Text) -> Bool, Stable;
    has_database_privilege(Name, Text, Text) -> Bool, Stable;
    has_database_privilege(Name, Oid, Text) -> Bool, Stable;
    has_database_privilege(Oid, Text, Text) -> Bool, Stable;
    has_database_privilege(Oid, Oid, Text) -> Bool, Stable;
    pg_has_role(Name, Text) -> Bool, Stable;
    pg_has_role(Oid, Text) -> Bool, Stable;
    pg_has_role(Name, Name, Text) -> Bool, Stable;
    pg_has_role(Name, Oid, Text) -> Bool, Stable;
    pg_has_role(Oid, Name, Text) -> Bool, Stable;
    pg_has_role(Oid, Oid, Text) -> Bool, Stable;
    pg_relation_is_updatable(RegClass, Bool) -> Int4, Stable;
    pg_column_is_updatable(RegClass, Int2, Bool) -> Bool, Stable;
    pg_index_column_has_property(RegClass, Int4, Text) -> Bool, Stable;
    _pg_index_position(Oid, Int2) -> Int4, Stable;
    pg_get_partkeydef(Oid) -> Text, Stable;
    pg_get_partition_constraintdef(Oid) -> Text, Stable;

    // No OID names an object of these kinds, but tools' queries mention the functions.
    pg_get_ruledef(Oid) -> Text, Stable;
    pg_get_ruledef(Oid, Bool) -> Text, Stable;
    pg_get_statisticsobjdef(Oid) -> Text, Stable;
    pg_get_statisticsobjdef_columns(Oid) -> Text, Stable;
    pg_opclass_is_visible(Oid) -> Bool, Stable;
    pg_opfamily_is_visible(Oid) -> Bool, Stable;
    pg_operator_is_visible(Oid) -> Bool, Stable;
    pg_statistics_obj_is_visible(Oid) -> Bool, Stable;
    pg_relation_is_publishable(RegClass) -> Bool, Stable;
}

pub(crate) async fn call(env: &Environment, name: &str, args: &[Value]) -> Result<Value> {
    // An object that a query has found in a system table is described as that table shows it, so
    // that a dump is of one instant. Names, rights and sizes are always those of now.
    let describes = name.starts_with("pg_get_") || name.ends_with("_description");
    let shown = match args.first() {
        Some(Value::Int(oid)) if describes => {
            let (oid, directory) = (*oid as Oid, env.snapshots_directory().await?);
            let is_check =
                directory.domains.iter().flat_map(|it| &it.checks).any(|it| it.oid == oid);
            Some(env.snapshots_listing().await?)
                .filter(|it| is_check || it.owner(oid).is_some() || it.routine(oid).is_some())
        }
        _ => None,
    };
    let (listing, directory) = match shown {
        Some(listing) => (listing, env.snapshots_directory().await?),
        None => (env.listing().await?, env.access.directory()),
    };
    let answer = async |listing: &Listing| {
        let mut source = Source::new(env, listing);
        source.names.directory = directory.clone();
        if name.ends_with("_size") {
            source.size(name, &args[0]).await.map(Value::from)
        } else if name.starts_with("has_") || name == "pg_has_role" {
            baton_values::meter::metered(|| source.has_privilege(name, args)).map(Value::from)
        } else {
            let described = baton_values::meter::metered(|| source.describe(name, args))?;
            source.refuse_hidden(source.hidden.get())?;
            source.unless_failed(described)
        }
    };
    listing.completing(env, [], answer).await
}

/// Of an index's column, which counts from 1.
fn property(index: &Index, number: i64, name: &str) -> Option<bool> {
    let at = usize::try_from(number - 1)
        .ok()
        .filter(|at| *at < index.parts.len() + index.include.len())?;
    let (is_tree, order) = (!index.is_inverted(), index.parts.get(at).map(|it| it.order));
    Some(match &*name.to_ascii_lowercase() {
        "asc" => !order?.descending && is_tree,
        "desc" => order?.descending && is_tree,
        "nulls_first" => order?.nulls_first && is_tree,
        "nulls_last" => !order?.nulls_first && is_tree,
        "orderable" => order.is_some() && is_tree,
        "search_array" | "search_nulls" => order.map(|_| is_tree)?,
        "returnable" => is_tree,
        "distance_orderable" => false,
        _ => return None,
    })
}

impl Source<'_> {
    /// A view is written only through its triggers.
    fn possible_writes(&self, relation: Oid, counts_triggers: bool) -> i32 {
        match self.listing.relation(relation) {
            Some(Relation::Table(_)) => UPDATE | INSERT | DELETE,
            Some(Relation::View(view)) if counts_triggers => {
                let instead = view.triggers.iter().filter(|it| it.timing == Timing::InsteadOf);
                let has = |event| instead.clone().any(|it| it.events.contains(event));
                let bits =
                    [(Events::UPDATE, UPDATE), (Events::INSERT, INSERT), (Events::DELETE, DELETE)];
                bits.into_iter().filter(|it| has(it.0)).map(|it| it.1).sum()
            }
            _ => 0,
        }
    }

    pub(super) fn is_of_other_session(&self, schema: Oid) -> bool {
        baton_catalog::Schema::is_temporary(schema)
            && self.env.access.directory().schema(schema).is_none()
    }

    pub(super) fn relation_given(&self, relation: &Value) -> Result<Oid> {
        match relation {
            Value::Int(oid) => Ok(*oid as Oid),
            name => self.listing.read(&self.env.access, name.as_str()),
        }
    }

    fn whole_relation_given(&self, relation: &Value) -> Result<Option<&Relation>> {
        let oid = self.relation_given(relation)?;
        Ok(self.listing.whole(oid).and_then(|it| it.relation(oid)))
    }

    fn describe(&self, function: &str, args: &[Value]) -> Result<Value> {
        let (listing, names) = (self.listing, &self.names);
        let (oid, text) = (|| args[0].as_int() as Oid, || args[0].as_str());
        let whole = || listing.whole(oid());
        let pretty = args.last().is_some_and(Value::is_true);
        Ok(match function {
            "to_regclass" => listing.look_up(&self.env.access, &names.name(text())?)?.into(),
            // The error is for a type of PostgreSQL's that doesn't exist here.
            "to_regtype" => match parse_type(text()) {
                Ok(Some((ty, _))) => ty.oid().into(),
                Ok(None) | Err(_) => names.look_up(Type::RegType, text())?.into(),
            },
            "to_regnamespace" => names.look_up(Type::RegNamespace, text())?.into(),
            "to_regrole" => names.look_up(Type::RegRole, text())?.into(),
            "pg_table_is_visible" => listing.is_visible(names, oid()).into(),
            "to_regproc" => names.look_up(Type::RegProc, text())?.into(),
            "to_regprocedure" => names.look_up(Type::RegProcedure, text())?.into(),
            "pg_type_is_visible" if oid() >= FIRST_USER_OID => {
                names.is_type_visible(oid() & !1).into()
            }
            "pg_type_is_visible" => match Type::from_oid(oid()) {
                Some(_) => true.into(),
                None if built_ins::INNER_TYPES.iter().any(|it| it.0 == oid()) => true.into(),
                None => names.is_type_visible(oid()).into(),
            },
            "pg_function_is_visible" => match listing.routine(oid()) {
                Some(routine) => names.is_routine_visible(routine).into(),
                None => built_ins::procedure(oid()).map(|_| true).into(),
            },
            "pg_get_functiondef" => whole()
                .and_then(|it| it.routine(oid()))
                .map(|it| self.routine_text(it))
                .transpose()?
                .into(),
            "pg_get_function_sqlbody" => whole()
                .and_then(|it| it.routine(oid()))
                .map_or(Ok(None), |it| self.standard_body_text(it))?
                .into(),
            "pg_get_function_arguments" => self.arguments_text(oid(), true).into(),
            "pg_get_function_identity_arguments" => self.arguments_text(oid(), false).into(),
            "pg_get_function_result" => self.result_text(oid()).into(),
            "pg_get_triggerdef" => {
                let spell = |(relation, trigger)| self.trigger_text(relation, trigger, pretty);
                whole().and_then(|it| it.trigger(oid())).and_then(spell).into()
            }
            "pg_collation_is_visible" => true.into(),
            "pg_my_temp_schema" => {
                names.directory.temporary.as_ref().map_or(0, |own| own.schema).into()
            }
            "pg_is_other_temp_schema" => self.is_of_other_session(oid()).into(),
            "shobj_description" if args[1].as_str() == "pg_database" => {
                names.directory.find_database(oid()).and_then(|it| it.comment.clone()).into()
            }
            "pg_relation_is_publishable" => match listing.relation(oid()) {
                Some(Relation::Table(table)) => (!table.is_temporary()).into(),
                Some(_) => false.into(),
                None => listing.index(oid()).map(|_| false).into(),
            },
            "pg_encoding_to_char" => if args[0].as_int() == UTF8 { "UTF8" } else { "" }.into(),
            "pg_char_to_encoding" if text().replace('-', "").eq_ignore_ascii_case("utf8") => {
                UTF8.into()
            }
            "pg_char_to_encoding" => (-1).into(),
            "pg_tablespace_location" => "".into(),
            "pg_get_userbyid" => match names.role(oid()) {
                Some(name) => name.into(),
                None => format!("unknown (OID={})", oid()).into(),
            },
            "row_security_active" => self.row_security_active(&args[0])?.into(),
            "pg_relation_is_updatable" => self.possible_writes(oid(), args[1].is_true()).into(),
            "pg_column_is_updatable" => {
                let writes = self.possible_writes(oid(), args[2].is_true());
                (args[1].as_int() > 0 && writes & (UPDATE | DELETE) == UPDATE | DELETE).into()
            }
            "pg_index_column_has_property" => listing
                .index(oid())
                .and_then(|(_, index)| property(index, args[1].as_int(), args[2].as_str()))
                .into(),
            "_pg_index_position" => {
                let position = |(_, index): (_, &Index)| {
                    let columns = index
                        .parts
                        .iter()
                        .map(|it| it.column())
                        .chain(index.include.iter().copied().map(Some));
                    let numbers = columns.map(|it| it.map_or(0, |at| at as i64 + 1));
                    numbers.zip(1i32..).find(|it| it.0 == args[1].as_int()).map(|it| it.1)
                };
                listing.index(oid()).and_then(position).into()
            }
            "pg_get_partkeydef" => self.partition_key_text(oid()).into(),
            "pg_get_partition_constraintdef" => self.partition_condition_text(oid()).into(),
            "pg_get_expr" if pretty || text() == "DEFAULT" || text().starts_with("FOR VALUES ") => {
                self.text_of_tree(text())?.into()
            }
            "pg_get_expr" => definitions::enclosed(self.text_of_tree(text())?).into(),
            "pg_get_indexdef" => {
                let spell = |(table, index)| match args.get(1).map_or(0, Value::as_int) {
                    0 => Some(self.index_text(table, index, pretty)),
                    number => self.index_column(table, index, usize::try_from(number - 1).ok()?),
                };
                whole().and_then(|it| it.index(oid())).and_then(spell).into()
            }
            "pg_get_constraintdef" => {
                let spell = |(table, constraint)| self.constraint_text(table, constraint, pretty);
                whole()
                    .and_then(|it| it.constraint(oid()))
                    .map_or_else(|| self.domain_check_text(oid(), pretty), spell)
                    .into()
            }
            "pg_get_viewdef" => match self.whole_relation_given(&args[0])? {
                Some(Relation::View(view)) => self.view_text(view)?.into(),
                _ => Value::Null,
            },
            "pg_get_serial_sequence" => {
                let Some(table) = self.whole_relation_given(&args[0])? else {
                    return Ok(Value::Null);
                };
                let column = column_given(table, &args[1])?.map(|at| (table.oid, at));
                let owned = self.each_sequence().filter(|sequence| sequence.owned_by == column);
                let owned = owned.min_by_key(|sequence| !self.is_identity(sequence));
                owned.map(|sequence| names.qualify(sequence.schema, &sequence.name)).into()
            }
            "obj_description" | "col_description" => {
                let (class, column) = match args.get(1) {
                    Some(Value::Int(column)) => (Some("pg_class"), *column),
                    class => (class.map(Value::as_str), 0),
                };
                let relation = whole().and_then(|it| it.owner(oid())).map(std::slice::from_ref);
                let routine = listing.shared_routine(oid()).map(std::slice::from_ref);
                let found = self
                    .comments(
                        relation.unwrap_or_default(),
                        routine.unwrap_or_default(),
                        Some(oid()),
                    )
                    .into_iter()
                    .find(|comment| {
                        (comment.object, comment.column as i64) == (oid(), column)
                            && class.is_none_or(|class| class == comment.class)
                    });
                found.map(|comment| comment.text).into()
            }
            "acldefault" => self.default_acl(text(), args[1].as_int() as Oid)?,
            _ => Value::Null,
        })
    }
}
