//! Foresees which rows a statement's routines will touch, so that `SELECT pay($1, $2, $3)` is routed
//! and gathers its leaves as the same statements would in a pipeline.
//!
//! A *footprint* is learnt from a few sampled runs. It lists the statements that the routines ran, at
//! any depth, and for each of their parameters the part of the outer parameters that it has always
//! equalled. That covers triggers, loops over arrays and nested calls, with no analysis of any body.
//!
//! It is only a hint, and no user's code runs to make it. A wrong one costs a fetch or a short wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use baton_query::Shape;
use baton_values::Value;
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
    /// `places` have all held the value in the last `streak` samples. So has `constant`, if present.
    Value {
        places: Vec<Path>,
        constant: Option<Value>,
        streak: u32,
    },
    Row(Shape, Vec<Guess>),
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
        for (plan, values) in sample {
            let known = earlier.iter().position(|step| Arc::ptr_eq(&step.plan, &plan));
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
        let foresee = |step: &Step| {
            (step.plan.clone(), step.parameters.iter().map(|it| it.value(outer)).collect())
        };
        self.steps.lock().iter().filter(|step| step.is_usual()).map(foresee).collect()
    }

    pub fn has_writes(&self) -> bool {
        self.steps.lock().iter().any(|step| step.is_usual() && step.plan.prepared.writes())
    }
}

impl Step {
    fn is_usual(&self) -> bool {
        self.sightings.count_ones() >= 6
    }
}

impl Guess {
    /// `parts` are those of the outer parameters in the run that had this `value`.
    fn revised(earlier: Option<Self>, value: &Value, parts: &[(Path, &Value)]) -> Self {
        if let Value::Record(row) = value {
            let mut earlier = match earlier {
                Some(Self::Row(shape, fields)) if shape == row.shape => fields.into_iter(),
                _ => Default::default(),
            };
            let fields = row.fields.iter().map(|field| Self::revised(earlier.next(), field, parts));
            return Self::Row(row.shape.clone(), fields.collect());
        }
        let value = if may_be_key(value) { value } else { &Value::Null };
        let holders = parts.iter().filter(|(_, part)| *part == value).map(|(path, _)| path.clone());
        let holders: Vec<_> = holders.collect();
        if let Some(Self::Value { mut places, constant, streak }) = earlier {
            places.retain(|path| holders.contains(path));
            let constant = constant.filter(|constant| constant == value);
            if !places.is_empty() || constant.is_some() {
                return Self::Value { places, constant, streak: streak.saturating_add(1) };
            }
        }
        Self::Value { places: holders, constant: Some(value.clone()), streak: 1 }
    }

    fn value(&self, outer: &[Value]) -> Value {
        match self {
            Self::Row(shape, fields) => {
                Value::record(shape.clone(), fields.iter().map(|it| it.value(outer)).collect())
            }
            Self::Value { streak: ..CONVINCING, .. } => Value::Null,
            Self::Value { places, constant, .. } => match places.first() {
                Some(path) => follow(outer, path).cloned().into(),
                None => constant.clone().into(),
            },
        }
    }
}

/// Two such values are equal only if they are of one kind, so one can always stand for the other.
fn may_be_key(value: &Value) -> bool {
    let is_simple =
        !matches!(value, Value::Null | Value::Array(_) | Value::Record(_) | Value::Jsonb(_));
    is_simple && value.memory_size() <= MAX_KEY_BYTES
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
}
