//! The roles that one role is a member of, directly or not.
//!
//! Each test of a right needs them, and a listing makes such tests for every object. So a large set is
//! kept with the list of roles, until that changes.

use std::sync::Arc;

use baton_model::HashMap;
use baton_values::Oid;
use baton_values::meter::spend;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::{Directory, Predefined};

const FEW: usize = 16;
/// In all sets that are kept with one list of roles.
const MOST_KEPT: usize = 1 << 18;

/// Each group with its [rank](Groups::rank).
type Ranks = Arc<HashMap<Oid, usize>>;

/// A role and its groups.
pub(super) enum Groups {
    Few(SmallVec<[Oid; FEW]>),
    Many(Ranks),
}

/// All that decides a set, beside the list of roles.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Question {
    role: Oid,
    by_inheritance: bool,
    database_owner: Option<Oid>,
}

/// The large sets, and the sum of their sizes.
#[derive(Default)]
pub struct KnownGroups(Mutex<(HashMap<Question, Ranks>, usize)>);

impl Groups {
    /// The role itself has 0, and a nearer group has less than a farther.
    pub fn rank(&self, group: Oid) -> Option<usize> {
        match self {
            Self::Few(all) => all.iter().position(|it| *it == group),
            Self::Many(ranks) => ranks.get(&group).copied(),
        }
    }

    pub fn contains(&self, group: Oid) -> bool {
        self.rank(group).is_some()
    }

    pub fn any(&self, test: impl FnMut(Oid) -> bool) -> bool {
        match self {
            Self::Few(all) => all.iter().copied().any(test),
            Self::Many(ranks) => ranks.keys().copied().inspect(|_| spend(8)).any(test),
        }
    }
}

impl Directory {
    /// With `by_inheritance`, only those whose rights the role has without a `SET ROLE`.
    pub(super) fn groups_of(&self, role: Oid, by_inheritance: bool) -> Groups {
        let database_owner = self.own_database().map(|it| it.owner);
        let question = Question { role, by_inheritance, database_owner };
        let (mut found, mut next) = (SmallVec::from_slice(&[role]), 0);
        while let Some(&member) = found.get(next) {
            for group in self.direct_groups(member, question) {
                if found.len() == FEW {
                    return Groups::Many(self.many_groups(question));
                } else if !found.contains(&group) {
                    found.push(group);
                }
            }
            next += 1;
        }
        Groups::Few(found)
    }

    fn direct_groups(&self, member: Oid, question: Question) -> impl Iterator<Item = Oid> {
        let role = self.role(member).filter(|role| role.inherit || !question.by_inheritance);
        let owns = question.database_owner == Some(member);
        let granted = role.map_or(&[][..], |role| &role.member_of).iter().copied();
        granted.chain(owns.then_some(Predefined::DatabaseOwner.oid()))
    }

    #[cold]
    fn many_groups(&self, question: Question) -> Ranks {
        let KnownGroups(known) = self.roles.memo();
        if let Some(ranks) = known.lock().0.get(&question) {
            return ranks.clone();
        }
        let (mut found, mut next) = (vec![question.role], 0);
        let mut ranks = HashMap::from_iter([(question.role, 0)]);
        while let Some(&member) = found.get(next) {
            for group in self.direct_groups(member, question) {
                spend(16);
                ranks.entry(group).or_insert_with(|| {
                    found.push(group);
                    found.len() - 1
                });
            }
            next += 1;
        }
        let (ranks, (sets, size)) = (Ranks::new(ranks), &mut *known.lock());
        if *size > MOST_KEPT {
            (*sets, *size) = Default::default();
        }
        *size += ranks.len();
        sets.insert(question, ranks.clone());
        ranks
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn a_large_set_follows_every_change_of_the_directory() {
        let mut directory = Directory::initial("first");
        // Each is a member of the next.
        let role = |oid| Role { member_of: vec![oid + 1], ..Role::new(oid, &format!("r{oid}")) };
        directory.roles.extend((100..200).map(role));
        assert!(directory.acts_as(100, 199) && !directory.acts_as(150, 149));
        assert!(!directory.has_power(100, Predefined::DatabaseOwner));

        directory.databases.iter_mut().for_each(|it| it.owner = 180);
        assert!(directory.has_power(100, Predefined::DatabaseOwner));

        let mut copy = directory.clone();
        copy.roles[70].inherit = false;
        assert!(copy.is_member(100, 199) && !copy.acts_as(100, 199) && copy.acts_as(100, 169));

        assert_eq!(directory.role_named("r160").map(|it| it.oid), Some(160));
        directory.roles.retain(|it| it.oid != 160);
        assert!(directory.role_named("r160").is_none() && !directory.is_member(100, 199));
        assert_eq!(directory.role(161).map(|it| it.name.as_str()), Some("r161"));
    }
}
