//! Which names are visible where, and which query each slot belongs to.

use std::ops::Range;

use baton_catalog::Declared;
use baton_values::meter::spend;
use baton_values::{FIRST_USER_OID, Oid, Result, SqlError, Text, Type, Typmod, sql_error};

use super::select::Calls;
use super::with::VisibleCte;
use super::{Binder, Output};
use crate::plan::{Expr, Op, Shape, Slot};

#[derive(Clone, Copy)]
pub(super) struct SlotInfo {
    /// How many levels were open in the query whose rows it describes.
    pub depth: usize,
    pub source: Source,
    /// Whether a name has been resolved to it.
    pub named: bool,
}

impl SlotInfo {
    /// Whether a subquery that reads it is correlated.
    pub fn is_of_row(self) -> bool {
        self.source != Source::Other
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// Something in FROM.
    Input,
    Aggregate,
    Window,
    SetFunction,
    Other,
}

/// The clause that is being bound.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Place {
    /// The select list, ORDER BY or DISTINCT ON.
    #[default]
    Select,
    Having,
    WindowDefinition,
    GroupBy,
    /// The one row of an INSERT's VALUES.
    SingleRow,
    /// Any other clause of a query, by its name in error messages.
    Clause(&'static str),
    /// An expression in the schema, likewise.
    Schema(&'static str),
}

impl Place {
    pub fn name(self) -> &'static str {
        match self {
            Place::Select => "SELECT",
            Place::Having => "HAVING",
            Place::WindowDefinition => "window definitions",
            Place::GroupBy => "GROUP BY",
            Place::SingleRow => "VALUES",
            Place::Clause(name) | Place::Schema(name) => name,
        }
    }
}

/// One query, or one WITH list.
#[derive(Default)]
pub(super) struct Level {
    pub items: Vec<Item>,
    /// The items before this one are out of sight, as the tables outside a join are from its ON.
    pub first_visible: usize,
    /// A new item may share its name with those before this one, as it may within an aliased join.
    pub first_rival: usize,
    /// The first slot of the innermost outer join around the item that is being bound, or zero.
    pub outer_join_start: usize,
    pub ctes: Vec<VisibleCte>,
    /// It starts text from the schema, such as a view, which sees nothing of the levels outside.
    pub is_stored_text: bool,
    pub place: Place,
    pub calls: Calls,
}

/// A table, subquery or join in FROM.
#[derive(Clone)]
pub(super) struct Item {
    pub name: Option<Text>,
    /// The relation and its schema, if it is one.
    pub relation: Option<(Oid, Oid)>,
    pub columns: Vec<Output>,
    /// A relation's own columns, if `columns` are renamed or are those that stored text knew.
    pub columns_now: Option<Vec<Output>>,
    /// Its columns can be named only with its name, as beneath a join with USING.
    pub qualified_only: bool,
    /// What its own name stands for, if it is a function that gives a value of a named type.
    pub whole: Option<Expr>,
    pub has_alias: bool,
    /// It is the alias of a join.
    pub is_join: bool,
    /// A slot that is NULL just when an outer join made up the row.
    pub presence: Option<Slot>,
    /// Where the system column `xmax` is, if the row is one that an INSERT returns.
    pub xmax: Option<Slot>,
    /// The slots that were made while it was bound.
    pub slots: Range<usize>,
}

impl Item {
    pub fn new(name: Option<Text>, columns: Vec<Output>) -> Self {
        Self {
            name,
            relation: None,
            columns,
            columns_now: None,
            qualified_only: false,
            whole: None,
            has_alias: false,
            is_join: false,
            presence: None,
            xmax: None,
            slots: 0..0,
        }
    }

    fn unless_absent(&self, expr: Expr) -> Expr {
        let Some(presence) = self.presence else { return expr };
        let (ty, declared) = (expr.ty, expr.declared());
        let args = vec![Expr::slot(presence, Type::Bool), expr, Expr::null(ty)];
        Expr::apply(Op::Case, args, ty).declared_as(declared)
    }
}

/// The one column of this name among the items, if there is any.
pub(super) fn column_among<'i>(
    items: impl IntoIterator<Item = &'i Item>,
    name: &str,
) -> Result<Option<&'i Output>> {
    let columns = items.into_iter().flat_map(|item| &item.columns).inspect(|_| spend(1));
    let mut found = columns.filter(|column| column.name == name);
    match (found.next(), found.next()) {
        (column, None) => Ok(column),
        _ => Err(sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")),
    }
}

impl Binder<'_, '_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("binding happens within a level")
    }

    pub(super) fn in_level<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level::default());
        let bound = self.nested(bind);
        self.levels.pop();
        bound
    }

    /// Binds text from the schema, which sees no name or parameter of the statement.
    pub(super) fn in_stored_text<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = (self.parameters.take(), std::mem::take(&mut self.takes_rows_apart));
        let bound = self.in_level(|binder| {
            binder.level().is_stored_text = true;
            bind(binder)
        });
        (self.parameters, self.takes_rows_apart) = outer;
        bound
    }

    pub(super) fn is_in_stored_text(&self) -> bool {
        self.levels.iter().any(|level| level.is_stored_text)
    }

    pub(super) fn in_place<T>(&mut self, place: Place, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.level().place, place);
        let bound = bind(self);
        self.level().place = outer;
        bound
    }

    /// Binds with this level's items before `first` out of sight.
    pub(super) fn seeing_from<T>(&mut self, first: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.level().first_visible, first);
        let bound = bind(self);
        self.level().first_visible = outer;
        bound
    }

    /// The positions of the levels that are in sight, innermost first.
    pub(super) fn visible_levels(&self) -> impl Iterator<Item = usize> + use<> {
        let first = self.levels.iter().rposition(|level| level.is_stored_text).unwrap_or(0);
        (first..self.levels.len()).rev()
    }

    fn visible_items(&self, level: usize) -> &[Item] {
        let level = &self.levels[level];
        spend(level.items.len());
        level.items.get(level.first_visible..).unwrap_or_default()
    }

    pub(super) fn new_slot(&mut self, source: Source) -> Slot {
        spend(4);
        self.slots.push(SlotInfo { depth: self.levels.len(), source, named: false });
        Slot(self.slots.len() - 1)
    }

    /// Whether `slot` belongs to this query, and not to one around it.
    pub(super) fn is_local(&self, slot: Slot) -> bool {
        self.slots[slot.0].depth >= self.levels.len()
    }

    pub(super) fn reads_local(&self, expr: &Expr, source: Source) -> bool {
        expr.reads(|slot| self.is_local(slot) && self.slots[slot.0].source == source)
    }

    pub(super) fn add_item(&mut self, item: Item) -> Result<()> {
        let clashes = |other: &Item| match (item.relation, other.relation) {
            (Some(own), Some(other)) if own.1 != other.1 => false,
            _ => item.name.is_some() && item.name == other.name,
        };
        spend(self.level().items.len());
        let first_rival = self.level().first_rival;
        if !self.is_replaying() && self.level().items[first_rival..].iter().any(clashes) {
            let name = item.name.unwrap_or_default();
            return Err(sql_error!(
                DUPLICATE_ALIAS,
                "table name \"{name}\" specified more than once"
            ));
        }
        self.level().items.push(item);
        Ok(())
    }

    /// `schema.table` passes over an alias of that name, unless nothing else could be meant.
    fn find_item(&self, schema: Option<&str>, name: &str) -> Result<Option<&Item>> {
        let is_strict = schema.is_some() && !self.has_loose_schemas();
        match self.find_among(schema, name, |item| !(is_strict && item.has_alias))? {
            None if is_strict => self.find_among(schema, name, |_| true),
            found => Ok(found),
        }
    }

    fn find_among(
        &self,
        schema: Option<&str>,
        name: &str,
        counts: impl Fn(&Item) -> bool,
    ) -> Result<Option<&Item>> {
        let is_in = |(relation, its_schema): (Oid, Oid), schema: &str| {
            self.was_in_schema(relation, schema)
                .unwrap_or_else(|| self.env.access().directory().schema_name(its_schema) == schema)
        };
        for level in self.visible_levels() {
            let mut found = self.visible_items(level).iter().filter(|item| {
                item.name.as_deref() == Some(name)
                    && counts(item)
                    && schema.is_none_or(|schema| item.relation.is_some_and(|it| is_in(it, schema)))
            });
            match (found.next(), found.next()) {
                (None, _) => {}
                (item, None) => return Ok(item),
                _ => {
                    return Err(sql_error!(
                        AMBIGUOUS_ALIAS,
                        "table reference \"{name}\" is ambiguous"
                    ));
                }
            }
        }
        Ok(None)
    }

    /// The item that `qualifier` (`table`, `schema.table` or `database.schema.table`) names.
    pub(super) fn item(&self, qualifier: &[Text]) -> Result<&Item> {
        let (schema, name) = match qualifier {
            [name] => (None, name),
            [schema, name] => (Some(schema.as_str()), name),
            // A stored text must also serve a database of another name.
            [_, _, _] if self.is_recording() => {
                return Err(SqlError::unsupported("the database's name in a stored column's name"));
            }
            _ => {
                let directory = self.env.access().directory();
                baton_syntax::Name::from_parts(Some(directory.database_name()), qualifier)?;
                return self.item(&qualifier[1..]);
            }
        };
        self.find_item(schema, name)?.ok_or_else(|| {
            sql_error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"")
        })
    }

    /// Resolves `column`, `table.column` or `schema.table.column`.
    pub(super) fn column(&mut self, names: &[Text]) -> Result<Output> {
        let (name, qualifier) = names.split_last().expect("a name has a part");
        let output = match self.find_column(qualifier, name)? {
            Some(output) => output,
            None => self.implicit_column(qualifier, name)?,
        };
        self.require_filled(&output)?;
        self.mark_named(&output.expr);
        Ok(output)
    }

    /// A null there would read as PostgreSQL's null. A view that an earlier release stored still opens.
    fn require_filled(&self, column: &Output) -> Result<()> {
        let Some((oid @ ..FIRST_USER_OID, at)) = column.origin else { return Ok(()) };
        match self.env.access().catalog().virtual_tables().iter().find(|it| it.oid == oid) {
            Some(table) if table.unfilled.contains(&at) && !self.is_replaying() => {
                let name = &table.columns[at].name;
                Err(SqlError::unsupported(format!("the column {name} of {}", table.name)))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn mark_named(&mut self, expr: &Expr) {
        expr.each_slot(|slot| self.slots[slot.0].named = true);
    }

    fn find_column(&self, qualifier: &[Text], name: &str) -> Result<Option<Output>> {
        if !qualifier.is_empty() {
            return Ok(column_among([self.item(qualifier)?], name)?.cloned());
        }
        for level in self.visible_levels() {
            if let Some(found) = self.unqualified_column(level, name)? {
                return Ok(Some(found.clone()));
            }
        }
        Ok(None)
    }

    pub(super) fn unqualified_column(&self, level: usize, name: &str) -> Result<Option<&Output>> {
        column_among(self.visible_items(level).iter().filter(|item| !item.qualified_only), name)
    }

    /// A system column, or an item's whole row.
    fn implicit_column(&mut self, qualifier: &[Text], name: &Text) -> Result<Output> {
        let owner = match qualifier {
            [] => self.owner_of_system_column(name)?,
            _ => Some(self.item(qualifier)?),
        };
        let expr = match (name.as_str(), owner) {
            ("tableoid", Some(item @ Item { relation: Some((oid, _)), .. })) => {
                let parent =
                    self.found_table(*oid).and_then(|it| Some((it, it.partitioning.as_ref()?)));
                let expr = item.unless_absent(match parent {
                    None => Expr::constant(*oid, Type::Oid),
                    Some((table, by)) => {
                        let key =
                            item.columns.iter().find(|it| it.origin == Some((*oid, by.column)));
                        // Stored text sees only the columns that it names.
                        let unseen = Expr::slot(
                            Slot(item.slots.start + by.column),
                            table.columns[by.column].ty,
                        );
                        self.partition_oid(
                            by,
                            Slot(item.slots.start),
                            key.map_or(&unseen, |it| &it.expr),
                        )
                    }
                });
                let slots = item.slots.clone();
                self.mark_system_column(*oid, slots.clone());
                self.note_needed_whole(slots);
                expr
            }
            ("xmax", Some(&Item { xmax: Some(slot), .. })) => Expr::slot(slot, Type::Xid),
            ("ctid" | "xmin" | "xmax" | "cmin" | "cmax", Some(Item { relation: Some(_), .. })) => {
                return Err(SqlError::unsupported(format!("the system column {name}")));
            }
            _ if qualifier.is_empty() && self.find_item(None, name)?.is_some() => {
                self.whole_row(std::slice::from_ref(name))?
            }
            _ => {
                if !qualifier.is_empty() && self.has_function_of_a_row(name)? {
                    return Err(SqlError::unsupported("calling a function as if it were a column")
                        .with_hint(format!("Write {name}({}).", qualifier.join("."))));
                }
                return Err(match qualifier.last() {
                    Some(table) => {
                        sql_error!(UNDEFINED_COLUMN, "column {table}.{name} does not exist")
                    }
                    None => sql_error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
                });
            }
        };
        Ok(Output { name: name.clone(), expr, origin: None })
    }

    /// The relation whose system column a bare name would be.
    fn owner_of_system_column(&self, name: &str) -> Result<Option<&Item>> {
        for level in self.visible_levels() {
            let mut relations = self.visible_items(level).iter().filter(|it| it.relation.is_some());
            match (relations.next(), relations.next()) {
                (None, _) => {}
                (_, Some(_)) if name == "tableoid" => {
                    return Err(sql_error!(
                        AMBIGUOUS_COLUMN,
                        "column reference \"{name}\" is ambiguous"
                    ));
                }
                (first, _) => return Ok(first),
            }
        }
        Ok(None)
    }

    pub(super) fn whole_row(&mut self, qualifier: &[Text]) -> Result<Expr> {
        let mut item = self.item(qualifier)?.clone();
        if let Some(value) = item.whole.take_if(|it| !matches!(it.ty, Type::Composite(_))) {
            return Ok(value);
        }
        let mut columns = self.whole_row_columns(&mut item);
        // A function's value has the fields of its type, whatever the text calls them or knew of them.
        if let Some(fields) = item.whole.as_ref().map(|value| self.fields(value)).transpose()?
            && !self.takes_rows_apart
            && (columns.iter().any(super::stored::is_dropped)
                || !fields.iter().map(|it| &it.name).eq(columns.iter().map(|it| &it.name)))
        {
            columns = fields;
        }
        let fields = columns.into_iter().map(|column| (column.name, column.expr)).collect();
        let mut row = self.record(Op::WholeRow, fields);
        if let Some((relation @ FIRST_USER_OID.., _)) = item.relation
            && !self.takes_rows_apart
            && self.has_row_types()
            && self
                .find_row_type(relation)?
                .is_some_and(|it| self.shape_of(&row).as_ref() == Some(&it.shape))
        {
            row = row.declared_as(Type::Composite(relation).into());
        }
        // A function's NULL has become a row of NULLs.
        if let Some(value) = &item.whole {
            row = row.declared_as(value.ty.into());
        }
        let row = item.unless_absent(row);
        self.mark_named(&row);
        Ok(row)
    }

    /// The columns that `*` stands for.
    pub(super) fn all_columns(&self) -> Vec<Output> {
        let items = self.visible_items(self.levels.len() - 1).iter();
        items.filter(|item| !item.qualified_only).flat_map(|item| item.columns.clone()).collect()
    }

    fn record(&mut self, op: fn(Shape) -> Op, fields: Vec<(Text, Expr)>) -> Expr {
        let shape: Shape = fields.iter().map(|(name, expr)| (name.clone(), expr.ty)).collect();
        let declared = Vec::from_iter(fields.iter().map(|(_, expr)| expr.declared()));
        let typmod = self.shape_typmod(&shape, &declared);
        let fields = fields.into_iter().map(|(_, expr)| expr).collect();
        Expr::apply(op(shape), fields, Type::Record).with_typmod(typmod)
    }

    /// `ROW(...)`, whose fields are called `f1`, `f2` and so on.
    pub(super) fn row(&mut self, fields: Vec<Expr>) -> Expr {
        let named = (1..).zip(fields).map(|(number, expr)| (format!("f{number}").into(), expr));
        self.record(Op::Row, named.collect())
    }

    /// The types of the fields of a `record`, with their domains. There are none if its shape is unknown.
    pub(super) fn declared_fields(&self, record: &Expr) -> &[Declared] {
        let at = usize::try_from(record.typmod).ok().filter(|_| record.ty == Type::Record);
        at.and_then(|at| self.shapes.get(at)).map_or(&[], |(_, fields)| fields)
    }

    /// `declared` gives the fields their domains, and may be empty.
    pub(super) fn shape_typmod(&mut self, shape: &Shape, declared: &[Declared]) -> Typmod {
        spend(self.shapes.len() + shape.len());
        let field = |at: usize| declared.get(at).map_or(shape[at].1.into(), |it| it.unmodified());
        let shape = (shape.clone(), (0..shape.len()).map(field).collect());
        let at = self.shapes.iter().position(|known| *known == shape).unwrap_or_else(|| {
            self.shapes.push(shape);
            self.shapes.len() - 1
        });
        at as Typmod
    }
}
