//! A row, which stays in the form that it travels in.

use bytes::{BufMut, Bytes};

use crate::Malformed;
use crate::reader::Reader;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Datum<'a> {
    Null,
    /// A large value that an update has left as it was.
    Unchanged,
    Text(&'a [u8]),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuple {
    width: u16,
    /// They are well formed.
    values: Bytes,
}

fn take<'a>(rest: &mut &'a [u8]) -> Result<Datum<'a>, Malformed> {
    match *rest.split_off_first().ok_or(Malformed::Short)? {
        b'n' => Ok(Datum::Null),
        b'u' => Ok(Datum::Unchanged),
        b't' => {
            let (length, after) = rest.split_first_chunk().ok_or(Malformed::Short)?;
            *rest = after;
            let text = rest.split_off(..u32::from_be_bytes(*length) as usize);
            text.map(Datum::Text).ok_or(Malformed::Short)
        }
        other => Err(Malformed::Unknown("value", other.into())),
    }
}

impl Tuple {
    /// Has `write` append the text of each value that is not null.
    pub fn of_texts<T>(
        data: impl Iterator<Item = Option<T>>,
        mut write: impl FnMut(T, &mut Vec<u8>),
    ) -> Self {
        let (mut width, mut values) = (0u16, Vec::with_capacity(128));
        for datum in data {
            width = width.checked_add(1).expect("no table is so wide");
            let Some(datum) = datum else {
                values.put_u8(b'n');
                continue;
            };
            values.put_slice(b"t\0\0\0\0");
            let start = values.len();
            write(datum, &mut values);
            let length = (values.len() - start) as u32;
            values[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
        }
        Self { width, values: values.into() }
    }

    pub fn width(&self) -> usize {
        self.width.into()
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = Datum<'_>> {
        let mut rest = &*self.values;
        (0..self.width).map(move |_| take(&mut rest).expect("the values are well formed"))
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let width = reader.u16()?;
        let mut rest = &*reader.0;
        (0..width).try_for_each(|_| take(&mut rest).map(drop))?;
        let length = reader.0.len() - rest.len();
        Ok(Self { width, values: reader.bytes(length)? })
    }

    pub(crate) fn encode(&self, kind: u8, out: &mut impl BufMut) {
        out.put_u8(kind);
        out.put_u16(self.width);
        out.put_slice(&self.values);
    }
}

impl<'a> FromIterator<Datum<'a>> for Tuple {
    fn from_iter<I: IntoIterator<Item = Datum<'a>>>(data: I) -> Self {
        let (mut width, mut values) = (0u16, Vec::new());
        for datum in data {
            width = width.checked_add(1).expect("no table is so wide");
            match datum {
                Datum::Null => values.put_u8(b'n'),
                Datum::Unchanged => values.put_u8(b'u'),
                Datum::Text(text) => {
                    values.put_u8(b't');
                    values.put_u32(text.len().try_into().expect("no value is so long"));
                    values.put_slice(text);
                }
            }
        }
        Self { width, values: values.into() }
    }
}
