//! A table of the source's matched with the target's, and the statements that write to it.

use std::collections::BTreeMap;

use baton_pgoutput::{Datum, Oid};
use bytes::BufMut;

use crate::Result;
use crate::catalog::{Column, Kind, Listed, Shape, Type};
use crate::client::{Connection, Parameter};
use crate::failure::stop;
use crate::pairs::Pairs;
use crate::rights::Owner;
use crate::sql::{Name, list, literal, quote};

/// A table as the source has it, or had it at some point of the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Described {
    pub oid: Oid,
    pub name: Name,
    /// A column has an alias only if no more than that is known of its type.
    pub columns: Vec<Column>,
    /// The OIDs of the columns' types, if the stream has described it.
    pub types: Option<Vec<Oid>>,
    /// The columns by which changes name their rows. `None` if they have the whole old row.
    pub key: Option<Vec<usize>>,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub oid: Oid,
    pub name: Name,
    /// The target's, in the source's order.
    pub columns: Vec<Column>,
    /// Empty if rows can only be told apart by all of their values.
    pub key: Vec<usize>,
    /// The key is the target's own. It finds a row there, but the source's rows may share it within a transaction.
    pub has_whole_rows: bool,
    /// Whether rows with different keys can clash.
    pub has_other_keys: bool,
    pub owner: Owner,
}

/// What a statement does to each of its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Action {
    Delete,
    /// Sets these columns.
    Update(Vec<usize>),
    /// Deletes the row, and inserts one with these columns changed. The old key follows the new row.
    Replace(Vec<usize>),
    Insert,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Each column's values are one array.
    Sets,
    /// Each row has its own statement, which no array limits in size.
    Singly,
}

pub struct Statement {
    pub sql: String,
    pub parameters: Vec<Parameter>,
    /// How many rows it must find, if that is known.
    pub rows: Option<u64>,
    /// Names its work in an error.
    pub subject: String,
    /// Whose code it may call.
    pub owner: Option<Owner>,
}

impl Statement {
    pub fn plain(sql: impl Into<String>, subject: impl Into<String>) -> Self {
        Self {
            sql: sql.into(),
            parameters: Vec::new(),
            rows: None,
            subject: subject.into(),
            owner: None,
        }
    }
}

pub type Row<'a> = Vec<Datum<'a>>;

/// All tables of both sides.
pub struct Shapes {
    pub source: BTreeMap<Name, Shape>,
    pub target: BTreeMap<Name, Shape>,
}

impl Shapes {
    /// The source must be read at the snapshot at which its tables are listed.
    pub async fn read(source: &mut Connection, target: &mut Connection) -> Result<Self> {
        let (mut source, target) =
            futures::try_join!(Shape::read_all(source), Shape::read_all(target))?;
        // The source's domains are known here, so the modifiers must agree.
        source.values_mut().flat_map(|it| &mut it.columns).for_each(|it| it.alias = None);
        Ok(Self { source, target })
    }

    /// The tables and columns that are `text` only on the source.
    pub fn stand_ins(&self) -> Vec<(Name, String)> {
        let mut found = Vec::new();
        for (table, shape) in &self.target {
            let theirs = self.source.get(table).map_or(&[][..], |it| &it.columns);
            for own in shape.columns.iter().filter(|it| !it.ty.holds(&Type::text())) {
                let is_text = theirs.iter().any(|it| it.name == own.name && it.ty == Type::text());
                found.extend(is_text.then(|| (table.clone(), own.name.clone())));
            }
        }
        found
    }

    pub fn admit(&mut self, stand_ins: &[(Name, String)]) {
        self.target.iter_mut().for_each(|(name, shape)| shape.admit(name, stand_ins));
    }

    /// The values of `target_oid` and `columns` in the record, which pair a table and its columns by their names.
    pub fn pairing(&self, name: &Name) -> String {
        let Some(target) = self.target.get(name) else { return "NULL, NULL".into() };
        format!("{}, {}", target.oid, literal(Pairs::by_name(&self.source[name], target)))
    }

    /// Who runs the table's code on the source, and on the target.
    pub fn owners(&self, table: &Table) -> [&Owner; 2] {
        [&self.source, &self.target].map(|side| &side[&table.name].owner)
    }

    pub fn table(&self, Listed { oid, name, .. }: &Listed) -> Result<Table> {
        let columns = self.source[name].columns.clone();
        Table::new(
            &Described { oid: *oid, name: name.clone(), columns, types: None, key: None },
            self.target.get(name),
        )
    }
}

fn array<'a>(count: usize, values: impl Iterator<Item = Datum<'a>>) -> Parameter {
    const TEXT: u32 = 25;
    let mut array = [1, 1, TEXT, count as u32, 1].map(u32::to_be_bytes).concat();
    for value in values.map(text) {
        array.put_i32(value.map_or(-1, |text| text.len() as i32));
        array.put_slice(value.unwrap_or_default());
    }
    Parameter::Binary(array)
}

fn text(value: Datum<'_>) -> Option<&[u8]> {
    match value {
        Datum::Null => None,
        Datum::Text(text) => Some(text),
        Datum::Unchanged => unreachable!("no statement is given a column that is unchanged"),
    }
}

impl Table {
    /// Fails with the difference, unless the target's table can take the source's rows. It may have further
    /// columns and wider types, so that those can be added there first.
    pub fn new(source: &Described, target: Option<&Shape>) -> Result<Self> {
        let name = source.name.clone();
        let Some(target) = target else { stop!("the target has no table {name}") };
        let (mut columns, mut differences) = (Vec::new(), Vec::new());
        for Column { name: column, ty, alias, kind, .. } in &source.columns {
            let shown = quote(column);
            let Some(own) = target.columns.iter().find(|own| own.name == *column) else {
                differences.push(format!("the target lacks its column {shown} of type {ty}"));
                continue;
            };
            // A table that has been widened is compared in the end, but a copy must be exact.
            let is_widened = source.types.is_some() && own.ty.pads(ty);
            if !own.ty.holds(ty) && !is_widened && (alias.is_none() || own.alias != *alias) {
                differences.push(format!(
                    "its column {shown} is {ty} on the source, and {} on the target",
                    own.ty
                ));
            } else if (*kind == Kind::Generated) != (own.kind == Kind::Generated) {
                let side = if *kind == Kind::Generated { "source" } else { "target" };
                differences.push(format!("its column {shown} is generated only on the {side}"));
            }
            columns.push(own.clone());
        }
        differences
            .extend(target.is_partitioned.then(|| "it is partitioned only on the target".into()));
        differences.extend(target.hazards.iter().cloned());
        if !differences.is_empty() {
            stop!("{name} differs: {}", list(differences, "; "));
        }
        let places = |key: &Vec<String>| -> Option<Vec<_>> {
            key.iter().map(|name| columns.iter().position(|it| it.name == *name)).collect()
        };
        let key = source.key.clone().or_else(|| target.keys().find_map(places)).unwrap_or_default();
        let is_key =
            |own: &Vec<usize>| own.len() == key.len() && own.iter().all(|at| key.contains(at));
        let has_other_keys = !target
            .unique
            .iter()
            .all(|it| it.as_ref().and_then(places).as_ref().is_some_and(is_key));
        let has_whole_rows = source.key.is_none();
        let mut owner = target.owner.clone();
        owner.needs_wrapping |= target.has_lesser_owner
            && target.columns.iter().any(|it| it.kind != Kind::Generated && !columns.contains(it));
        Ok(Self { oid: source.oid, name, columns, key, has_whole_rows, has_other_keys, owner })
    }

    /// Starts to read some columns of the rows, or of those that meet a condition, as [`Owner::select`] does.
    pub async fn start_reading(
        &self,
        server: &mut Connection,
        owner: &Owner,
        columns: &[usize],
        condition: Option<&str>,
    ) -> Result<()> {
        let (name, names) = (&self.name, list(columns.iter().map(|at| self.column(*at)), ", "));
        let needs_plan = server.is_baton
            || condition.is_some()
            || columns.iter().any(|at| self.columns[*at].kind == Kind::Generated);
        let rows = match needs_plan {
            true => format!(
                "({})",
                owner.select(server, name, &names, condition.unwrap_or("true")).await?
            ),
            false => {
                server.run("SAVEPOINT selecting").await.map(|_| format!("{name} ({names})"))?
            }
        };
        server.start_copy(&format!("COPY {rows} TO STDOUT")).await
    }

    /// The columns that take values.
    pub fn written(&self) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(|at| self.columns[*at].kind != Kind::Generated)
    }

    /// The names of the columns that take values.
    pub fn written_names(&self) -> String {
        list(self.written().map(|at| self.column(at)), ", ")
    }

    fn column(&self, at: usize) -> String {
        quote(&self.columns[at].name)
    }

    /// The type of a place in a row. It has no modifier, since a cast would cut what is too long.
    fn type_at(&self, place: usize) -> String {
        let column = place.checked_sub(self.columns.len()).map_or(place, |part| self.key[part]);
        let Column { ty, alias, .. } = &self.columns[column];
        let Name { schema, name } = &alias.as_ref().unwrap_or(ty).name;
        format!("{}.{}", quote(schema), quote(name))
    }

    /// A given value, as its column's type.
    fn value(&self, place: usize) -> String {
        format!("v.c{place}::{}", self.type_at(place))
    }

    fn equations(&self, columns: impl IntoIterator<Item = (usize, usize)>) -> String {
        let equation = |(at, place): (usize, usize)| {
            let schema = quote(&self.columns[at].operators);
            format!("t.{} OPERATOR({schema}.=) {}", self.column(at), self.value(place))
        };
        list(columns.into_iter().map(equation), " AND ")
    }

    /// The places in a row that the action reads.
    fn places(&self, action: &Action) -> Vec<usize> {
        let (key, width) = (self.key.iter().copied(), self.columns.len());
        match action {
            Action::Delete if !self.key.is_empty() => key.collect(),
            Action::Delete | Action::Insert => self.written().collect(),
            Action::Update(set) => key.chain(set.iter().copied()).collect(),
            Action::Replace(set) => set.iter().copied().chain(width..width + key.len()).collect(),
        }
    }

    /// `given` is the relation `v`, which has the rows. It runs under the database's search path.
    pub fn sql(&self, action: &Action, given: &str) -> String {
        let (name, key) = (&self.name, self.key.iter().map(|&at| (at, at)));
        let insert =
            format!("INSERT INTO {name} ({}) OVERRIDING SYSTEM VALUE SELECT", self.written_names());
        let values = list(self.written().map(|at| self.value(at)), ", ");
        match action {
            Action::Insert => format!("{insert} {values} FROM {given}"),
            // Nothing tells equal rows apart, so all of them go, and those that should stay come back.
            // They are compared as text, since some types have no equality, or one that hides differences.
            Action::Delete if self.key.is_empty() => {
                let own = list(self.written().map(|at| format!("t.{}", self.column(at))), ", ");
                let kept = list(self.written().map(|at| format!("c{at}")), ", ");
                let padded = list(
                    self.written().map(|at| self.value(at) + &self.columns[at].ty.padding()),
                    ", ",
                );
                format!(
                    "WITH wanted AS (SELECT ROW({padded})::pg_catalog.text AS image, pg_catalog.count(*) AS copies FROM {given} GROUP BY 1),
                     gone ({kept}, image) AS (DELETE FROM ONLY {name} t
                         WHERE ROW({own})::pg_catalog.text OPERATOR(pg_catalog.=) ANY (SELECT image FROM wanted)
                         RETURNING {own}, ROW({own})::pg_catalog.text),
                     numbered AS (SELECT {kept}, pg_catalog.row_number() OVER (PARTITION BY gone.image) OPERATOR(pg_catalog.>) copies AS stays
                         FROM gone JOIN wanted ON gone.image OPERATOR(pg_catalog.=) wanted.image),
                     back AS ({insert} {kept} FROM numbered WHERE stays)
                     SELECT FROM numbered WHERE NOT stays"
                )
            }
            Action::Delete => {
                format!("DELETE FROM ONLY {name} t USING {given} WHERE {}", self.equations(key))
            }
            // It misses a row whose identity column has changed, which is then replaced instead.
            Action::Update(set) => {
                let (fixed, set): (Vec<usize>, Vec<usize>) =
                    set.iter().partition(|at| self.columns[**at].kind == Kind::Identity);
                let condition = self.equations(key.chain(fixed.into_iter().map(|at| (at, at))));
                match list(
                    set.iter().map(|&at| format!("{} = {}", self.column(at), self.value(at))),
                    ", ",
                ) {
                    nothing if nothing.is_empty() => {
                        format!("SELECT FROM ONLY {name} t, {given} WHERE {condition}")
                    }
                    set => format!("UPDATE ONLY {name} t SET {set} FROM {given} WHERE {condition}"),
                }
            }
            Action::Replace(set) => {
                let old_key = self.key.iter().copied().zip(self.columns.len()..);
                let value = |at| {
                    if set.contains(&at) {
                        self.value(at)
                    } else {
                        format!("t.{}", self.column(at))
                    }
                };
                format!(
                    "WITH gone ({}) AS (DELETE FROM ONLY {name} t USING {given} WHERE {} RETURNING {}) {insert} * FROM gone",
                    self.written_names(),
                    self.equations(old_key),
                    list(self.written().map(value), ", ")
                )
            }
        }
    }

    /// `rows` is not empty, and has only one row if the form is [`Form::Singly`].
    pub fn statement(&self, action: &Action, rows: &[Row<'_>], form: Form) -> Statement {
        let (places, count) = (self.places(action), rows.len());
        let names = list(places.iter().map(|place| format!("c{place}")), ", ");
        let column = |&place: &usize| rows.iter().map(move |row| row[place]);
        // With several arguments it is syntax, and can't be qualified.
        let unnest = |arrays: Vec<String>| {
            let schema = if arrays.len() == 1 { "pg_catalog." } else { "" };
            self.sql(action, &format!("{schema}unnest({}) v ({names})", list(arrays, ", ")))
        };
        let numbers = 1..=places.len();
        let (sql, parameters) = match form {
            _ if self.owner.needs_wrapping => {
                let slices = numbers
                    .map(|number| format!("$1[{}:{}]", (number - 1) * count + 1, number * count));
                let all = array(count * places.len(), places.iter().flat_map(column));
                (self.owner.wrap(&unnest(slices.collect()), "$1::text[]"), vec![all])
            }
            Form::Sets => {
                let arrays = numbers.map(|number| format!("${number}::pg_catalog.text[]"));
                (
                    unnest(arrays.collect()),
                    places.iter().map(|place| array(count, column(place))).collect(),
                )
            }
            // Baton allows a large value more time as a parameter than in a cast.
            Form::Singly => {
                let values = numbers.zip(&places).map(|(number, &place)| {
                    format!("${number}::{} AS c{place}", self.type_at(place))
                });
                let value = |&place: &usize| {
                    text(rows[0][place]).map_or(Parameter::Null, |it| Parameter::Text(it.into()))
                };
                (
                    self.sql(action, &format!("(SELECT {}) v", list(values, ", "))),
                    places.iter().map(value).collect(),
                )
            }
        };
        let (subject, owner) = (self.subject(action, &rows[0]), Some(self.owner.clone()));
        Statement { sql, parameters, rows: Some(count as u64), subject, owner }
    }

    fn subject(&self, action: &Action, row: &Row<'_>) -> String {
        let width = self.columns.len();
        let (verb, places) = match action {
            Action::Insert => ("inserting into", self.key.clone()),
            Action::Delete => ("deleting from", self.key.clone()),
            Action::Update(_) => ("updating", self.key.clone()),
            Action::Replace(_) => ("updating", (width..row.len()).collect()),
        };
        let parts = self.key.iter().zip(places).map(|(&at, place)| {
            let value = text(row[place]).unwrap_or(b"NULL");
            format!(
                "{} = {}",
                self.columns[at].name,
                String::from_utf8_lossy(&value[..value.len().min(100)])
            )
        });
        match list(parts, ", ") {
            nothing if nothing.is_empty() => format!("{verb} {}", self.name),
            key => format!("{verb} {} at {key}", self.name),
        }
    }
}
