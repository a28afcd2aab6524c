//! JSON. A `json` value is checked text, and a `jsonb` value is a tree.

pub(crate) mod containment;
pub(crate) mod convert;
pub(crate) mod parse;

use std::cmp::Ordering;

use crate::limits::{check_depth, check_size};
use crate::meter::spend;
use crate::{Numeric, Result, Text, Value};

/// The kinds are declared in the order in which they sort.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Jsonb {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Jsonb>),
    /// Keys are distinct, and sorted by length and then by bytes.
    Object(Vec<(Text, Jsonb)>),
}

fn key_order(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

pub(crate) fn write_string(text: &str, out: &mut Vec<u8>) {
    out.push(b'"');
    for byte in text.bytes() {
        spend(1);
        match byte {
            b'"' | b'\\' => out.extend([b'\\', byte]),
            0x08 => out.extend(b"\\b"),
            0x0C => out.extend(b"\\f"),
            b'\n' => out.extend(b"\\n"),
            b'\r' => out.extend(b"\\r"),
            b'\t' => out.extend(b"\\t"),
            ..0x20 => out.extend(format!("\\u{byte:04x}").as_bytes()),
            _ => out.push(byte),
        }
    }
    out.push(b'"');
}

impl Jsonb {
    /// Of members with one key, the last is kept.
    pub(crate) fn object(mut members: Vec<(Text, Jsonb)>) -> Jsonb {
        members.reverse();
        members.sort_by(|a, b| key_order(&a.0, &b.0));
        members.dedup_by(|a, b| a.0 == b.0);
        Jsonb::Object(members)
    }

    /// Where a key is among an object's members, or else where it belongs.
    pub(crate) fn find_key(members: &[(Text, Jsonb)], key: &str) -> Result<usize, usize> {
        members.binary_search_by(|member| key_order(&member.0, key))
    }

    pub(crate) fn member(&self, key: &str) -> Option<&Jsonb> {
        let Jsonb::Object(members) = self else { return None };
        Jsonb::find_key(members, key).ok().map(|at| &members[at].1)
    }

    /// An array's items or an object's values.
    pub(crate) fn children(&self) -> impl Iterator<Item = &Jsonb> {
        let (items, members): (&[Jsonb], &[(Text, Jsonb)]) = match self {
            Jsonb::Array(items) => (items, &[]),
            Jsonb::Object(members) => (&[], members),
            _ => (&[], &[]),
        };
        items.iter().chain(members.iter().map(|member| &member.1))
    }

    pub(crate) fn is_scalar(&self) -> bool {
        !matches!(self, Jsonb::Array(_) | Jsonb::Object(_))
    }

    /// As `jsonb_typeof` names it.
    pub(crate) fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank() - 1)]
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Jsonb::Null => 1,
            Jsonb::String(_) => 2,
            Jsonb::Number(_) => 3,
            Jsonb::Bool(_) => 4,
            Jsonb::Array(_) => 5,
            Jsonb::Object(_) => 6,
        }
    }

    /// As a whole document, though nowhere within one, an empty array sorts first.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Jsonb::Array(items) if items.is_empty())
    }

    pub(crate) fn cmp_documents(&self, other: &Jsonb) -> Ordering {
        other.sorts_first().cmp(&self.sorts_first()).then_with(|| self.cmp(other))
    }

    pub(crate) fn memory_size(&self) -> usize {
        let own = match self {
            Jsonb::String(text) => text.len(),
            Jsonb::Number(number) => number.heap_size(),
            Jsonb::Object(members) => members.iter().map(|member| 16 + member.0.len()).sum(),
            _ => 0,
        };
        size_of::<Jsonb>() + own + self.children().map(Jsonb::memory_size).sum::<usize>()
    }

    fn depth(&self) -> usize {
        self.children().map(|child| 1 + child.depth()).max().unwrap_or(0)
    }

    /// Checks a tree that a function has put together from others against the limits.
    pub(crate) fn into_checked(self) -> Result<Value> {
        check_depth(self.depth())?;
        check_size(self.memory_size())?;
        Ok(self.into())
    }

    /// Writes on one line, or over many if `indent` gives the depth.
    pub(crate) fn write(&self, indent: Option<usize>, out: &mut Vec<u8>) {
        let brackets = match self {
            Jsonb::Null => return out.extend(b"null"),
            Jsonb::Bool(value) => return out.extend(value.to_string().as_bytes()),
            Jsonb::Number(number) => return out.extend(number.to_string().as_bytes()),
            Jsonb::String(text) => return write_string(text, out),
            Jsonb::Array(_) => b"[]",
            Jsonb::Object(_) => b"{}",
        };
        let new_line = |indent: Option<usize>, out: &mut Vec<u8>| {
            if let Some(depth) = indent {
                spend(depth);
                out.push(b'\n');
                out.resize(out.len() + 4 * depth, b' ');
            }
        };
        let inner = indent.map(|depth| depth + 1);
        out.push(brackets[0]);
        for (index, child) in self.children().enumerate() {
            spend(1);
            crate::meter::expect_growth(out);
            if index > 0 {
                out.extend(if indent.is_some() { "," } else { ", " }.as_bytes());
            }
            new_line(inner, out);
            if let Jsonb::Object(members) = self {
                write_string(&members[index].0, out);
                out.extend(b": ");
            }
            child.write(inner, out);
        }
        new_line(indent, out);
        out.push(brackets[1]);
    }

    pub(crate) fn to_text(&self) -> String {
        crate::written(|out| self.write(None, out))
    }
}

impl Ord for Jsonb {
    fn cmp(&self, other: &Jsonb) -> Ordering {
        spend(1);
        match (self, other) {
            (Jsonb::String(a), Jsonb::String(b)) => a.cmp(b),
            (Jsonb::Number(a), Jsonb::Number(b)) => a.cmp(b),
            (Jsonb::Bool(a), Jsonb::Bool(b)) => a.cmp(b),
            (Jsonb::Array(a), Jsonb::Array(b)) => (a.len(), a).cmp(&(b.len(), b)),
            (Jsonb::Object(a), Jsonb::Object(b)) => (a.len(), a).cmp(&(b.len(), b)),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Jsonb {
    fn partial_cmp(&self, other: &Jsonb) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
