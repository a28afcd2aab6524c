//! Turns the nodes' advice into the number of sessions that each should have. It does no I/O.

use baton_continuity::Shares;
use baton_host::planted;
use baton_model::LifeId;

/// A node that takes sessions, and how many it has that may be anywhere.
pub type Load = (LifeId, usize);

/// For each of the `nodes`. They are not all zero.
fn weights(shares: &Shares, nodes: &[Load]) -> Vec<usize> {
    let count = if planted!("proxy-forgets-the-successor") { 1 } else { usize::MAX };
    let host = shares.hosts.iter().take(count).find(|&&host| nodes.iter().any(|it| it.0 == host));
    let weight = |&(life, _): &Load| match host {
        Some(&host) => usize::from(life == host),
        None => shares.reduced.iter().find(|it| it.0 == life).map_or(100, |it| it.1.into()),
    };
    let weights = Vec::from_iter(nodes.iter().map(weight));
    if weights.iter().all(|&it| it == 0) { vec![1; nodes.len()] } else { weights }
}

/// What each is due, if there were so many `more` sessions.
pub fn dues(shares: &Shares, nodes: &[Load], more: usize) -> Vec<f64> {
    let (weights, total) =
        (weights(shares, nodes), more + nodes.iter().map(|it| it.1).sum::<usize>());
    let sum = weights.iter().sum::<usize>();
    weights.iter().map(|weight| (weight * total) as f64 / sum as f64).collect()
}

/// The index of the first that lacks most.
pub fn emptiest(shares: &Shares, nodes: &[Load]) -> Option<usize> {
    let dues = dues(shares, nodes, 1);
    let excess = |&at: &usize| nodes[at].1 as f64 - dues[at];
    (0..nodes.len()).min_by(|a, b| excess(a).total_cmp(&excess(b)))
}

/// How many sessions should leave each.
pub fn surpluses(shares: &Shares, nodes: &[Load]) -> Vec<usize> {
    let dues = dues(shares, nodes, 0);
    let excess = |at: usize| nodes[at].1 as f64 - dues[at];
    let mut ranks = Vec::from_iter((0..nodes.len()).filter(|&at| dues[at] > 0.0));
    ranks.sort_by(|&a, &b| excess(a).total_cmp(&excess(b)));
    let mut kept = Vec::from_iter(dues.iter().map(|&due| due as usize));
    let remainder = nodes.iter().map(|it| it.1).sum::<usize>() - kept.iter().sum::<usize>();
    // Sessions come and go, and new ones level small differences by themselves.
    let is_level = matches!(ranks[..], [least, .., most]
        if (excess(most) - excess(least)).round() as usize <= 1 + nodes[most].1 / 16);
    if is_level {
        ranks.iter().for_each(|&at| kept[at] = nodes[at].1);
    } else {
        ranks.iter().rev().take(remainder).for_each(|&at| kept[at] += 1);
    }
    nodes.iter().zip(kept).map(|(it, kept)| it.1.saturating_sub(kept)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(hosts: &[u32], reduced: &[(u32, u8)]) -> Shares {
        Shares {
            hosts: hosts.iter().copied().map(LifeId).collect(),
            reduced: reduced.iter().map(|&(life, percent)| (LifeId(life), percent)).collect(),
        }
    }

    /// Moves every surplus, and returns the loads, which must then have none.
    fn settle(shares: &Shares, loads: &[usize]) -> Vec<usize> {
        let mut nodes = Vec::from_iter((1..).map(LifeId).zip(loads.iter().copied()));
        for (from, surplus) in surpluses(shares, &nodes).into_iter().enumerate() {
            for _ in 0..surplus {
                nodes[from].1 -= 1;
                let to = emptiest(shares, &nodes).unwrap();
                nodes[to].1 += 1;
            }
        }
        assert_eq!(surpluses(shares, &nodes), vec![0; loads.len()]);
        nodes.iter().map(|it| it.1).collect()
    }

    #[test]
    fn without_advice_only_large_differences_are_evened_out() {
        assert_eq!(settle(&Shares::default(), &[15, 16, 0]), [10, 11, 10]);
        assert_eq!(settle(&Shares::default(), &[64, 60, 62]), [64, 60, 62]);
    }

    #[test]
    fn all_go_to_the_first_host_that_takes_sessions() {
        assert_eq!(settle(&shares(&[2, 3], &[(2, 10)]), &[1, 70, 1]), [0, 72, 0]);
        assert_eq!(settle(&shares(&[9, 3], &[]), &[4, 4, 4]), [0, 0, 12]);
        assert_eq!(settle(&shares(&[8, 9], &[]), &[12, 0, 0]), [4, 4, 4]);
    }

    #[test]
    fn a_reduced_share_holds_unless_no_other_node_is_left() {
        assert_eq!(settle(&shares(&[], &[(1, 50)]), &[50, 50, 50]), [30, 60, 60]);
        assert_eq!(settle(&shares(&[], &[(1, 0)]), &[1, 50, 50]), [0, 51, 50]);
        assert_eq!(settle(&shares(&[], &[(1, 0), (2, 0)]), &[10, 0]), [5, 5]);
    }
}
