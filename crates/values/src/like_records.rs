//! Notices records that have no order among them.
//!
//! All records have one SQL type, so a column or an array can hold some whose fields differ in type.
//! `Value::cmp` and the hash would call those unequal, and sort them by their types. So whatever
//! sorts, hashes or searches values has them checked here first.

use crate::meter::spend;
use crate::{Result, Type, Value};

/// What has been met so far in each column, or in each field of a record.
#[derive(Default)]
pub struct LikeRecords(Vec<Place>);

#[derive(Default)]
struct Place {
    /// That of the first field here that was not NULL.
    ty: Option<Type>,
    fields: LikeRecords,
}

impl LikeRecords {
    /// Fails with `42804` unless the records in these values can be compared, arrays' items included.
    pub fn require<'v>(values: impl IntoIterator<Item = &'v Value>) -> Result<()> {
        let mut fields = Self::default();
        values.into_iter().try_for_each(|value| fields.take(value))
    }

    /// The same between each value of a row and those of the earlier rows in its column.
    #[inline]
    pub fn add(&mut self, row: &[Value]) -> Result<()> {
        for (at, value) in row.iter().enumerate() {
            if matches!(value, Value::Record(_) | Value::Array(_)) {
                self.place(at).fields.take(value)?;
            }
        }
        Ok(())
    }

    fn place(&mut self, at: usize) -> &mut Place {
        self.0.resize_with(self.0.len().max(at + 1), Place::default);
        &mut self.0[at]
    }

    fn take(&mut self, value: &Value) -> Result<()> {
        match value {
            Value::Record(record) => {
                spend(record.fields.len());
                let fields = record.shape.iter().zip(&record.fields).enumerate();
                for (at, ((_, ty), field)) in fields.filter(|(_, (_, field))| !field.is_null()) {
                    let place = self.place(at);
                    place.ty.get_or_insert(*ty).require_like_field(*ty)?;
                    place.fields.take(field)?;
                }
                Ok(())
            }
            Value::Array(array) => {
                let items = array.items.iter().filter(|item| !item.is_null());
                items
                    .take_while(|it| matches!(it, Value::Record(_)))
                    .try_for_each(|it| self.take(it))
            }
            _ => Ok(()),
        }
    }
}
