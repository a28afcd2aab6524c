//! What each release had built in, so that no definition is stored that the release before could not use.
//!
//! `released.txt` has a line for each type, function, operator, system table and column of one, after the level
//! that it came with. Level 2 stands for the earlier ones too. What it lacks is new in this release.

use std::fmt::{self, Display, Formatter};
use std::sync::LazyLock;

use baton_model::{HashMap, Level, Levels};
use baton_values::{FIRST_USER_OID, Result, SqlError, Type};

use crate::{Access, Meaning, StoredSql, VirtualTable};

/// Something that a definition can name, and that comes with the program.
#[derive(Clone, Copy)]
pub enum Facility<'a> {
    Type(Type),
    /// A function or an operator, with its parameters as they are declared.
    Call(&'a str, &'a [Type]),
    Table(&'a VirtualTable),
    Column(&'a VirtualTable, usize),
}

impl Display for Facility<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Type(ty) => write!(f, "type {}", ty.name()),
            Self::Call(name, params) => {
                write!(
                    f,
                    "{name}({})",
                    Vec::from_iter(params.iter().map(Type::to_string)).join(", ")
                )
            }
            Self::Table(table) => write!(f, "table {}", table.name),
            Self::Column(table, at) => {
                write!(f, "column {}.{}", table.name, table.columns[at].name)
            }
        }
    }
}

impl Facility<'_> {
    /// The level of the first release that had it, if one did.
    pub fn released_at(self) -> Option<Level> {
        static RELEASED: LazyLock<HashMap<&str, Level>> = LazyLock::new(|| {
            let entry = |line: &'static str| {
                let (level, facility) = line.split_once(' ').expect("a line has two parts");
                (facility, Level(level.parse().expect("a line starts with a level")))
            };
            include_str!("released.txt").lines().map(entry).collect()
        });
        RELEASED.get(&*self.to_string()).copied()
    }
}

impl Access {
    /// For a definition that is about to be stored with this facility.
    pub fn require_released(&self, facility: Facility<'_>) -> Result<()> {
        let level = self.transaction().connection().database().level().max(Level::SECOND);
        if level >= Levels::SUPPORTED.newest {
            return Ok(());
        }
        let needed = facility.released_at().unwrap_or(Levels::SUPPORTED.newest);
        level.allow(needed, "this definition").map_err(|error| {
            SqlError::from(error).with_detail(format!("The release before lacks {facility}."))
        })
    }

    /// The same for the types of a definition's columns, parameters or values.
    pub fn require_released_types(&self, types: impl IntoIterator<Item = Type>) -> Result<()> {
        types.into_iter().try_for_each(|ty| match ty.element().unwrap_or(ty) {
            Type::Composite(_) | Type::Enum(_) => Ok(()),
            built_in => self.require_released(Facility::Type(built_in)),
        })
    }

    /// The same for the system tables and the constants of text that has just been recorded.
    pub fn require_released_marks(&self, sql: &StoredSql) -> Result<()> {
        for source in sql.sources().filter(|it| it.oid < FIRST_USER_OID) {
            for table in self.catalog().virtual_tables().iter().filter(|it| it.oid == source.oid) {
                self.require_released(Facility::Table(table))?;
                let mut read = source.columns.iter().filter(|it| it.is_read);
                read.try_for_each(|it| {
                    self.require_released(Facility::Column(table, it.position))
                })?;
            }
        }
        let readings = sql.marks().iter().flat_map(|mark| match &mark.meaning {
            Meaning::Constant { readings, .. } => &readings[..],
            _ => &[],
        });
        self.require_released_types(readings.map(|(ty, _)| *ty))
    }
}
