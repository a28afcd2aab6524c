//! Dealing, adding, draining and replacing, on maps alone.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::*;

fn amend(map: &mut Map, amendment: &Amendment) {
    *map = map.amended(amendment).unwrap().expect("the map changes");
    assert_eq!(map.amended(amendment), Ok(None), "a repeated {amendment:?}");
    for team in &map.teams {
        let rivals = |&one| team.seats.iter().filter(|&&it| map.share_a_zone(one, it)).count();
        assert_eq!(Vec::from_iter(team.seats.iter().map(rivals)), vec![1; map.copies]);
    }
}

fn enrolment(folder: u64, zone: &str, replaces: Option<u16>) -> Amendment {
    static RUNS: AtomicU64 = AtomicU64::new(1);
    let (address, zone, replaces) = (format!("b{folder}"), zone.to_owned(), replaces.map(ServerId));
    Amendment::Enrol(Enrolment {
        folder,
        address,
        zone,
        replaces,
        incarnation: Incarnation(RUNS.fetch_add(1, Relaxed)),
    })
}

fn dealt(copies: usize, count: usize, zones: &[&str]) -> Map {
    let mut map = Map::new(copies, count, ExtentSize::STANDARD);
    for index in 0..count {
        assert!(!map.is_dealt());
        amend(&mut map, &enrolment(index as u64, zones[index % zones.len()], None));
    }
    map
}

fn moves(map: &Map) -> Vec<MoveName> {
    let name = |(index, team): (usize, &Team)| {
        let (newcomer, generation) = (team.newcomer()?, team.generation);
        Some(MoveName { slice: map.slices_of(index).next()?, generation, newcomer })
    };
    map.teams.iter().enumerate().filter_map(name).collect()
}

/// Returns how many slices moved.
fn finish_moves(map: &mut Map) -> usize {
    let mut moved = 0;
    while !moves(map).is_empty() {
        moved += map.slices_where(|team| team.moving.is_some()).len();
        amend(map, &Amendment::Seat(moves(map)));
        amend(map, &Amendment::Record(moves(map)));
    }
    moved
}

fn load(map: &Map, id: ServerId) -> usize {
    map.slices_where(|team| team.involves(id)).len()
}

fn assert_even(map: &Map) {
    let even = SLICES * map.copies / map.present().count();
    for id in map.present() {
        assert!(load(map, id).abs_diff(even) <= even / 5, "{} of {even}", load(map, id));
    }
}

#[test]
fn slices_are_dealt_evenly_and_need_no_move() {
    for zones in [&[""][..], &["a", "b", "c"]] {
        for (copies, count) in [(1, 1), (1, 100), (3, 3), (3, 6), (3, 15), (3, 300)] {
            let map = dealt(copies, count, zones);
            assert_even(&map);
            assert_eq!(moves(&map), []);
        }
    }
    (3..20).for_each(|count| assert_even(&Map::seeded(7, 3, count, ExtentSize::STANDARD)));
}

#[test]
fn three_copies_wait_for_a_third_zone() {
    let mut map = dealt(3, 4, &["a", "b"]);
    assert!(!map.is_dealt());
    amend(&mut map, &enrolment(9, "c", None));
    assert_eq!(load(&map, ServerId(4)), SLICES);
}

#[test]
fn adding_and_draining_move_little_more_than_one_share() {
    for copies in [1, 3] {
        let mut map = dealt(copies, 3, &[""]);
        for count in 4..12 {
            amend(&mut map, &enrolment(count as u64, "", None));
            assert!(finish_moves(&mut map) <= SLICES * copies / count * 11 / 10);
            assert_even(&map);
        }
        for id in (0..8).map(ServerId) {
            let share = load(&map, id);
            amend(&mut map, &Amendment::Drain(id));
            assert!(finish_moves(&mut map) <= share * 3 / 2);
            assert_eq!(map.server(id).standing, Standing::Gone);
            assert_even(&map);
        }
    }
}

#[test]
fn the_last_server_of_a_zone_is_not_drained() {
    let map = dealt(3, 4, &["a", "b", "c"]);
    assert!(map.amended(&Amendment::Drain(ServerId(0))).is_ok());
    assert!(map.amended(&Amendment::Drain(ServerId(1))).unwrap_err().contains("in its zone"));
    assert!(map.amended(&enrolment(1, "c", None)).unwrap_err().contains("another --zone"));
}

#[test]
fn a_folder_that_returns_takes_its_seats_back_from_its_heir() {
    let mut map = dealt(3, 6, &["a", "b", "c"]);
    let held = map.slices_where(|team| team.involves(ServerId(0)));
    amend(&mut map, &enrolment(6, "a", Some(0)));
    assert_eq!(map.slices_where(|team| team.newcomer() == Some(ServerId(6))), held);
    let all = moves(&map);
    amend(&mut map, &Amendment::Seat(all));
    let some = moves(&map)[..1].to_vec();
    amend(&mut map, &Amendment::Record(some));
    amend(&mut map, &enrolment(0, "a", Some(6)));
    finish_moves(&mut map);
    assert_eq!(map.slices_where(|team| team.involves(ServerId(0))), held);
    assert_eq!(map.server(ServerId(6)).standing, Standing::Gone);
}

#[test]
fn a_pass_from_before_an_undo_is_never_recorded() {
    let mut map = dealt(1, 1, &[""]);
    amend(&mut map, &enrolment(1, "", None));
    let copying = moves(&map);
    amend(&mut map, &Amendment::Seat(copying));
    let seated = moves(&map);
    amend(&mut map, &Amendment::Undo(seated.clone()));
    let again = moves(&map);
    amend(&mut map, &Amendment::Seat(again));
    assert_eq!(map.amended(&Amendment::Record(seated)), Ok(None));
}

#[test]
fn a_newcomer_that_restarts_gives_its_seat_back_and_its_last_run_changes_nothing() {
    let (mut map, first_run) = (dealt(1, 1, &[""]), enrolment(1, "east", Some(0)));
    amend(&mut map, &first_run);
    let seat = Amendment::Seat(moves(&map));
    amend(&mut map, &seat);
    let record = Amendment::Record(moves(&map));
    amend(&mut map, &enrolment(1, "west", None));
    assert_eq!(Vec::from_iter(map.teams[0].voters()), [ServerId(0)]);
    for late in [first_run, seat, record] {
        assert_eq!(map.amended(&late), Ok(None));
    }
}

#[test]
fn a_new_server_takes_its_share_of_a_small_database_too() {
    let mut map = dealt(1, 2, &[""]);
    amend(&mut map, &enrolment(2, "", None));
    let is_taken = |&slice: &u16| map.team(SliceId(slice)).unwrap().newcomer().is_some();
    let taken = (0..30).filter(is_taken).count();
    assert!((8..=12).contains(&taken), "{taken} of the first 30 slices");
}

/// A team has one move at a time, and the planner doesn't know that one has stalled.
#[baton_bugs::open_bug("drain-waits-for-a-dead-newcomer", "the drain waits for the dead newcomer")]
#[test]
fn a_new_server_that_has_died_holds_up_no_drain_of_another() {
    let (mut map, dead) = (dealt(1, 3, &[""]), ServerId(3));
    amend(&mut map, &enrolment(3, "", None));
    amend(&mut map, &Amendment::Drain(ServerId(0)));
    let living =
        |map: &Map| Vec::from_iter(moves(map).into_iter().filter(|it| it.newcomer != dead));
    while !living(&map).is_empty() {
        for step in [Amendment::Seat, Amendment::Record] {
            let amendment = step(living(&map));
            amend(&mut map, &amendment);
        }
    }
    assert_eq!(load(&map, ServerId(0)), 0, "the drain waits for the dead newcomer");
}
