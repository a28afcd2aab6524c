//! The catalogs of relations and their parts.

use baton_catalog::{
    Column, ColumnDefault, Deferral, Header, Identity, Index, IndexKind, IndexState, Key,
    OperatorClass, Privileges, ReferentialAction, Relation, Sequence, Table,
};
use baton_values::{Oid, Result, Type};

use super::directory::{HEAP, index_method};
use super::listing::{Constraint, columns_of};
use super::publications::identity_letter;
use super::table::{Output, array, is_shared, is_view, row, set, vector};
use super::{Source, types};

/// Columns' defaults have no OIDs of their own, so they are numbered from here as they are listed.
const FIRST_DEFAULT: Oid = 1 << 31;

/// PostgreSQL enforces foreign keys by triggers, so tools look for them only where this is true.
fn has_triggers(table: &Table) -> bool {
    !table.triggers.is_empty() || !table.foreign_keys.is_empty() || !table.referenced_by.is_empty()
}

/// The columns of an index, as if it were a table.
fn index_columns(table: &Table, index: &Index) -> Vec<Column> {
    let copy = |&at: &usize| {
        let column = &table.columns[at];
        Column { collation: column.collation, ..Column::of(&column.name, column.declared()) }
    };
    let parts = index.parts.iter().map(|part| {
        let column = match &part.key {
            Key::Column(at) => copy(at),
            Key::Expression { ty, .. } => Column::new("expr", *ty),
        };
        Column { collation: part.collation.or(column.collation), ..column }
    });
    parts.chain(index.include.iter().map(copy)).collect()
}

fn numbers(columns: &[usize]) -> baton_values::Value {
    array(columns.iter().map(|at| at + 1))
}

fn action_code(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "a",
        ReferentialAction::Restrict => "r",
        ReferentialAction::Cascade => "c",
        ReferentialAction::SetNull | ReferentialAction::SetNullIn(_) => "n",
        ReferentialAction::SetDefault | ReferentialAction::SetDefaultIn(_) => "d",
    }
}

pub(super) fn row_type(relation: &Relation) -> Option<Oid> {
    match relation {
        Relation::Sequence(_) => None,
        // No value has this type. No built-in type has its OID, and tools take a higher one for a user's.
        Relation::Virtual(_) => Some(relation.oid),
        _ => Some(Type::Composite(relation.oid).oid()),
    }
}

impl Source<'_> {
    pub(super) fn classes(&self, surveys: &[baton_catalog::Survey], out: &mut Output) {
        for relation in self.scope {
            let Header { oid, schema, name, owner, .. } = &**relation;
            row!(out, oid = *oid, relname = name, relnamespace = *schema, relowner = *owner);
            set!(
                out,
                relnatts = self.listing.width(relation),
                relacl = self.relation_acl(relation)
            );
            let persistence = if relation.is_temporary() { "t" } else { "p" };
            set!(out, relpersistence = persistence);
            set!(out, reltype = row_type(relation).unwrap_or(0));
            match relation {
                Relation::Table(table) => {
                    set!(
                        out,
                        relkind = "r",
                        relam = HEAP,
                        relfilenode = *oid,
                        relreplident = identity_letter(table)
                    );
                    set!(
                        out,
                        relchecks = table.checks.len(),
                        relhasindex = !table.indexes.is_empty()
                    );
                    set!(out, relhastriggers = has_triggers(table));
                    set!(out, relrowsecurity = table.security.is_enabled);
                    set!(out, relforcerowsecurity = table.security.is_forced);
                    set!(out, relispartition = table.partition_of.is_some());
                    set!(out, relpartbound = self.bound_text(table));
                    if let Some(by) = &table.partitioning {
                        set!(out, relkind = "p", relam = 0, relfilenode = 0);
                        set!(out, relhassubclass = !by.partitions.is_empty());
                    }
                    if let Some(survey) = super::samples::survey_of(surveys, table) {
                        let rows = super::samples::float4(survey.rows);
                        set!(out, reltuples = rows, relpages = survey.leaves as i32);
                    }
                }
                Relation::View(view) => set!(
                    out,
                    relkind = "v",
                    relhasrules = true,
                    reloptions = view_options(view),
                    relhastriggers = !view.triggers.is_empty()
                ),
                Relation::Sequence(_) => set!(out, relkind = "S", relfilenode = *oid),
                Relation::Virtual(it) if is_view(it) => set!(out, relkind = "v"),
                Relation::Virtual(it) => {
                    set!(out, relkind = "r", relam = HEAP, relisshared = is_shared(it))
                }
                Relation::Composite(_) => set!(out, relkind = "c"),
            }
            for index in relation.indexes() {
                row!(out, oid = index.oid, relname = &index.name, relnamespace = *schema);
                set!(out, relowner = *owner, relkind = "i", relfilenode = index.oid);
                set!(out, relam = index_method(index.is_inverted()));
                set!(out, relnatts = index.parts.len() + index.include.len());
                set!(out, relpersistence = persistence);
                if let Relation::Table(table) = relation {
                    set!(out, relispartition = table.origin_of(index.oid).is_some());
                    if table.partitioning.is_some() {
                        set!(out, relkind = "I", relfilenode = 0);
                        set!(
                            out,
                            relhassubclass = self.listing.partition_family(index.oid).len() > 1
                        );
                    }
                }
            }
        }
    }

    pub(super) fn attributes(&self, out: &mut Output) {
        for relation in self.scope {
            self.attributes_of(relation.oid, &columns_of(relation), out);
        }
        for (table, index) in self.each_index() {
            self.attributes_of(index.oid, &index_columns(table, index), out);
        }
    }

    fn attributes_of(&self, relation: Oid, columns: &[Column], out: &mut Output) {
        let header = self.listing.relation(relation);
        let is_inherited = matches!(header, Some(Relation::Table(it)) if it.partition_of.is_some());
        for (number, column) in (1..).zip(columns) {
            let (ty, layout) = (column.ty, types::Layout::of(column.ty));
            row!(out, attrelid = relation, attnum = number, attlen = ty.length());
            set!(
                out,
                attbyval = layout.by_value,
                attalign = layout.align,
                attstorage = layout.storage
            );
            if column.dropped {
                set!(out, attname = format!("........pg.dropped.{number}........"));
                set!(out, attisdropped = true, atttypmod = -1);
                continue;
            }
            let identity = column.identity().map_or("", |identity| match identity {
                Identity::Always => "a",
                Identity::ByDefault => "d",
            });
            set!(out, attislocal = !is_inherited, attinhcount = i32::from(is_inherited));
            set!(out, attname = &column.name, atttypid = column.declared().oid());
            set!(out, atttypmod = column.declared().own_typmod());
            set!(out, attndims = i32::from(matches!(ty, Type::Array(_))));
            set!(out, attnotnull = column.not_null, attcollation = self.collation_of(column));
            set!(out, attacl = header.and_then(|it| self.column_acl(it, number as usize - 1)));
            set!(out, attoptions = column.reservable.then(|| array(["reservable=true"])));
            set!(out, atthasdef = column.default.is_some() && identity.is_empty());
            set!(
                out,
                attidentity = identity,
                attgenerated = if column.is_generated() { "s" } else { "" }
            );
        }
    }

    /// Each default with its OID, table and column number.
    pub(super) fn numbered_defaults(
        &self,
    ) -> impl Iterator<Item = (Oid, (&Table, usize, &ColumnDefault))> {
        self.each_table().flat_map(move |table| {
            let columns = table.live_columns().filter(|(_, column)| column.identity().is_none());
            columns.filter_map(move |(at, column)| {
                let oid = FIRST_DEFAULT + self.listing.column_number(table.oid, at) as Oid;
                Some((oid, (table, at + 1, column.default.as_ref()?)))
            })
        })
    }

    pub(super) fn defaults(&self, out: &mut Output) {
        for (oid, (table, number, default)) in self.numbered_defaults() {
            row!(
                out,
                oid = oid,
                adrelid = table.oid,
                adnum = number,
                adbin = self.tree(|| self.default_text(table, default))
            );
        }
    }

    pub(super) fn indexes(&self, out: &mut Output) {
        for (table, index) in self.each_index() {
            let (parts, columns) = (&index.parts, index_columns(table, index));
            let keys = parts.iter().map(|part| part.column().map_or(0, |at| at + 1));
            let option = |order: baton_values::SortOrder| {
                i32::from(order.descending) + 2 * i32::from(order.nulls_first)
            };
            let classes = parts.iter().zip(&columns).map(|(part, column)| {
                let implied = if column.ty == Type::Jsonb {
                    OperatorClass::Jsonb
                } else {
                    OperatorClass::Array
                };
                let class = part.class.or(index.is_inverted().then_some(implied));
                class.map_or_else(|| types::operator_class(column.ty), types::named_class)
            });
            let expressions = parts.iter().filter_map(|part| match &part.key {
                Key::Expression { sql, .. } => Some(self.expression_text(table, sql)),
                Key::Column(_) => None,
            });
            let expressions = || expressions.collect::<Vec<_>>().join(", ");
            row!(
                out,
                indexrelid = index.oid,
                indrelid = table.oid,
                indnatts = columns.len(),
                indnkeyatts = parts.len(),
                indisunique = index.is_unique(),
                indnullsnotdistinct = !index.nulls_distinct,
                indisreplident = table.publishing.index == Some(index.oid),
                indisprimary = index.kind == IndexKind::PrimaryKey,
                indisvalid = index.state == IndexState::Ready && self.is_complete(table, index),
                indisready = matches!(index.state, IndexState::Building | IndexState::Ready),
                indislive = index.state != IndexState::Abandoned,
                indkey = vector(keys.chain(index.include.iter().map(|at| at + 1))),
                indcollation =
                    vector(columns[..parts.len()].iter().map(|it| self.collation_of(it))),
                indclass = vector(classes),
                indoption = vector(parts.iter().map(|part| option(part.order))),
                indexprs = self.tree(|| index.has_expression().then(expressions)),
                indpred =
                    self.tree(|| Some(self.expression_text(table, index.predicate.as_ref()?))),
            );
        }
    }

    pub(super) fn constraints(&self, out: &mut Output) {
        self.domain_constraints(out);
        for (table, constraint) in self.each_constraint() {
            row!(out, oid = constraint.oid(), conname = constraint.name(), conrelid = table.oid);
            set!(out, connamespace = table.schema, conkey = numbers(&constraint.columns()));
            set!(
                out,
                confupdtype = " ",
                confdeltype = " ",
                confmatchtype = " ",
                connoinherit = true
            );
            // The constraint of an index or of a trigger has the OID after theirs.
            if let Some(origin) = table.origin_of(constraint.oid() & !1) {
                set!(out, conislocal = false, coninhcount = 1);
                if !matches!(constraint, Constraint::Check(_)) {
                    set!(out, conparentid = origin | constraint.oid() & 1);
                }
            }
            match constraint {
                Constraint::Key(index) => {
                    let kind = if index.kind == IndexKind::PrimaryKey { "p" } else { "u" };
                    set!(out, contype = kind, conindid = index.oid, convalidated = true);
                }
                Constraint::Check(check) => {
                    set!(
                        out,
                        contype = "c",
                        conbin = self.tree(|| Some(self.expression_text(table, &check.expression))),
                        connoinherit = false
                    );
                    set!(out, convalidated = check.validated);
                }
                Constraint::Trigger(trigger) => set!(
                    out,
                    contype = "t",
                    condeferrable = trigger.deferral != Some(Deferral::NotDeferrable),
                    condeferred = trigger.deferral == Some(Deferral::InitiallyDeferred),
                    convalidated = true,
                    conkey = baton_values::Value::Null,
                ),
                Constraint::Foreign(key) => set!(
                    out,
                    contype = "f",
                    condeferrable = key.deferral != Deferral::NotDeferrable,
                    condeferred = key.deferral == Deferral::InitiallyDeferred,
                    convalidated = key.validated,
                    conindid = key.parent_index,
                    confrelid = key.parent,
                    confkey = numbers(&key.parent_columns),
                    confupdtype = action_code(key.on_update),
                    confdeltype = action_code(key.on_delete),
                    confdelsetcols = key.columns_set_on_delete().map(|set| numbers(&set)),
                    confmatchtype = if key.match_full { "f" } else { "s" },
                ),
            }
        }
    }

    pub(super) fn sequences(&self, out: &mut Output) {
        for sequence in self.each_sequence() {
            let Sequence { ty, start, increment, min, max, cycle, cache, .. } = *sequence;
            row!(out, seqrelid = sequence.oid, seqtypid = ty.oid(), seqstart = start);
            set!(out, seqincrement = increment, seqmin = min, seqmax = max, seqcycle = cycle);
            set!(out, seqcache = cache.unwrap_or(1));
        }
    }

    /// A view's rule has the OID after the view's.
    pub(super) fn rules(&self, out: &mut Output) {
        for view in self.each_view() {
            row!(out, oid = view.oid + 1, ev_class = view.oid);
        }
    }

    pub(super) fn is_identity(&self, sequence: &Sequence) -> bool {
        // An identity column may own another sequence too, from when it was a serial.
        let default = |(table, at): (Oid, usize)| {
            self.listing.whole(table)?.table(table)?.columns[at].default.as_ref()
        };
        matches!(sequence.owned_by.and_then(default),
            Some(ColumnDefault::Sequence { sequence: own, identity: Some(_) }) if *own == sequence.oid)
    }

    pub(super) fn table_summaries(&self, out: &mut Output) {
        for relation in self.scope {
            let has_triggers = match relation {
                Relation::Table(table) => has_triggers(table),
                Relation::Virtual(it) if !is_view(it) => false,
                _ => continue,
            };
            row!(out, schemaname = self.names.schema(relation.schema), tablename = &relation.name);
            set!(out, tableowner = self.names.role(relation.owner), hastriggers = has_triggers);
            set!(out, hasindexes = !relation.indexes().is_empty());
            set!(
                out,
                rowsecurity = matches!(relation, Relation::Table(it) if it.security.is_enabled)
            );
        }
    }

    pub(super) fn view_summaries(&self, out: &mut Output) -> Result<()> {
        for view in
            self.scope.iter().filter(|it| matches!(it, Relation::Virtual(it) if is_view(it)))
        {
            row!(out, schemaname = self.names.schema(view.schema), viewname = &view.name);
            set!(out, viewowner = self.names.role(view.owner));
        }
        for view in self.each_view() {
            row!(out, schemaname = self.names.schema(view.schema), viewname = &view.name);
            set!(out, viewowner = self.names.role(view.owner), definition = self.view_text(view)?);
        }
        Ok(())
    }

    pub(super) fn index_summaries(&self, out: &mut Output) {
        for (table, index) in self.each_index() {
            row!(out, schemaname = self.names.schema(table.schema), tablename = &table.name);
            set!(out, indexname = &index.name, indexdef = self.index_text(table, index, false));
        }
    }

    pub(super) async fn sequence_summaries(&self, out: &mut Output) -> Result<()> {
        for sequence in self.each_sequence() {
            let Sequence { ty, start, increment, min, max, cycle, cache, .. } = *sequence;
            let mut is_readable = false;
            self.step(|| {
                row!(out, schemaname = self.names.schema(sequence.schema));
                set!(out, sequencename = &sequence.name, data_type = ty.oid());
                set!(out, sequenceowner = self.names.role(sequence.owner));
                set!(out, start_value = start, min_value = min, max_value = max, cycle = cycle);
                set!(out, increment_by = increment, cache_size = cache.unwrap_or(1));
                is_readable = self.may_any(Privileges::SELECT | Privileges::USAGE, sequence);
            })
            .await?;
            if is_readable {
                let state = self.env.sequence_state(sequence).await?.filter(|it| it.is_called);
                set!(out, last_value = state.map(|state| state.last_value));
            }
        }
        Ok(())
    }
}

fn view_options(view: &baton_catalog::View) -> Option<baton_values::Value> {
    let all = [
        (view.security_barrier, "security_barrier=true"),
        (view.security_invoker, "security_invoker=true"),
    ];
    let set = Vec::from_iter(all.into_iter().filter_map(|(is_on, text)| is_on.then_some(text)));
    (!set.is_empty()).then(|| array(set))
}
