//! Catalog formats 1 (release 0.1) and 2 (up to 0.6), which stored fields by position. Nothing here
//! changes when a message gains a field.

use baton_format::legacy::{Positional, Reader, Result};
use baton_format::{Malformed, positions};

use super::directory::*;
use super::relations::*;
use super::routines::{StoredOverloads, StoredRoutine};

/// The directory's record keeps this format until every stored text has been given its binding.
pub const FIRST_FORMAT: u8 = 1;
pub const LAST_FORMAT: u8 = 2;

/// It is there if release 0.5 or 0.6 has made or upgraded the database. Those releases also left the
/// keys `i`, `j` and `l`, which nothing reads.
pub const CHECKED_BY_0_5_KEY: &[u8] = b"k";

positions! {
    StoredDirectory { schemas, enums, roles }
    StoredSchema { oid, name, owner, acl, comment }
    StoredEnum { oid, schema, owner, definition, comment }
    StoredEnumType { name, labels }
    StoredLabel { position, label }
    StoredRole { oid, name, superuser, login, inherit, password, member_of }
    StoredAcl { grants }
    StoredGrant { grantee, privileges }
    StoredDefaults { defaults }
    StoredDefault { oid, creator, schema, class, acl }
    StoredSettings { scopes }
    StoredScopedSettings { scope, settings }
    StoredScope { role, in_database }
    StoredSetting { name, value }
    StoredChecked { first_new, older }

    StoredRelation in relation { Table { table }, View { view }, Sequence { sequence } }
    StoredHeader { oid, schema, name, owner, acl, comment }
    StoredView { header, query, columns, sources, mentions_regclass }
    StoredSequence { header, counter, ty, start, first, increment, min, max, cycle, cache, owned_by }
    StoredOwner { table, column }
    StoredType { oid }
    StoredValue { row }
    StoredTree { id, root }
    StoredColumnDefault in column_default {
        Expression { sql }, Sequence { sequence, identity }, Generated { sql },
    }
    StoredIndex {
        oid, name, tree, kind, parts, include, predicate, nulls_distinct, state, complete_since,
        columns_used, comment,
    }
    StoredKey in key { Column { position }, Expression { sql, ty } }
    StoredCheck { oid, name, expression, columns_used, validated }
    StoredForeignKey {
        oid, name, columns, parent, parent_columns, parent_index, match_full, on_update, on_delete,
        deferral, validated,
    }
    StoredAction in action {
        NoAction {}, Restrict {}, Cascade {}, SetNull {}, SetDefault {}, SetNullIn { places },
        SetDefaultIn { places },
    }
    StoredComment { oid, text }
    StoredBinding { own_table, marks, bare_names, results }
    StoredMark { start, end, meaning }
    StoredMeaning in meaning {
        Relation { source }, SchemaOf { relation }, Star { list }, OwnTable {}, OwnColumn { position },
        Enum { oid }, Constant { readings, is_cast },
        Implied { has_natural_join, expanded, needed_whole }, KeepsType {}, NamesAfterStars {},
    }
    StoredSourceColumn { position, name, is_read }
    StoredReading { ty, value }
}

impl Positional for StoredSource {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let (oid, schema, name, columns) = (old.take()?, old.take()?, old.take()?, old.take()?);
        Ok(Self { oid, schema, name, columns, has_text_address: oid == crate::Source::ACTIVITY })
    }
}

impl Positional for StoredVerifier {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.iterations, new.salt) = (old.take()?, old.take()?);
        (new.stored_key, new.server_key) = (old.take_many(32)?, old.take_many(32)?);
        Ok(new)
    }
}

/// Format 1 ends before the last three lists.
impl Positional for StoredTable {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.header, new.columns, new.tree) = (old.take()?, old.take()?, old.take()?);
        (new.indexes, new.checks) = (old.take()?, old.take()?);
        (new.foreign_keys, new.referenced_by) = (old.take()?, old.take()?);
        if !old.0.is_empty() {
            new.constraint_comments = old.take()?;
            (new.disabled_as_child, new.disabled_as_parent) = (old.take()?, old.take()?);
        }
        Ok(new)
    }
}

/// From release 0.5 on, the byte that says whether it is dropped has its collation above that bit.
impl Positional for StoredColumn {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.name, new.ty, new.typmod) = (old.take()?, old.take()?, old.take()?);
        (new.not_null, new.default, new.missing) = (old.take()?, old.take()?, old.take()?);
        let bits: u8 = old.take()?;
        (new.dropped, new.collation, new.comment) = (bits & 1 == 1, code(bits >> 1), old.take()?);
        Ok(new)
    }
}

/// From release 0.5 on, the byte for `NULLS FIRST` also has two bits of class, and then the collation.
impl Positional for StoredPart {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.key, new.descending) = (old.take()?, old.take()?);
        let bits: u8 = old.take()?;
        (new.nulls_first, new.class) = (bits & 1 == 1, code(bits >> 1 & 3));
        new.collation = code(bits >> 3);
        Ok(new)
    }
}

fn code(bits: u8) -> Option<u32> {
    (bits != 0).then_some(bits.into())
}

/// Format 1 has the text alone, which is never empty. Format 2 has an empty string in that place, and
/// then the text and its binding.
impl Positional for StoredText {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let mut new = Self::default();
        (new.text, new.binding) = match old.take::<String>()? {
            text if text.is_empty() => (old.take()?, old.take()?),
            text => (text, None),
        };
        Ok(new)
    }
}

macro_rules! never_by_position {
    ($($stored:ty),+) => {$(
        impl Positional for $stored {
            fn read(_: &mut Reader<'_>) -> Result<Self> {
                Err(Malformed::new("no release has committed such a record in this format"))
            }
        }
    )+};
}

never_by_position!(
    StoredDue,
    StoredPostponed,
    StoredTemporary,
    super::statistics::StoredSurvey,
    StoredRoleChanges,
    StoredRoutine,
    StoredOverloads,
    super::publications::StoredPublications
);
