//! Takes a bounded sample of some kind of event in each period, however many there are.

/// About how many events a member samples in a period.
pub const SAMPLES: usize = 256;

/// One worker's part of the sample.
pub struct Sampler<T> {
    /// Events in this period, and how many of them have been chosen.
    seen: u32,
    chosen: u32,
    /// How many events have gone by since the last that was chosen, and how many are to.
    skipped: u32,
    to_skip: u32,
    samples: Vec<T>,
    period: u32,
}

/// Finds a sample again, for as long as its period lasts.
#[derive(Clone, Copy)]
pub struct SampleId {
    period: u32,
    at: usize,
}

impl<T> Default for Sampler<T> {
    fn default() -> Self {
        Self { seen: 0, chosen: 0, skipped: 0, to_skip: 0, samples: Vec::new(), period: 0 }
    }
}

impl<T> Sampler<T> {
    /// Counts an event, and says whether it is one for the sample.
    pub fn chooses_next(&mut self) -> bool {
        let is_chosen = self.skipped >= self.to_skip && (self.chosen as usize) < SAMPLES;
        self.seen += 1;
        self.chosen += u32::from(is_chosen);
        self.skipped = if is_chosen { 0 } else { self.skipped + 1 };
        is_chosen
    }

    pub fn add(&mut self, sample: T) -> SampleId {
        self.samples.push(sample);
        SampleId { period: self.period, at: self.samples.len() - 1 }
    }

    /// One that has been taken goes on as a new sample.
    pub fn reopen(&mut self, id: &mut SampleId) -> &mut T
    where
        T: Default,
    {
        if id.period != self.period {
            *id = self.add(T::default());
        }
        &mut self.samples[id.at]
    }

    /// Ends the period of all a member's workers, and sets the next period's share by how many events
    /// there were. Returns the samples, and how many events each stands for.
    pub fn take_all(workers: &mut [&mut Self]) -> (Vec<T>, u32) {
        let (mut samples, mut seen, mut chosen) = (Vec::new(), 0, 0);
        for worker in workers.iter_mut() {
            samples.append(&mut worker.samples);
            worker.period = worker.period.wrapping_add(1);
            seen += std::mem::take(&mut worker.seen);
            chosen += std::mem::take(&mut worker.chosen);
        }
        workers.iter_mut().for_each(|worker| worker.to_skip = seen / SAMPLES as u32);
        (samples, (seen as f32 / chosen.max(1) as f32).round() as u32)
    }
}
