//! The names of array types, which are not stored.
//!
//! An array type has its element's name behind as few underscores as leave it unique. Of types whose names
//! differ only in their leading underscores, the one with the fewest chooses first.

/// `is_type` says whether a type that is no array has a name.
pub fn array_name(element: &str, is_type: impl Fn(&str) -> bool) -> String {
    let mut waiting = 0usize;
    for name in forerunners(element) {
        waiting = if is_type(name) { waiting + 1 } else { waiting.saturating_sub(1) };
    }
    let longer = (1..).map(|count| "_".repeat(count) + element);
    longer.filter(|name| !is_type(name)).nth(waiting).expect("some name is free")
}

/// The reverse of [`array_name`], for a name that no other type has.
pub fn element_name<E>(
    array: &str,
    mut is_type: impl FnMut(&str) -> Result<bool, E>,
) -> Result<Option<&str>, E> {
    let mut waiting = std::collections::VecDeque::new();
    for name in forerunners(array) {
        if is_type(name)? { waiting.push_back(name) } else { _ = waiting.pop_front() }
    }
    Ok(waiting.pop_front())
}

/// The name with fewer of its leading underscores, shortest first.
fn forerunners(name: &str) -> impl Iterator<Item = &str> {
    let underscores = name.len() - name.trim_start_matches('_').len();
    (1..=underscores).rev().map(|skipped| &name[skipped..])
}
