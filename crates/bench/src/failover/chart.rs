//! Draws a failover as SVG: throughput and latency over the whole run, and beside them a close-up
//! of the fault that made survivors wait longest, with the phases of its recovery.

use std::ops::Range;
use std::time::Duration;

use super::waits::{Episode, Waits, p99, waits_by_slice};
use crate::load::Sample;
use crate::millis;

const PANEL_WIDTH: f64 = 430.0;
const PANEL_HEIGHT: f64 = 150.0;
const PHASE_COLOURS: [&str; 4] = ["#d1495b", "#edae49", "#00798c", "#9aa5b1"];

/// Maps a time in the panel's unit, and a share of its height, to the page.
struct Panel {
    left: f64,
    top: f64,
    times: Range<f64>,
}

impl Panel {
    fn x(&self, time: f64) -> f64 {
        let share = (time - self.times.start) / (self.times.end - self.times.start);
        self.left + PANEL_WIDTH * share.clamp(0.0, 1.0)
    }

    fn y(&self, share: f64) -> f64 {
        self.top + PANEL_HEIGHT * (1.0 - share.clamp(0.0, 1.0))
    }
}

#[derive(Default)]
struct Svg(String);

impl Svg {
    fn text(&mut self, (x, y): (f64, f64), style: &str, text: &str) {
        self.0 += &format!("<text x='{x:.0}' y='{y:.0}' {style}>{text}</text>\n");
    }

    fn line(&mut self, colour: &str, points: impl IntoIterator<Item = (f64, f64)>) {
        let points: String = points.into_iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
        self.0 += &format!("<polyline fill='none' stroke='{colour}' points='{points}'/>\n");
    }

    fn band(&mut self, colour: &str, xs: Range<f64>, top: f64, height: f64) {
        let (x, width) = (xs.start, (xs.end - xs.start).max(1.0));
        self.0 += &format!(
            "<rect x='{x:.1}' y='{top}' width='{width:.1}' height='{height}' fill='{colour}'/>\n"
        );
    }

    /// Draws a grid with a label at each of `levels`, which are shares of the height.
    fn axes(&mut self, panel: &Panel, title: &str, levels: impl Iterator<Item = (f64, f64)>) {
        self.text((panel.left, panel.top - 8.0), "", title);
        for (share, label) in levels {
            let y = panel.y(share);
            self.line("#e3e6ea", [(panel.left, y), (panel.left + PANEL_WIDTH, y)]);
            self.text((panel.left - 6.0, y + 4.0), "text-anchor='end'", &label.to_string());
        }
        let step = round_up((panel.times.end - panel.times.start) / 8.0);
        for index in (panel.times.start / step).ceil() as i32..=(panel.times.end / step) as i32 {
            let time = f64::from(index) * step;
            let place = (panel.x(time), panel.y(0.0) + 15.0);
            self.text(place, "text-anchor='middle'", &format!("{time:.0}"));
        }
    }

    /// Draws throughput above latency for the samples that finished in `period`, with time on the
    /// axis as `time_of` gives it. Returns the upper panel.
    fn column(
        &mut self,
        left: f64,
        samples: &[Sample],
        period: Range<Duration>,
        time_of: impl Fn(Duration) -> f64,
    ) -> Panel {
        let slice = ((period.end - period.start) / 400).max(Duration::from_millis(10));
        let inside = samples.iter().filter(|sample| period.contains(&sample.finished()));
        let mut slices = waits_by_slice(inside, slice);
        let index = |time: Duration| time.div_duration_f64(slice) as u32;
        let middle = |index: u32| time_of(slice * index + slice / 2);
        let indexes = index(period.start) + 1..index(period.end);
        let rate = |index| slices.get(&index).map_or(0, Vec::len) as f64 / slice.as_secs_f64();
        let times = time_of(period.start)..time_of(period.end);

        let upper = Panel { left, top: 60.0, times: times.clone() };
        let step = round_up(indexes.clone().map(rate).fold(4.0, f64::max) / 4.0);
        let levels = (0..=4).map(f64::from).map(|level| (level / 4.0, level * step));
        self.axes(&upper, "transactions a second", levels);
        let point = |index| (upper.x(middle(index)), upper.y(rate(index) / (4.0 * step)));
        self.line("#30638e", indexes.map(point));

        let lower = Panel { left, top: 265.0, times };
        let levels = (0..=4).map(|power| (f64::from(power) / 4.0, 10f64.powi(power)));
        self.axes(&lower, "wait in ms: 99th percentile (dark) and longest (light)", levels);
        let point = |index, wait| (lower.x(middle(index)), lower.y(millis(wait).log10() / 4.0));
        let longest = |waits: &[Duration]| waits.iter().copied().max().unwrap_or_default();
        self.line("#a9c4dc", slices.iter().map(|(&index, waits)| point(index, longest(waits))));
        self.line("#30638e", slices.iter_mut().map(|(&index, waits)| point(index, p99(waits))));
        upper
    }
}

/// The next of 1, 2, 5, 10, 20, 50 and so on.
fn round_up(number: f64) -> f64 {
    let power = 10f64.powf(number.max(1.0).log10().floor());
    [1.0, 2.0, 5.0].map(|n| n * power).into_iter().find(|&n| n >= number).unwrap_or(10.0 * power)
}

pub fn draw(samples: &[Sample], episodes: &[Episode], waits: &[Waits]) -> String {
    const BOLD: &str = "font-weight='bold' font-size='14'";
    let mut svg = Svg::default();
    let end = samples.iter().map(|sample| sample.finished()).max().unwrap_or_default();
    let whole = svg.column(70.0, samples, Duration::ZERO..end, |time| time.as_secs_f64());
    svg.text((whole.left, 24.0), BOLD, "The whole run, in seconds");
    for episode in episodes {
        let [from, to] = [episode.down.start, episode.down.end].map(|at| whole.x(at.as_secs_f64()));
        svg.band(PHASE_COLOURS[0], from..to, 445.0, 10.0);
    }
    svg.text((whole.left, 472.0), "", "Each bar is a fault, until it was undone.");

    let pause = |waits: &Waits| waits.survivor_ms.or(waits.orphan_ms).unwrap_or(0.0);
    // A fault of storage has no recovery to show, so it is chosen only if there is no other.
    let rank = |&(episode, waits): &(&Episode, &Waits)| {
        (!episode.recovery.phases.is_empty(), pause(waits) as u64)
    };
    let worst = episodes.iter().zip(waits).max_by_key(rank);
    if let Some((episode, waits)) = worst {
        let struck = episode.down.start;
        let shown = Duration::from_secs_f64((pause(waits) * 3.0).max(600.0) / 1000.0);
        let period = struck.saturating_sub(shown / 4)..end.min(struck + shown);
        let close = svg.column(580.0, samples, period, |time| millis(time) - millis(struck));
        let title = format!("The worst fault ({}), in milliseconds", episode.fault);
        svg.text((close.left, 24.0), BOLD, &title);
        svg.line(PHASE_COLOURS[0], [(close.x(0.0), close.top), (close.x(0.0), 415.0)]);
        // The later phases overlap, so each is drawn from the new view to its end.
        let fenced = episode.recovery.phases.first().map_or(0.0, |phase| phase.ends_ms);
        for ((phase, colour), row) in episode.recovery.phases.iter().zip(PHASE_COLOURS).zip(0..) {
            let top = 440.0 + 15.0 * f64::from(row);
            let from = if row == 0 { 0.0 } else { fenced };
            let span = close.x(from)..close.x(phase.ends_ms);
            let label = format!("{}: {:.0} ms", phase.name, phase.ends_ms);
            svg.text((close.x(0.0) - 6.0, top + 9.0), "text-anchor='end'", &label);
            svg.band(colour, span, top, 10.0);
        }
    }
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1040 525' font-family='sans-serif' \
         font-size='11' fill='#222'>\n<rect width='1040' height='525' fill='white'/>\n{}</svg>\n",
        svg.0
    )
}
