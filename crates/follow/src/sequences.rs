//! Sequences, whose values the stream doesn't have.

use std::collections::{BTreeMap, BTreeSet};

use crate::Result;
use crate::client::Connection;
use crate::rights::AS_NOBODY;
use crate::sql::{BRIEFLY, IS_USERS, Name, list, literal};

/// Each has the table and the column that own it, if any do.
type Owners = BTreeMap<Name, Option<(Name, String)>>;

/// The source's.
#[derive(PartialEq, Eq)]
pub struct Sequences {
    owners: Owners,
    /// `last_value` and `is_called`, in the same order.
    values: Vec<[String; 2]>,
}

/// What gives the target's sequences the source's values.
#[derive(Default)]
pub struct Setting {
    pub statements: Vec<String>,
    /// The source's that have no counterpart.
    pub missing: Vec<Name>,
}

async fn owners(server: &mut Connection) -> Result<Owners> {
    let sql = format!(
        "SELECT n.nspname, c.relname, t.relname, a.attname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
         LEFT JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = c.oid
             AND d.refclassid = 'pg_class'::regclass AND d.deptype IN ('a', 'i')
         LEFT JOIN pg_class t ON t.oid = d.refobjid
         LEFT JOIN pg_attribute a ON a.attrelid = d.refobjid AND a.attnum = d.refobjsubid
         WHERE c.relkind = 'S' AND {IS_USERS}"
    );
    let owned = |[schema, name, table, column]: [String; 4]| {
        let table = Name { schema: schema.clone(), name: table };
        (Name { schema, name }, (!column.is_empty()).then_some((table, column)))
    };
    Ok(server.rows(&sql).await?.into_iter().map(owned).collect())
}

impl Sequences {
    pub async fn read(source: &mut Connection) -> Result<Self> {
        let (owners, mut values) = (owners(source).await?, Vec::new());
        // A transaction can hold only so many locks.
        for names in Vec::from_iter(owners.keys()).chunks(500) {
            let reads =
                names.iter().map(|name| format!("SELECT last_value, is_called FROM {name}"));
            values.extend(
                source.rows(&format!("{BRIEFLY}; {AS_NOBODY}; {}", list(reads, ";"))).await?,
            );
        }
        Ok(Self { owners, values })
    }

    /// A sequence's counterpart is the one that the same column owns, or else the one of the same name.
    pub async fn setting(&self, target: &mut Connection) -> Result<Setting> {
        let theirs = owners(target).await?;
        let owned =
            BTreeMap::from_iter(theirs.iter().filter_map(|(name, it)| Some((it.as_ref()?, name))));
        let by_column = |name: &'_ Name| {
            let owner = self.owners[name].as_ref()?;
            // A column may own several.
            let namesake = theirs.get_key_value(name).filter(|(_, it)| it.as_ref() == Some(owner));
            let is_taken = |other: &&Name| self.owners.get(*other) == Some(&self.owners[name]);
            namesake.map(|it| it.0).or(owned.get(owner).copied().filter(|it| !is_taken(it)))
        };
        let taken = BTreeSet::from_iter(self.owners.keys().filter_map(by_column));
        let mut setting = Setting::default();
        for (name, [value, is_called]) in self.owners.keys().zip(&self.values) {
            let namesake = Some(name).filter(|it| theirs.contains_key(it) && !taken.contains(it));
            match by_column(name).or(namesake) {
                Some(name) => setting.statements.push(format!(
                    "SELECT pg_catalog.setval({}, {}, {})",
                    literal(name),
                    literal(value),
                    literal(is_called)
                )),
                None => setting.missing.push(name.clone()),
            }
        }
        Ok(setting)
    }
}
