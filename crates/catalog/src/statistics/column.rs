//! One column's values in brief, and the share of rows that a comparison with them passes.

use baton_values::{Type, Value, encode_row};

const MOST_COMMON: usize = 100;
const BUCKETS: usize = 100;
/// A value that takes more bytes is taken to be rare, and is not kept.
const LARGEST_KEPT: usize = 128;

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnStatistics {
    pub(crate) column: usize,
    pub(crate) ty: Type,
    pub null_share: f64,
    /// The mean stored size of a value that is not NULL.
    pub width: u32,
    pub distinct: f64,
    /// The most common values in their order, and the share of the rows that has each.
    pub common: Vec<Value>,
    pub common_shares: Vec<f64>,
    /// They divide the other values into equally many.
    pub bounds: Vec<Value>,
    /// From -1 to 1, how closely the values follow the order in which the rows are stored.
    pub correlation: f64,
}

pub(super) struct Sampled {
    pub value: Value,
    pub leaf: usize,
    pub position: usize,
}

/// Conditions seldom compare the others as a whole, and the fields of a row may change.
pub(super) fn is_sampled(ty: Type) -> bool {
    !(ty.is_row() || ty.element().is_some() || matches!(ty, Type::Json | Type::Jsonb))
}

impl ColumnStatistics {
    /// `values` are in the table's order, and are from this `share` of its leaves.
    pub(super) fn of(column: usize, ty: Type, mut values: Vec<Sampled>, share: f64) -> Self {
        let (rows, mut encoded) = (values.len() as f64, Vec::new());
        values.retain(|it| !it.value.is_null());
        let stored_size = |it: &Sampled| {
            encoded.clear();
            encode_row([&it.value], &mut encoded);
            encoded.len() - 1
        };
        let bytes = values.iter().map(stored_size).sum::<usize>();
        values.sort_by(|one, other| one.value.cmp(&other.value));
        let mut runs = Vec::from_iter(values.chunk_by(|one, next| one.value == next.value));
        let distinct = count_distinct(&runs, share);

        // Where the sample has missed values, one must stand out by more than chance to be common.
        let mean = values.len() as f64 / runs.len() as f64;
        let has_all = runs.len() <= MOST_COMMON && distinct <= runs.len() as f64;
        let least = if has_all { 1.0 } else { mean + 4.0 * mean.sqrt() };
        runs.retain(|run| run[0].value.memory_size() <= LARGEST_KEPT);
        let mut counts = Vec::from_iter(runs.iter().map(|run| run.len()));
        counts.sort_unstable();
        let least = least.max(counts.iter().nth_back(MOST_COMMON).map_or(0.0, |it| *it as f64));
        let common = Vec::from_iter(runs.extract_if(.., |run| run.len() as f64 > least));
        let (buckets, others) =
            (BUCKETS.min(runs.len().max(1) - 1), Vec::from_iter(runs.into_iter().flatten()));
        let bound = |at: usize| {
            Some(others[(at * others.len().checked_sub(1)?).checked_div(buckets)?].value.clone())
        };
        Self {
            column,
            ty,
            null_share: 1.0 - values.len() as f64 / rows,
            width: bytes.checked_div(values.len()).unwrap_or(0) as u32,
            distinct,
            common: common.iter().map(|run| run[0].value.clone()).collect(),
            common_shares: common.iter().map(|run| run.len() as f64 / rows).collect(),
            bounds: (0..=buckets).filter_map(bound).collect(),
            correlation: correlation(&values),
        }
    }

    /// The share of rows with a value that is not common.
    fn other_share(&self) -> f64 {
        (1.0 - self.null_share - self.common_shares.iter().sum::<f64>()).max(0.0)
    }

    /// For a value that is not known yet.
    pub fn share_of_any_value(&self) -> f64 {
        (1.0 - self.null_share) / self.distinct.max(1.0)
    }

    pub fn share_of(&self, value: &Value) -> f64 {
        match self.common.binary_search(value) {
            Ok(at) => self.common_shares[at],
            Err(_) if value.is_null() => 0.0,
            Err(_) => self.other_share() / (self.distinct - self.common.len() as f64).max(1.0),
        }
    }

    /// The share of rows whose value is less than `limit`, or is equal to it if that is `included`.
    pub fn share_below(&self, limit: &Value, included: bool) -> f64 {
        let is_below = |value: &Value| value < limit || included && value == limit;
        let common = &self.common_shares[..self.common.partition_point(is_below)];
        let others = match self.bounds.partition_point(is_below) {
            _ if self.bounds.is_empty() => 0.5,
            0 => 0.0,
            at if at == self.bounds.len() => 1.0,
            at => {
                let within = place_between(&self.bounds[at - 1], limit, &self.bounds[at]);
                ((at - 1) as f64 + within.unwrap_or(0.5)) / (self.bounds.len() - 1) as f64
            }
        };
        common.iter().sum::<f64>() + others * self.other_share()
    }
}

/// The estimator of Haas and Stokes, over leaves and not rows. Equal values often lie together, and a
/// value that fills one leaf says as little about the other leaves as one that is in a single row.
fn count_distinct(runs: &[&[Sampled]], share: f64) -> f64 {
    let leaves = runs.iter().map(|run| run.chunk_by(|one, next| one.leaf == next.leaf).count());
    let (all, lone) = (leaves.clone().sum::<usize>(), leaves.filter(|count| *count == 1).count());
    (runs.len() as f64 / (1.0 - (1.0 - share) * lone as f64 / all.max(1) as f64)).round()
}

/// That between the ranks of sorted values and their positions.
fn correlation(sorted: &[Sampled]) -> f64 {
    let pairs = || sorted.iter().enumerate().map(|(rank, it)| [rank as f64, it.position as f64]);
    let means = [0, 1].map(|side| pairs().map(|it| it[side]).sum::<f64>() / sorted.len() as f64);
    let moment =
        |a: usize, b: usize| pairs().map(|it| (it[a] - means[a]) * (it[b] - means[b])).sum::<f64>();
    Some(moment(0, 1) / (moment(0, 0) * moment(1, 1)).sqrt())
        .filter(|it| it.is_finite())
        .unwrap_or(1.0)
}

/// How far `value` is on the way from `low` to `high`, if they have distances.
fn place_between(low: &Value, value: &Value, high: &Value) -> Option<f64> {
    let [low, value, high] = [low, value, high].map(|it| match it {
        Value::Int(number) | Value::Time(number) | Value::Timestamp(number) => Some(*number as f64),
        Value::Date(days) => Some(f64::from(*days)),
        Value::Float(number) => Some(*number),
        other => other
            .as_exact()
            .map(|it| it.coefficient as f64 / 10f64.powi(it.scale.unwrap_or(0).into())),
    });
    Some((value? - low?) / (high? - low?)).filter(|place| (0.0..=1.0).contains(place))
}
