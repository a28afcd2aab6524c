//! INSERT, UPDATE and DELETE.

use super::from::qualified;
use super::literal::canonical;
use super::schema::{Column, FIXED, ROWS, Table};
use super::{Generator, Term, Type, list};

/// Keeps a stored value small, so that no later expression on it can overflow.
fn bounded(sql: &str, ty: Type) -> String {
    match ty {
        "int2" | "int4" | "int8" => format!("{sql} % 100"),
        "numeric" => format!("round({sql} % 100, 3)"),
        "float4" | "float8" => format!("({sql})::numeric % 100"),
        "text" | "varchar" | "bpchar" => format!("left({sql}, 12)"),
        "bytea" => format!("substr({sql}, 1, 8)"),
        "varbit" => format!("({sql})::varbit(20)"),
        "int4[]" | "text[]" => format!("({sql})[1:4]"),
        "json" | "jsonb" => format!("CASE WHEN length(({sql})::text) < 200 THEN {sql} END"),
        "interval" => {
            format!("least(greatest({}, '-9 years'), '9 years')", canonical(sql.into(), ty))
        }
        _ => sql.into(),
    }
}

impl Generator {
    fn fresh_id(&mut self, table: usize) -> i32 {
        self.tables[table].next_id += 1;
        self.tables[table].next_id - 1
    }

    /// A key that is likely to be in use.
    fn used_id(&mut self, table: &Table) -> String {
        let end = if self.chance(75) { ROWS } else { table.next_id };
        let id = self.random.i32(0..end);
        self.untyped(id.to_string())
    }

    fn stored_literal(&mut self, column: &Column, valid: bool) -> String {
        match self.random.u32(..100) {
            0..12 if !column.is_constrained || (!valid && self.chance(15)) => "NULL".into(),
            12..20 => "DEFAULT".into(),
            20 if !valid
                && matches!(column.ty, "int4" | "varchar" | "bpchar")
                && column.is_constrained =>
            {
                "'150'".into()
            }
            _ => {
                let text = self.text_of(column.ty);
                self.untyped(text)
            }
        }
    }

    /// A row for VALUES. A `valid` one breaks no constraint if its key is new.
    fn row(&mut self, table: &Table, id: String, valid: bool) -> String {
        let parent = match self.random.i32(-2..ROWS + i32::from(!valid)) {
            ..0 => "NULL".into(),
            ROWS => "999".into(),
            parent => parent.to_string(),
        };
        let code = match id.parse::<i32>() {
            Ok(_) if !valid && self.chance(4) => "3".into(),
            Ok(id) if self.chance(70) => (id * 3).to_string(),
            _ => "NULL".into(),
        };
        let rest: Vec<_> = table.columns[FIXED..]
            .iter()
            .map(|column| self.stored_literal(column, valid))
            .collect();
        format!("({id}, {parent}, {code}, {})", rest.join(", "))
    }

    fn fresh_rows(&mut self, place: usize, least: usize, most: usize, valid: bool) -> String {
        let table = self.tables[place].clone();
        let rows = self.several(least, most, |this| {
            let id = this.fresh_id(place);
            this.row(&table, id.to_string(), valid)
        });
        format!("INSERT INTO {} VALUES {}", table.name, rows.join(", "))
    }

    pub(super) fn fill_table(&mut self, place: usize) -> String {
        self.fresh_rows(place, ROWS as usize, ROWS as usize, true)
    }

    /// The list after SET. For many rows, it leaves alone whatever a constraint guards.
    fn assignments(&mut self, table: &Table, scope: &[Term], one_row: bool) -> String {
        let mut columns: Vec<_> =
            table.columns[FIXED..].iter().filter(|c| one_row || !c.is_constrained).collect();
        self.random.shuffle(&mut columns);
        columns.truncate(self.random.usize(1..=3));
        let assignment = |column: &&Column| {
            let value = match self.chance(30) {
                true => self.stored_literal(column, false),
                false => bounded(&self.expression(column.ty, scope, 2), column.ty),
            };
            format!("{} = {value}", column.name)
        };
        let mut assignments: Vec<_> = columns.iter().map(assignment).collect();
        if one_row && self.chance(20) {
            let (column, value) = (self.one_of("parent|code|code|id"), self.random.i32(0..40));
            assignments.push(format!("{column} = {value}"));
        }
        if assignments.is_empty() { "code = NULL".into() } else { assignments.join(", ") }
    }

    fn upsert(&mut self, place: usize, own: &[Term]) -> String {
        let table = self.tables[place].clone();
        let id = self.random.i32(0..table.next_id + 2);
        let row = self.row(&table, id.to_string(), true);
        let action = match self.random.u32(..6) {
            0 if id >= ROWS => "DO NOTHING".into(),
            _ => {
                let scope = [own, &qualified("excluded", &table.terms())].concat();
                let set = self.assignments(&table, &scope, false);
                let filter = self.maybe(20, |this| format!(" WHERE {}", this.condition(&scope)));
                format!("(id) DO UPDATE SET {set}{filter}")
            }
        };
        format!("INSERT INTO {} VALUES {row} ON CONFLICT {action}", table.name)
    }

    fn insert_select(&mut self, place: usize) -> String {
        let (table, (from, columns)) = (self.tables[place].clone(), self.table_source());
        let target = table.columns[FIXED..]
            .iter()
            .find(|column| !column.is_constrained)
            .unwrap_or(&table.columns[2]);
        let value = bounded(&self.expression(target.ty, &columns, 1), target.ty);
        let (key, first) = (&columns[0].sql, self.fresh_id(place));
        self.tables[place].next_id += 2;
        format!(
            "INSERT INTO {} (id, {}) SELECT {key} + {first}, {value} FROM {from} WHERE {key} < 3",
            table.name, target.name
        )
    }

    pub(super) fn change(&mut self) -> String {
        let place = self.random.usize(..self.tables.len());
        let table = self.tables[place].clone();
        let (name, own) = (&table.name, qualified(&table.name, &table.terms()));
        let sql = match self.random.u32(..40) {
            0..7 => self.fresh_rows(place, 1, 1, false),
            7..9 => self.fresh_rows(place, 2, 3, true),
            9..15 => self.upsert(place, &own),
            15 => self.insert_select(place),
            16..24 => {
                let set = self.assignments(&table, &own, true);
                format!("UPDATE {name} SET {set} WHERE id = {}", self.used_id(&table))
            }
            24..31 => format!(
                "UPDATE {name} SET {} WHERE {}",
                self.assignments(&table, &own, false),
                self.condition(&own)
            ),
            31..35 => {
                let (from, other) = self.table_source();
                let set = self.assignments(&table, &[&own[..], &other].concat(), false);
                format!(
                    "UPDATE {name} SET {set} FROM {from} WHERE {name}.parent = {}",
                    other[0].sql
                )
            }
            35..38 => format!(
                "DELETE FROM {name} WHERE id = (SELECT max(id) FROM {name}) AND id > {}",
                self.used_id(&table)
            ),
            38 => format!("DELETE FROM {name} WHERE id >= {ROWS} AND {}", self.condition(&own)),
            _ => {
                let (from, other) = self.table_source();
                format!(
                    "DELETE FROM {name} USING {from} WHERE {name}.id >= {ROWS} AND {name}.parent = {}",
                    other[1].sql
                )
            }
        };
        match self.random.u32(..10) {
            0..3 => format!("{sql} RETURNING {name}.*"),
            3 => {
                self.subqueries = 0;
                format!("{sql} RETURNING {}", list(&self.several(1, 3, |this| this.term(&own))))
            }
            4 => format!(
                "WITH changed AS ({sql} RETURNING {name}.id) SELECT id, (SELECT count(*) FROM {name}) FROM changed"
            ),
            _ => sql,
        }
    }
}
