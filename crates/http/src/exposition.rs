//! One scrape's figures, for Prometheus.

use std::fmt;

use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{
    EncodeCounterValue, EncodeGaugeValue, EncodeMetric, MetricEncoder, NoLabelSet,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

pub type Labels = Vec<(&'static str, String)>;

/// A figure is a counter if its name ends in `_total`, and otherwise a gauge.
pub struct Exposition(Registry);

impl Default for Exposition {
    fn default() -> Self {
        Self(Registry::with_prefix("baton"))
    }
}

impl Exposition {
    pub fn figure(&mut self, name: &str, help: &str, value: u64) {
        match name.strip_suffix("_total") {
            Some(name) => self.0.register(name, help, ConstCounter::new(value)),
            None => self.0.register(name, help, ConstGauge::new(value)),
        }
    }

    pub fn family<N>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, N)>,
    ) where
        N: EncodeCounterValue + EncodeGaugeValue + fmt::Debug + Send + Sync + 'static,
    {
        let counter = name.strip_suffix("_total");
        let family = Family { is_counter: counter.is_some(), samples: Vec::from_iter(samples) };
        self.0.register(counter.unwrap_or(name), help, family);
    }

    /// Each bucket is its upper end, and how many values are in it and in no earlier one.
    pub fn histogram(&mut self, name: &str, help: &str, sum: f64, buckets: Vec<(f64, u64)>) {
        self.0.register(name, help, Histogram { sum, buckets });
    }
}

impl From<Exposition> for String {
    fn from(Exposition(registry): Exposition) -> Self {
        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any text");
        text
    }
}

#[derive(Debug)]
struct Family<N> {
    is_counter: bool,
    samples: Vec<(Labels, N)>,
}

impl<N: EncodeCounterValue + EncodeGaugeValue> EncodeMetric for Family<N> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.samples.iter().try_for_each(|(labels, value)| {
            let mut sample = encoder.encode_family(labels)?;
            match self.is_counter {
                true => sample.encode_counter::<NoLabelSet, _, u64>(value, None),
                false => sample.encode_gauge(value),
            }
        })
    }

    fn metric_type(&self) -> MetricType {
        if self.is_counter { MetricType::Counter } else { MetricType::Gauge }
    }
}

#[derive(Debug)]
struct Histogram {
    sum: f64,
    buckets: Vec<(f64, u64)>,
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let count = self.buckets.iter().map(|(_, within)| within).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
