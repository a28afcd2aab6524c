//! Loads that are given by their transactions' tenants, and the territories that they get.

use baton_model::BlockId;
use baton_tree::TreeId;

use super::Access::{Entry, Read, Row};
use super::*;

const MEMBERS: [LifeId; 3] = [LifeId(1), LifeId(2), LifeId(3)];

type Uses = Vec<(u64, u32, Access)>;

fn tree(number: u64) -> Tree {
    Tree { id: TreeId(number), root: BlockId(1000 + number) }
}

fn tenancy(uses: &[(u64, u32, Access)]) -> Tenancy {
    let mut tenancy = Tenancy::default();
    for &(number, tenant, access) in uses {
        tenancy.add(tree(number), tenant.to_be_bytes().into(), access);
    }
    tenancy
}

struct Trial {
    planner: TerritoryPlanner,
    members: &'static [LifeId],
    transactions: u32,
}

impl Trial {
    fn new() -> Self {
        let planner = TerritoryPlanner::new(&Config::default(), &Territories::default());
        Self { planner, members: &MEMBERS, transactions: 0 }
    }

    /// Each period has 240 transactions, which `work` makes from their numbers.
    fn run(&mut self, periods: usize, work: impl Fn(u32) -> Uses) -> Territories {
        for _ in 0..periods {
            let mut survey = Survey { weight: 4, ..Survey::default() };
            for _ in 0..240 {
                survey.count(&tenancy(&work(self.transactions)));
                self.transactions += 1;
            }
            self.planner.plan(self.members, vec![survey]);
        }
        self.planner.plan.clone()
    }
}

fn sale(tenant: u32) -> Uses {
    vec![(1, tenant, Row), (2, tenant, Row), (3, tenant, Entry)]
}

fn owners(plan: &Territories, tenants: std::ops::Range<u32>) -> Vec<u32> {
    tenants.map(|it| plan.owner_of(&tenancy(&sale(it))).map_or(0, |it| it.0)).collect()
}

#[test]
fn tenants_are_divided_by_their_load_after_two_periods() {
    let (trial, work) =
        (&mut Trial::new(), |n| sale([0, 0, 0, 0, 1, 2, 3, 4, 5, 5, 6, 7][n as usize % 12]));
    assert!(trial.run(1, work).is_empty());
    let plan = trial.run(1, work);
    assert_eq!(owners(&plan, 0..9), [1, 2, 2, 2, 2, 3, 3, 3, 3]);
    assert!(plan.is_most_work);
    let cuts = Vec::from_iter(plan.borders_of(MEMBERS[2]));
    assert_eq!(cuts, [1, 2, 3].map(|it| (tree(it), &[0, 0, 0, 5][..])));
    assert_eq!(plan.borders_of(MEMBERS[0]).count(), 0);
}

#[test]
fn transfers_lone_rows_one_tenant_and_rising_keys_divide_nothing() {
    let works: [fn(u32) -> Uses; 4] = [
        |n| [n % 60, (n + 7) % 60].into_iter().flat_map(sale).collect(),
        |n| vec![(1, n % 60, Row), (2, n % 60, Entry)],
        |n| sale(if n % 5 == 0 { n % 60 } else { 7 }),
        sale,
    ];
    for work in works {
        let trial = &mut Trial::new();
        assert!((0..40).all(|_| trial.run(1, work).is_empty()));
    }
}

#[test]
fn only_trees_that_are_written_by_tenant_are_divided_and_only_busy_ones_draw_readers() {
    let work = |n| match n % 10 {
        0 => vec![(4, 0, Row), (5, n % 6, Read), (1, n % 6, Row), (2, n % 6, Row)],
        1 => vec![(1, n % 6, Read)],
        _ => vec![(2, n % 6, Read)],
    };
    let plan = Trial::new().run(8, work);
    assert_eq!(plan.trees, [(tree(1), true), (tree(2), false)].into());
    let owner = |uses| plan.owner_of(&tenancy(uses)).map(|it| it.0);
    assert_eq!(owner(&[(1, 0, Read), (4, 0, Row), (2, 4, Row)]), Some(3));
    assert_eq!([owner(&[(1, 2, Read)]), owner(&[(2, 2, Read)])], [Some(2), None]);
}

#[test]
fn borders_move_for_a_new_load_or_a_death_but_not_for_chance() {
    let trial = &mut Trial::new();
    let plan = trial.run(4, |n| sale(n % 30));
    assert_eq!(trial.run(40, |n| sale(if n % 20 == 0 { 0 } else { n % 30 })), plan);
    assert_eq!(owners(&trial.run(40, |n| sale(n % 6)), 0..6), [1, 1, 2, 2, 3, 3]);

    let planner = TerritoryPlanner::new(&Config::default(), &trial.planner.plan);
    (trial.planner, trial.members) = (planner, &MEMBERS[1..]);
    assert_eq!(owners(&trial.run(1, |n| sale(n % 6)), 0..6), [2, 2, 2, 3, 3, 3]);
    assert!(trial.run(PERIODS, |_| Vec::new()).is_empty());
}
