//! Draws SQL from a small grammar of forms with gaps.

use fastrand::Rng;

/// The forms that may fill a gap, by the gap's letter.
pub type Gaps = fn(&str) -> &'static [&'static str];

/// One of `forms`, in which each `$` and the letter after it are filled in turn.
pub fn fill(random: &mut Rng, forms: &[&str], gaps: Gaps) -> String {
    let mut pieces = forms[random.usize(..forms.len())].split('$');
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |text, piece| text + &fill(random, gaps(&piece[..1]), gaps) + &piece[1..])
}
