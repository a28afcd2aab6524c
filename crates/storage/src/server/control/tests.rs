//! A record in which every field is set, and no two are alike, survives each format.

use baton_model::{Assignment, Level, Member, NodeId, Slot, View, ViewNumber};

use super::*;
use crate::agreement::{Ballot, Decree};
use crate::epoch::{Epoch, Reach};
use crate::history::Run;
use crate::hold::Wanted;
use crate::restarts::Restart;
use crate::seats::{Seat, Seats};
use crate::server::blocks::Tally;

/// [`full_record`] as release 0.6.0 stored it.
const FORMAT_6: &[u8] = include_bytes!("format-6.bin");

fn full_record() -> Record {
    let progress = |n| Progress { control: n, journal: n + 1, blocks: n + 2 };
    let run = |n: u64| Run { id: n as u32, began_at: progress(n + 1) };
    let witness = |n: u64| Witness {
        incarnation: Incarnation(n << 32),
        folder: n + 1,
        run: run(n + 2),
        progress: progress(n + 6),
    };
    let positions = |n: u32| Positions::from([(LifeId(n), Lsn(u64::from(n) << 30))]);
    let wanted = |n| Wanted { from: positions(n), last_life: LifeId(n + 1) };
    let reach = |n: u32| Reach { decree: n.into(), missing: wanted(n + 1) };
    let seat = |n| Seat { incarnation: Incarnation(n), address: format!("mirror:{n}") };
    let decree = |n: u32| {
        let member = Member {
            life: LifeId(n),
            node: NodeId(n as u16 + 1),
            slot: Slot(63),
            admitted: ViewNumber(n + 2),
            token: u64::MAX - u64::from(n),
            sql: "sql:1".into(),
            peer: "peer:2".into(),
            levels: Levels::only(Level::FIRST),
        };
        let view = View {
            number: ViewNumber(n + 3),
            members: vec![member],
            buckets: vec![Assignment { master: LifeId(n + 4), epoch: ViewNumber(n + 5) }; 2],
            unretired: vec![LifeId(n + 6)],
            last_life: LifeId(n + 7),
            level: Level::FIRST,
        };
        let ended = [(LifeId(n + 8), Lsn(9)..Lsn(10))].into();
        Arc::new(Decree { number: n.into(), view: Arc::new(view), ended, map: None })
    };
    let epoch = Epoch {
        id: 400,
        without: 2,
        vacancy: seat(401),
        founders: vec![witness(410)],
        reach: reach(420),
        last_life: LifeId(430),
    };
    let mut holds = Holds { finals: positions(300), ..Holds::default() };
    holds.holds.insert(310, crate::server::holds::Hold::new(wanted(320)));
    Record {
        history: History { folder: 1, runs: vec![run(10), run(20)] },
        progress: progress(30),
        block_size: 8192,
        segment_size: 1 << 24,
        block_files: 40,
        versions: Some(Root { tally: Tally { batch: 50, digest: 51 }, filed: 52 }),
        place: Place {
            database: Some(60),
            seat: Some(0),
            seats: Seats(vec![seat(61), seat(62)]),
            claimed: Incarnation(63),
            is_whole: true,
            restored_in: Incarnation(64),
        },
        acceptor: Acceptor {
            decree: decree(130),
            promised: Ballot { round: 70, nonce: 71 },
            accepted: Some((Ballot { round: 72, nonce: 73 }, decree(150))),
            sealed: [LifeId(74)].into(),
        },
        cursors: [None, Some(witness(200)), None],
        ceiling: 210,
        log_starts: LogStarts { journal: 220, limit: 221, lives: positions(222) },
        backlog: None,
        holds,
        lineage: Lineage {
            is_doubted: true,
            is_forked: false,
            epochs: vec![epoch],
            listed: vec!["listed:1".into()],
            moved_together: vec![witness(440)],
        },
        copied: Copied { view: ViewNumber(500), unstored: wanted(501), departed: 503 },
        origin: Some(Origin {
            database: 600,
            history: History { folder: 601, runs: vec![run(602)] },
            decree: 610,
            mirrors: vec!["grown:1".into()],
        }),
        witnesses: [Some(witness(700)), None, Some(witness(710))],
        rebuilt_in: Incarnation(720),
        trims: positions(730),
        is_unchecked: true,
        restarts: Restarts(vec![Restart { runs: vec![run(800)], reach: reach(810) }]),
        arriving_at: Some("elsewhere:6433".into()),
        moved_from: vec!["before:1".into()],
        awaited_blocks: [BlockId(900)].into(),
        folders: FolderRecords::new(),
        left_behind: Vec::new(),
    }
}

fn assert_reads_as(payload: impl FnOnce() -> Vec<u8> + 'static, expected: fn() -> Record) {
    baton_simhost::run(1, async move {
        let read = decode(Path::new("control.0"), &payload(), Levels::SUPPORTED).unwrap();
        assert_eq!(format!("{read:#?}"), format!("{:#?}", expected()));
    });
}

#[test]
fn a_record_is_read_as_it_was_stored() {
    assert_reads_as(|| frame::unseal(&full_record().seal(1)).unwrap().1, full_record);
}

#[test]
fn a_map_in_the_midst_of_a_replacement_is_read_as_it_was_stored() {
    use crate::check_in::FolderRecord;
    use crate::map::{Amendment, Enrolment, ExtentSize, Map, ServerId};
    fn spread() -> Record {
        let (address, zone, replaces) = ("blocks:1".into(), "east".into(), Some(ServerId(2)));
        let incarnation = Incarnation(3);
        let heir = Amendment::Enrol(Enrolment { folder: 7, address, zone, replaces, incarnation });
        let map = Map::seeded(1 << 40, 3, 5, ExtentSize(8)).amended(&heir).unwrap().unwrap();
        let mut record = full_record();
        Arc::make_mut(&mut record.acceptor.decree).map = Some(Arc::new(map));
        let folder = FolderRecord { claimed: Incarnation(9), reached: record.witnesses[0] };
        Record { folders: [(ServerId(4), folder)].into(), left_behind: vec![9], ..record }
    }
    assert_reads_as(|| frame::unseal(&spread().seal(1)).unwrap().1, spread);
}

#[test]
fn a_record_of_format_6_is_read() {
    assert_reads_as(|| FORMAT_6.to_vec(), full_record);
}

#[test]
fn a_record_of_format_5_is_read() {
    // The two lists that it lacks take 13 bytes.
    let payload = || [&[5], &FORMAT_6[1..FORMAT_6.len() - 13]].concat();
    assert_reads_as(payload, || Record {
        moved_from: Vec::new(),
        awaited_blocks: BTreeSet::new(),
        ..full_record()
    });
}

#[test]
fn an_old_record_that_is_cut_short_is_refused() {
    baton_simhost::run(1, async {
        for length in 1..FORMAT_6.len() {
            assert!(
                decode(Path::new("control.0"), &FORMAT_6[..length], Levels::SUPPORTED).is_err(),
                "{length}"
            );
        }
    });
}
