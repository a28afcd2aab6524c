//! Foresees which rows a statement's routines will touch, so that `SELECT pay($1, $2, $3)` is routed
//! and gathers its leaves as the same statements would in a pipeline.
//!
//! A *footprint* is learnt from a few sampled runs. It lists the statements that the routines ran, at
//! any depth, and for each of their parameters the part of the outer parameters that it has always
//! equalled, or the few parts among which it has always been. That covers triggers, loops over arrays, sorted
//! keys and nested calls, with no analysis of any body.
//!
//! It is only a hint, and no user's code runs to make it. A wrong one costs a fetch or a short wait.

use std::iter::repeat;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use baton_query::Shape;
use baton_values::{Type, Value};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::runner::Plan;

/// A guess is used once it has been right so many times in a row.
const CONVINCING: u32 = 4;
/// Every run is sampled until so many have ended, and then one in so many. To count those that have begun
/// would leave a crowd without a footprint just when the first of them are stuck in its queues.
const FIRST_SAMPLES: u32 = 8;
const SAMPLE_EVERY: u32 = 256;
const MAX_STEPS: usize = 16;
/// Of an array that is followed, and of the places among which a value may be.
const MAX_LISTED: usize = 8;
/// Of the outer parameters, with their elements and fields.
const MAX_PARTS: usize = 64;
/// A longer value is unlikely to be a key.
const MAX_KEY_BYTES: usize = 256;

/// A statement with its parameters.
pub(crate) type Foreseen = (Arc<Plan>, Vec<Value>);
/// The position of a parameter, and then of each element or field on the way to a part of it.
type Path = SmallVec<[u8; 8]>;

#[derive(Default)]
pub(crate) struct Footprint {
    runs: AtomicU32,
    learnt: AtomicU32,
    steps: Mutex<Vec<Step>>,
}

/// What the routines of one run have done.
#[derive(Default)]
pub(crate) struct Sample(Vec<Foreseen>);

struct Step {
    plan: Arc<Plan>,
    parameters: Vec<Guess>,
    /// Which of the last samples had it, the latest in the lowest bit.
    sightings: u8,
}

enum Guess {
    Value(Sources),
    Row(Shape, Vec<Guess>),
    /// Its `items` count if it is no part of the outer parameters as a whole.
    Array {
        whole: Sources,
        items: Vec<Guess>,
    },
}

/// Where a value has come from in the last `streak` samples.
struct Sources {
    /// These have held it each time. So has `constant`, if present.
    always: Vec<Path>,
    constant: Option<Value>,
    /// One of these has, unless there are none.
    among: Vec<Path>,
    streak: u32,
}

impl Sample {
    pub fn note(&mut self, plan: &Arc<Plan>, parameters: &[Value]) {
        if self.0.len() < MAX_STEPS && plan.is_portable && !plan.prepared.relations().is_empty() {
            self.0.push((plan.clone(), parameters.to_vec()));
        }
    }
}

impl Footprint {
    /// Call it once for each run.
    pub fn wants_sample(&self) -> bool {
        let run = self.runs.fetch_add(1, Ordering::Relaxed);
        self.learnt.load(Ordering::Relaxed) < FIRST_SAMPLES || run.is_multiple_of(SAMPLE_EVERY)
    }

    pub fn learn(&self, outer: &[Value], Sample(sample): Sample) {
        let mut parts = Vec::new();
        list_parts(outer, &Path::new(), &mut parts);
        let mut steps = self.steps.lock();
        self.learnt.fetch_add(1, Ordering::Relaxed);
        let mut earlier = std::mem::take(&mut *steps);
        earlier.iter_mut().for_each(|step| step.sightings <<= 1);
        let plans = Vec::from_iter(sample.iter().map(|(plan, _)| plan.clone()));
        for (plan, values) in sample {
            let known = earlier.iter().position(|step| Arc::ptr_eq(&step.plan, &plan));
            let is_forerunner = |step: &Step| {
                step.is_like(&plan) && !plans.iter().any(|it| Arc::ptr_eq(it, &step.plan))
            };
            let known = known.or_else(|| earlier.iter().position(is_forerunner));
            let known = known.map(|at| earlier.remove(at));
            let sightings = known.as_ref().map_or(0, |step| step.sightings) | 1;
            let mut guesses = known.into_iter().flat_map(|step| step.parameters);
            let parameters =
                values.iter().map(|it| Guess::revised(guesses.next(), it, &parts)).collect();
            steps.push(Step { plan, parameters, sightings });
        }
        steps.extend(earlier.into_iter().filter(|step| step.sightings != 0).take(MAX_STEPS));
    }

    /// The statements that most runs have had. A parameter that can't be told is NULL, and so finds no row.
    pub fn foresee(&self, outer: &[Value]) -> Vec<Foreseen> {
        let mut foreseen = Vec::<Foreseen>::new();
        for step in self.steps.lock().iter().filter(|step| step.is_usual()) {
            for way in 0..step.parameters.iter().map(Guess::ways).max().unwrap_or(1) {
                let types = step.plan.prepared.parameters().iter().chain(repeat(&Type::Void));
                let typed = step.parameters.iter().zip(types);
                let values = Vec::from_iter(typed.map(|(it, ty)| it.value(outer, way, *ty)));
                let is_same = |it: &Foreseen| Arc::ptr_eq(&it.0, &step.plan) && it.1 == values;
                if foreseen.len() < 2 * MAX_STEPS && !foreseen.iter().any(is_same) {
                    foreseen.push((step.plan.clone(), values));
                }
            }
        }
        foreseen
    }

    pub fn has_writes(&self) -> bool {
        self.steps.lock().iter().any(|step| step.is_usual() && step.plan.prepared.writes())
    }
}

impl Step {
    fn is_usual(&self) -> bool {
        self.sightings.count_ones() >= 6
    }

    /// Whether `plan` may be the same statement's, after its routine has been replaced or it has been planned again.
    fn is_like(&self, plan: &Plan) -> bool {
        let (old, new) = (&self.plan.prepared, &plan.prepared);
        (old.command(), old.writes(), old.parameters())
            == (new.command(), new.writes(), new.parameters())
            && old.relations().iter().map(|it| it.oid).eq(new.relations().iter().map(|it| it.oid))
    }
}

impl Guess {
    /// `parts` are those of the outer parameters in the run that had this `value`.
    fn revised(earlier: Option<Self>, value: &Value, parts: &[(Path, &Value)]) -> Self {
        let each = |earlier: Vec<Self>| {
            let mut earlier = earlier.into_iter();
            parts_of(value).iter().map(|it| Self::revised(earlier.next(), it, parts)).collect()
        };
        match (value, earlier) {
            (Value::Record(row), Some(Self::Row(shape, fields))) if shape == row.shape => {
                Self::Row(shape, each(fields))
            }
            (Value::Record(row), _) => Self::Row(row.shape.clone(), each(Vec::new())),
            (Value::Array(array), earlier) if array.items.len() <= MAX_LISTED => {
                let (whole, items) = match earlier {
                    Some(Self::Array { whole, items }) => (Some(whole), items),
                    _ => Default::default(),
                };
                Self::Array { whole: Sources::revised(whole, value, parts), items: each(items) }
            }
            (_, Some(Self::Value(earlier))) => {
                Self::Value(Sources::revised(Some(earlier), value, parts))
            }
            _ => Self::Value(Sources::revised(None, value, parts)),
        }
    }

    /// In how many ways it may turn out.
    fn ways(&self) -> usize {
        match self {
            Self::Value(it) if it.is_convincing() && it.is_ambiguous() => it.among.len(),
            Self::Row(_, fields) => fields.iter().map(Self::ways).max().unwrap_or(1),
            _ => 1,
        }
    }

    fn value(&self, outer: &[Value], way: usize, ty: Type) -> Value {
        match self {
            Self::Row(shape, fields) => {
                let fields = fields.iter().zip(&**shape).map(|(it, of)| it.value(outer, way, of.1));
                Value::record(shape.clone(), fields.collect())
            }
            Self::Array { whole, .. }
                if let array @ Value::Array(_) = whole.value(outer, way, ty) =>
            {
                array
            }
            // Sorted items each take one way, so that together they have all.
            Self::Array { items, .. } => {
                let ty = ty.element().unwrap_or(Type::Void);
                Value::array((way..).zip(items).map(|(way, it)| it.value(outer, way, ty)).collect())
            }
            Self::Value(sources) => sources.value(outer, way, ty),
        }
    }
}

impl Sources {
    fn revised(earlier: Option<Self>, value: &Value, parts: &[(Path, &Value)]) -> Self {
        let value = if may_be_key(value) { value } else { &Value::Null };
        let holders = parts.iter().filter(|(_, part)| *part == value);
        let mut holders = Vec::from_iter(holders.map(|(path, _)| path.clone()));
        holders.truncate(MAX_LISTED);
        if let Some(Self { mut always, constant, mut among, streak, .. }) = earlier {
            always.retain(|path| holders.contains(path));
            if holders.is_empty() || among.is_empty() {
                among.clear();
            } else if !holders.iter().any(|path| among.contains(path)) {
                among.extend(holders.iter().cloned());
                among.sort_unstable();
                among.truncate(MAX_LISTED);
            }
            let constant = constant.filter(|constant| constant == value);
            if !always.is_empty() || !among.is_empty() || constant.is_some() {
                return Self { always, constant, among, streak: streak.saturating_add(1) };
            }
        }
        Self { among: holders.clone(), always: holders, constant: Some(value.clone()), streak: 1 }
    }

    fn is_convincing(&self) -> bool {
        self.streak >= CONVINCING
    }

    fn is_ambiguous(&self) -> bool {
        self.always.is_empty() && self.constant.is_none()
    }

    fn value(&self, outer: &[Value], way: usize, ty: Type) -> Value {
        let path = match self.always.first() {
            _ if !self.is_convincing() => return Value::Null,
            Some(path) => path,
            None if self.is_ambiguous() => &self.among[way % self.among.len()],
            None => return self.constant.clone().into(),
        };
        follow(outer, path).filter(|it| may_be_key(it) && is_of_type(it, ty)).cloned().into()
    }
}

/// Whether a value of any type is surely a valid one of `ty`. Types share the variants of [`Value`], and the
/// routine has not converted or checked this one yet, so a text may be no JSON, or a number out of range.
fn is_of_type(value: &Value, ty: Type) -> bool {
    match (value, ty) {
        (Value::Int(number), Type::Int2) => i16::try_from(*number).is_ok(),
        (Value::Int(number), Type::Int4) => i32::try_from(*number).is_ok(),
        (Value::Int(number), Type::Oid) => u32::try_from(*number).is_ok(),
        (Value::Array(array), Type::Array(_)) => {
            ty.element().is_some_and(|ty| array.items.iter().all(|it| is_of_type(it, ty)))
        }
        (Value::Int(_), Type::Int8)
        | (Value::Bool(_), Type::Bool)
        | (Value::Float(_), Type::Float8)
        | (Value::Numeric(_), Type::Numeric)
        | (Value::Text(_), Type::Text | Type::Varchar)
        | (Value::Bpchar(_), Type::Bpchar)
        | (Value::Bytea(_), Type::Bytea)
        | (Value::Uuid(_), Type::Uuid)
        | (Value::Date(_), Type::Date)
        | (Value::Time(_), Type::Time)
        | (Value::Timestamp(_), Type::Timestamp | Type::Timestamptz)
        | (Value::Interval(_), Type::Interval)
        | (Value::Enum(_), Type::Enum(_)) => true,
        _ => false,
    }
}

fn may_be_key(value: &Value) -> bool {
    match value {
        Value::Array(array) => {
            let is_plain = |it: &Value| parts_of(it).is_empty() && may_be_key(it);
            (1..=MAX_LISTED).contains(&array.items.len()) && array.items.iter().all(is_plain)
        }
        Value::Null | Value::Record(_) | Value::Jsonb(_) => false,
        _ => value.memory_size() <= MAX_KEY_BYTES,
    }
}

fn parts_of(value: &Value) -> &[Value] {
    match value {
        Value::Array(array) => &array.items,
        Value::Record(row) => &row.fields,
        _ => &[],
    }
}

fn list_parts<'v>(values: &'v [Value], at: &Path, found: &mut Vec<(Path, &'v Value)>) {
    for (position, value) in (0..MAX_STEPS as u8).zip(values) {
        if found.len() < MAX_PARTS {
            let path = at.iter().copied().chain([position]).collect();
            list_parts(parts_of(value), &path, found);
            found.extend(may_be_key(value).then_some((path, value)));
        }
    }
}

fn follow<'v>(values: &'v [Value], path: &[u8]) -> Option<&'v Value> {
    let (&position, rest) = path.split_first()?;
    let value = values.get(usize::from(position))?;
    if rest.is_empty() { Some(value) } else { follow(parts_of(value), rest) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_sampled_until_enough_of_them_have_ended() {
        let footprint = Footprint::default();
        assert!((0..100).all(|_| footprint.wants_sample()));
        (0..FIRST_SAMPLES).for_each(|_| footprint.learn(&[], Sample::default()));
        assert_eq!((0..SAMPLE_EVERY).filter(|_| footprint.wants_sample()).count(), 1);
    }

    fn ints(numbers: &[i64]) -> Vec<Value> {
        numbers.iter().copied().map(Value::Int).collect()
    }

    /// Learns how `derive` gets a value from two numbers, and lists its guesses for these.
    fn guesses(derive: fn(i64, i64) -> Value, outer: &[Value]) -> Vec<Value> {
        let learn = |earlier, [a, b]: [i64; 2]| {
            let (outer, mut parts) = (ints(&[a, b]), Vec::new());
            list_parts(&outer, &Path::new(), &mut parts);
            Some(Guess::revised(earlier, &derive(a, b), &parts))
        };
        let guess = [[1, 2], [4, 3], [5, 6], [8, 7]].into_iter().fold(None, learn).unwrap();
        let is_array = matches!(derive(0, 0), Value::Array(_));
        let ty = if is_array { Type::Int4.array().unwrap() } else { Type::Int4 };
        (0..guess.ways()).map(|way| guess.value(outer, way, ty)).collect()
    }

    #[test]
    fn sorted_keys_and_arrays_are_foreseen_and_computed_ones_are_not() {
        let outer = &ints(&[20, 10]);
        assert_eq!(guesses(|a, b| a.min(b).into(), outer), ints(&[20, 10]));
        let sorted = guesses(|a, b| Value::array(ints(&[a.min(b), a.max(b)])), outer);
        assert_eq!(sorted, [Value::array(ints(&[20, 10]))]);
        assert_eq!(guesses(|a, b| (100 * a + b).into(), outer), [Value::Null]);
    }

    #[test]
    fn a_value_of_another_kind_is_not_taken_for_the_key() {
        assert_eq!(guesses(|a, _| a.into(), &["ten".into()]), [Value::Null]);
        assert_eq!(guesses(|a, _| a.into(), &ints(&[1 << 40])), [Value::Null]);
    }
}
