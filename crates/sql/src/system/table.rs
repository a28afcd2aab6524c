//! The declarations in `tables.txt`, and building rows by naming only the columns that matter.

use std::sync::{Arc, LazyLock};

use baton_catalog::{
    Column, Header, INFORMATION_SCHEMA, PG_CATALOG, PUBLIC_ROLE, Privileges, SUPERUSER,
    VirtualTable,
};
use baton_values::{Category, NoSession, Oid, Type, Value, parse_text};

use crate::environment::Environment;

const UNFILLED: &str = "=?";
const FIRST_VIEW: Oid = 9000;

struct Declared {
    table: Arc<VirtualTable>,
    blank_row: Vec<Value>,
}

static TABLES: LazyLock<Vec<Declared>> = LazyLock::new(|| {
    let paragraphs = include_str!("tables.txt").split("\n\n");
    paragraphs.filter(|paragraph| !paragraph.starts_with('#')).map(declare).collect()
});

pub fn definitions() -> Vec<Arc<VirtualTable>> {
    TABLES.iter().map(|declared| declared.table.clone()).collect()
}

/// The OID of a catalog, by which `pg_depend` and `pg_description` say what kind an object is.
pub fn class(name: &str) -> Option<Oid> {
    TABLES.iter().find(|declared| declared.table.name == name).map(|declared| declared.table.oid)
}

/// Whether PostgreSQL has a system table as a view.
pub fn is_view(table: &VirtualTable) -> bool {
    table.header.oid >= FIRST_VIEW
}

/// Whether all databases show the same rows in a system table.
pub fn is_shared(table: &VirtualTable) -> bool {
    let shared = "pg_auth_members pg_authid pg_database pg_db_role_setting pg_parameter_acl \
                  pg_shdescription pg_shseclabel pg_subscription pg_tablespace";
    shared.split(' ').any(|name| name == table.name)
}

fn declare(paragraph: &str) -> Declared {
    let words: Vec<_> = paragraph.split_whitespace().collect();
    let [schema, name, oid, columns @ ..] = &words[..] else { panic!("no table: {paragraph}") };
    let schema = if *schema == "pg_catalog" { PG_CATALOG } else { INFORMATION_SCHEMA };
    let mut header = Header::new(oid.parse().expect("an OID"), schema, name, SUPERUSER);
    // It shows the verifiers of passwords.
    if *name != "pg_authid" {
        header.acl.grant(PUBLIC_ROLE, Privileges::SELECT);
    }
    let keys = (0..columns.len()).filter(|at| columns[*at].starts_with('*')).collect();
    let unfilled = (0..columns.len()).filter(|at| columns[*at].ends_with(UNFILLED)).collect();
    let (columns, blank_row) =
        columns.iter().map(|word| declare_column(word.trim_start_matches('*'))).unzip();
    Declared { table: Arc::new(VirtualTable { header, columns, keys, unfilled }), blank_row }
}

fn declare_column(word: &str) -> (Column, Value) {
    let (name, rest) = word.split_once(':').expect("a column's type");
    let (ty, default) = rest.split_at(rest.find(['!', '=']).unwrap_or(rest.len()));
    let scalar = Type::BUILT_IN.iter().find(|known| known.name() == ty.trim_start_matches('_'));
    let ty =
        scalar.and_then(|scalar| if ty.starts_with('_') { scalar.array() } else { Some(*scalar) });
    let ty = ty.expect("a built-in type");
    let text = match (default, ty.category()) {
        ("" | UNFILLED, _) => return (Column::new(name, ty), Value::Null),
        ("!", _) if matches!(ty, Type::Array(_)) => "{}",
        ("!", Category::Numeric | Category::Boolean) => "0",
        ("!", _) if ty == Type::Xid => "0",
        _ => &default[1..],
    };
    let value = match ty {
        Type::NodeTree => text.into(),
        _ => parse_text(&NoSession, ty, text).expect("a column's default"),
    };
    (Column { not_null: true, ..Column::new(name, ty) }, value)
}

/// The rows of one table.
pub struct Output {
    declared: &'static Declared,
    blank_row: Vec<Value>,
    pub rows: Vec<Vec<Value>>,
}

impl Output {
    pub fn new(env: &Environment, table: Oid) -> Self {
        let declared = TABLES.iter().find(|declared| declared.table.oid == table);
        let declared = declared.expect("a system table");
        let fill = |value: &Value| match value {
            Value::Text(text) if text == "$database" => Value::text(env.database.name.as_str()),
            other => other.clone(),
        };
        Self {
            declared,
            blank_row: declared.blank_row.iter().map(fill).collect(),
            rows: Vec::new(),
        }
    }

    pub fn name(&self) -> &'static str {
        &self.declared.table.name
    }

    pub fn start_row(&mut self) {
        baton_values::meter::spend(8 * self.declared.blank_row.len());
        self.rows.push(self.blank_row.clone());
    }

    /// Sets a column of the last row.
    pub fn set(&mut self, column: &str, value: impl Cell) {
        let at = self.declared.table.columns.iter().position(|known| known.name == column);
        let at = at.unwrap_or_else(|| panic!("{} has no column {column}", self.name()));
        self.rows.last_mut().expect("a row")[at] = value.into_value();
    }
}

/// Sets columns of the last row: `set!(out, relname = name, relkind = "r")`.
macro_rules! set {
    ($out:expr, $($column:ident = $value:expr),+ $(,)?) => {{
        $($out.set(stringify!($column), $value);)+
    }};
}

/// Adds a row, in which the columns that aren't named have their defaults.
macro_rules! row {
    ($out:expr, $($columns:tt)+) => {{
        $out.start_row();
        $crate::system::table::set!($out, $($columns)+);
    }};
}

pub(super) use {row, set};

/// What can be put in a column.
pub trait Cell {
    fn into_value(self) -> Value;
}

macro_rules! cells {
    ($($ty:ty),+ => $convert:expr) => {$(
        impl Cell for $ty {
            fn into_value(self) -> Value {
                $convert(self)
            }
        }
    )+};
}

cells!(Value, bool, i16, i32, u32, i64, f64, &str, String => Value::from);
cells!(usize, u64 => |count| Value::Int(count as i64));
cells!(&String => |text: &String| Value::text(text.as_str()));

impl<T: Cell> Cell for Option<T> {
    fn into_value(self) -> Value {
        self.map_or(Value::Null, T::into_value)
    }
}

pub fn array(items: impl IntoIterator<Item = impl Cell>) -> Value {
    Value::array(items.into_iter().map(Cell::into_value).collect())
}

pub fn vector(items: impl IntoIterator<Item = impl Cell>) -> Value {
    Value::vector(items.into_iter().map(Cell::into_value).collect())
}
