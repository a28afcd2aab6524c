//! Tables, indexes and views, and the changes that a migration would make to them.
//!
//! Each table has the key `id`, a unique `code`, and a `parent` that may refer to the table before.

use super::from::numbered;
use super::literal::quote;
use super::{Generator, Term, Type};

/// How many rows a table starts with. Their keys count from 0.
pub const ROWS: i32 = 16;
/// The columns `id`, `parent` and `code`.
pub const FIXED: usize = 3;

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    /// Whether a constraint may refuse its values.
    pub is_constrained: bool,
    is_required: bool,
}

#[derive(Clone)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// The least key that no statement has used.
    pub next_id: i32,
}

impl Table {
    pub fn terms(&self) -> Vec<Term> {
        self.columns.iter().map(|column| Term { sql: column.name.clone(), ty: column.ty }).collect()
    }
}

impl Generator {
    pub(super) fn any_table(&mut self) -> Table {
        self.tables[self.random.usize(..self.tables.len())].clone()
    }

    /// A new column and its definition.
    fn column(&mut self) -> (Column, String) {
        let (name, ty) = (self.name("f"), self.any_type());
        let declared = match ty {
            "numeric" => self.one_of("numeric|numeric(12, 2)|decimal(10)"),
            "varchar" => self.one_of("varchar|varchar(12)"),
            "bpchar" => "char(12)",
            "timestamp" => self.one_of("timestamp|timestamp(3)"),
            other => other,
        };
        let default = self.maybe(40, |this| format!(" DEFAULT {}", quote(&this.text_of(ty))));
        let constraint = match ty {
            _ if !default.is_empty() && self.chance(30) => " NOT NULL".into(),
            "int4" | "numeric" => {
                self.maybe(20, |_| format!(" CHECK ({name} > -100 AND {name} < 100)"))
            }
            _ => String::new(),
        };
        let definition = format!("{name} {declared}{default}{constraint}");
        (
            Column {
                name,
                ty,
                is_constrained: !constraint.is_empty(),
                is_required: constraint == " NOT NULL",
            },
            definition,
        )
    }

    fn create_table(&mut self) {
        let name = self.name("t");
        let reference = match self.tables.last().map(|table| table.name.clone()) {
            Some(parent) if self.chance(60) => {
                let actions =
                    self.one_of("| ON DELETE CASCADE| ON DELETE SET NULL ON UPDATE CASCADE");
                format!(" REFERENCES {parent} (id){actions}")
            }
            _ => String::new(),
        };
        let fixed = ["id", "parent", "code"].map(|name| Column {
            name: name.into(),
            ty: "int4",
            is_constrained: true,
            is_required: false,
        });
        let (added, definitions): (Vec<_>, Vec<_>) =
            self.several(4, 9, Self::column).into_iter().unzip();
        // Baton stores rows in the order of their primary key, so keys of each shape are tried.
        let key = match added.iter().find(|column| column.is_required && column.ty != "json") {
            Some(first) if self.chance(60) => {
                format!("PRIMARY KEY ({}, id), UNIQUE (id)", first.name)
            }
            _ => self.one_of("PRIMARY KEY (id)|PRIMARY KEY (id)|UNIQUE (id)").into(),
        };
        self.command(format!(
            "CREATE TABLE {name} (id int NOT NULL, parent int{reference}, code int UNIQUE, {}, {key})",
            definitions.join(", ")
        ));
        self.tables.push(Table { name, columns: [&fixed, &added[..]].concat(), next_id: 0 });
    }

    /// Repeats the rows of a table, so that they fill many blocks and have long runs of equal values.
    fn create_large_table(&mut self) {
        let (model, name) = (self.any_table(), self.name("t"));
        let rest = super::list(&model.terms()[FIXED..]);
        self.command(format!(
            "CREATE TABLE {name} AS SELECT id + {ROWS} * copy AS id, parent, code + copy AS code, {rest} \
             FROM {}, generate_series(0, 59) copy",
            model.name
        ));
        let key = self.one_of("PRIMARY KEY|UNIQUE");
        self.command(format!("ALTER TABLE {name} ADD {key} (id)"));
        let table = Table { name, ..model };
        self.several(2, 4, |this| this.create_index(&table));
        self.large = Some(table);
    }

    fn create_index(&mut self, table: &Table) {
        let name = self.name("i");
        let has_parts = |column: &&Column| column.ty == "jsonb" || column.ty.ends_with("[]");
        let wholes = Vec::from_iter(table.columns.iter().filter(has_parts));
        if !wholes.is_empty() && self.chance(40) {
            let Column { name: key, ty, .. } = self.pick(&wholes);
            let class = if *ty == "jsonb" { self.one_of("| jsonb_path_ops") } else { "" };
            return self.command(format!(
                "CREATE INDEX {name} ON {} USING gin ({key}{class})",
                table.name
            ));
        }
        let keys: Vec<_> = table.columns.iter().filter(|column| column.ty != "json").collect();
        let key = |this: &mut Self| {
            let column = this.pick(&keys);
            match column.ty {
                "text" if this.chance(30) => format!("lower({})", column.name),
                _ => format!("{}{}", column.name, this.one_of("||| DESC| NULLS FIRST")),
            }
        };
        let keys = self.several(1, 3, key).join(", ");
        let tail = self.one_of("|||| WHERE parent IS NOT NULL| WHERE id > 5| INCLUDE (code)");
        self.command(format!("CREATE INDEX {name} ON {} ({keys}){tail}", table.name));
    }

    pub(super) fn set_up(&mut self) {
        let zone = self.one_of("UTC|America/New_York|Asia/Kolkata");
        self.command(format!("SET TIME ZONE '{zone}'"));
        self.command(format!(
            "DROP SCHEMA IF EXISTS {0} CASCADE; CREATE SCHEMA {0}",
            self.other_schema()
        ));
        self.command("CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy')");
        for table in 0..3 {
            self.create_table();
            let (made, fill) = (self.tables[table].clone(), self.fill_table(table));
            self.create_index(&made);
            self.command(fill);
            self.create_index(&made);
        }
        self.create_large_table();
        let (name, types) = (self.name("v"), ["int4", self.ordered_type(), self.ordered_type()]);
        let query = self.typed_query(&types, &[]).0;
        // The second branch keeps the view from being empty.
        let query = format!(
            "({query}) UNION ALL SELECT id, NULL, NULL FROM {} WHERE id < 5",
            self.any_table().name
        );
        self.command(format!("CREATE VIEW {name} AS {query}"));
        self.views.push((name, numbered(&types)));
    }

    pub(super) fn alter(&mut self) {
        let place = self.random.usize(..self.tables.len());
        let table = self.tables[place].clone();
        let last = table.columns.len() - 1;
        let (column, ty) = (&table.columns[last].name, table.columns[last].ty);
        // The view may use the first columns, but never one that has been added.
        let is_added = column.starts_with('g');
        let action = match self.random.u32(..8) {
            0 if is_added => {
                self.tables[place].columns.pop();
                format!("DROP COLUMN {column}")
            }
            1 | 2 if is_added && matches!(ty, "int2" | "int4") => {
                self.tables[place].columns[last].ty = "int8";
                format!("ALTER COLUMN {column} TYPE bigint")
            }
            3 if is_added => {
                let name = self.name("g");
                self.tables[place].columns[last].name = name.clone();
                format!("RENAME COLUMN {column} TO {name}")
            }
            4 => format!("ALTER COLUMN {column} SET DEFAULT {}", quote(&self.text_of(ty))),
            5 => return self.create_index(&table),
            _ => {
                let (mut added, definition) = self.column();
                let name = added.name.replace('f', "g");
                let definition = definition.replace(&added.name, &name);
                added.name = name;
                self.tables[place].columns.push(added);
                format!("ADD COLUMN {definition}")
            }
        };
        self.command(format!("ALTER TABLE {} {action}", table.name));
    }
}
