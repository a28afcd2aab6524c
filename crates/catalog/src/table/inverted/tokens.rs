//! What an inverted index keeps of a value, and what a search looks for. This is part of the stored format.
//!
//! A *token* is a hash of one fact about a value, and of the value's place among the index's parts:
//!
//! - An array has one for each item but NULL, or else one that says that it is empty.
//! - A `jsonb` has one for each scalar together with the keys that lead to it. Under `jsonb_ops` it
//!   also has one for each string that `?` finds in it.

use std::hash::Hasher;

use baton_values::{Jsonb, Result, SortOrder, Type, Value, encode_key, sql_error};
use siphasher::sip::SipHasher13;

use crate::{Index, IndexPart, OperatorClass};

/// A row's tokens are computed in one turn, which this keeps to about a tenth of a second.
const MAX_TOKENS: usize = 1 << 20;
/// More lists would seldom narrow a search by as much as they cost to read.
const MAX_REQUIRED: usize = 16;
/// Rather than merge more lists than this, a search reads the table.
const MAX_ALTERNATIVES: usize = 1 << 14;

pub(super) type Token = [u8; 8];

#[derive(Clone, Copy)]
enum Fact {
    Item = 0,
    Empty = 1,
    Key = 2,
    /// One more key on the way to a scalar.
    Step = 3,
    Null = 4,
    Bool = 5,
    Number = 6,
    String = 7,
}

fn hash(place: u64, fact: Fact, bytes: &[u8]) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(place, fact as u64);
    hasher.write(bytes);
    hasher.finish()
}

#[derive(Default)]
pub(super) struct Tokens {
    /// It stops growing just past [`MAX_TOKENS`].
    found: Vec<Token>,
    room: Vec<u8>,
}

impl Tokens {
    fn is_overfull(&self) -> bool {
        self.found.len() > MAX_TOKENS
    }

    fn push(&mut self, place: u64, fact: Fact, value: &Value) {
        if !self.is_overfull() {
            // Equal values, such as 1.0 and 1.00, have equal keys.
            self.room.clear();
            encode_key(value, SortOrder::ASCENDING, &mut self.room);
            baton_values::meter::spend_bytes(self.room.len());
            self.found.push(hash(place, fact, &self.room).to_be_bytes());
        }
    }

    fn push_items(&mut self, place: u64, fact: Fact, items: &[Value]) {
        items.iter().filter(|item| !item.is_null()).for_each(|item| self.push(place, fact, item));
    }

    fn push_array(&mut self, place: u64, items: &[Value]) {
        match items {
            [] => self.push(place, Fact::Empty, &Value::Null),
            _ => self.push_items(place, Fact::Item, items),
        }
    }

    fn push_scalars(&mut self, place: u64, json: &Jsonb) {
        match json {
            _ if self.is_overfull() => {}
            Jsonb::Null => self.push(place, Fact::Null, &Value::Null),
            Jsonb::Bool(truth) => self.push(place, Fact::Bool, &(*truth).into()),
            Jsonb::Number(number) => self.push(place, Fact::Number, &number.clone().into()),
            Jsonb::String(text) => self.push(place, Fact::String, &text.clone().into()),
            Jsonb::Array(items) => items.iter().for_each(|item| self.push_scalars(place, item)),
            Jsonb::Object(members) => {
                for (key, member) in members {
                    self.push_scalars(hash(place, Fact::Step, key.as_bytes()), member);
                }
            }
        }
    }

    fn push_keys(&mut self, place: u64, json: &Jsonb) {
        match json {
            Jsonb::String(text) => self.push(place, Fact::Key, &text.clone().into()),
            Jsonb::Array(items) => {
                let strings = items.iter().filter(|item| matches!(item, Jsonb::String(_)));
                strings.for_each(|string| self.push_keys(place, string));
            }
            Jsonb::Object(members) => {
                members
                    .iter()
                    .for_each(|(key, _)| self.push(place, Fact::Key, &key.clone().into()));
            }
            _ => {}
        }
    }

    /// Adds those of a row's value for one part of the index.
    pub fn add(&mut self, index: &Index, part: usize, value: &Value) {
        match value {
            Value::Array(array) => self.push_array(part as u64, &array.items),
            Value::Jsonb(json) => {
                self.push_scalars(part as u64, json);
                if has_keys(&index.parts[part]) {
                    self.push_keys(part as u64, json);
                }
            }
            _ => assert!(value.is_null(), "an inverted index takes only jsonb and arrays"),
        }
    }

    /// In order, and each once.
    pub fn sorted(mut self) -> Result<Vec<Token>> {
        if self.is_overfull() {
            let message = format!("a row may have at most {MAX_TOKENS} items in a GIN index");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        self.found.sort_unstable_by_key(|token| u64::from_be_bytes(*token));
        self.found.dedup();
        Ok(self.found)
    }
}

fn has_keys(part: &IndexPart) -> bool {
    part.class != Some(OperatorClass::JsonbPath)
}

/// What a condition asks of an indexed value and another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    Contains,
    IsContainedBy,
    Overlaps,
    Equals,
    HasAllKeys,
    HasAnyKey,
}

impl Probe {
    /// That of `value operator other`, if this part of an inverted index can serve it.
    pub fn of(part: &IndexPart, ty: Type, operator: &str) -> Option<Self> {
        match (operator, ty) {
            ("@>", _) => Some(Self::Contains),
            ("<@", Type::Array(_)) => Some(Self::IsContainedBy),
            ("&&", Type::Array(_)) => Some(Self::Overlaps),
            ("=", Type::Array(_)) => Some(Self::Equals),
            ("?" | "?&", Type::Jsonb) if has_keys(part) => Some(Self::HasAllKeys),
            ("?|", Type::Jsonb) if has_keys(part) => Some(Self::HasAnyKey),
            _ => None,
        }
    }
}

/// A search for the rows that have at least one token of each list.
#[derive(Debug, Default)]
pub struct Sought(pub(super) Vec<Vec<Token>>);

impl Sought {
    /// Narrows it to the rows that may pass a test of one part of the index against a value.
    pub fn narrow(&mut self, index: &Index, part: usize, probe: Probe, value: &Value) {
        let (place, mut tokens) = (part as u64, Tokens::default());
        let items = match value {
            Value::Array(array) => &array.items[..],
            single => std::slice::from_ref(single),
        };
        match (probe, value) {
            (_, Value::Null) => return self.0.push(Vec::new()),
            (_, Value::Jsonb(json)) => {
                tokens.push_scalars(place, json);
                if tokens.found.is_empty() && has_keys(&index.parts[part]) {
                    tokens.push_keys(place, json);
                }
            }
            (Probe::HasAllKeys | Probe::HasAnyKey, _) => tokens.push_items(place, Fact::Key, items),
            (Probe::Contains | Probe::Overlaps, _) => tokens.push_items(place, Fact::Item, items),
            (Probe::Equals, _) => tokens.push_array(place, items),
            (Probe::IsContainedBy, _) => {
                [items, &[]].iter().for_each(|it| tokens.push_array(place, it))
            }
        }
        let Ok(tokens) = tokens.sorted() else { return };
        match probe {
            Probe::Contains | Probe::Equals | Probe::HasAllKeys => {
                self.0.extend(tokens.into_iter().take(MAX_REQUIRED).map(|token| vec![token]));
            }
            _ => self.0.extend(Some(tokens).filter(|it| it.len() <= MAX_ALTERNATIVES)),
        }
    }

    /// Whether any row may pass, so that the index is of no use.
    pub fn is_everything(&self) -> bool {
        self.0.is_empty()
    }
}
