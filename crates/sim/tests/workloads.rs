//! Random runs of workloads that no seed draws by itself. `--workload` runs more of them.

use baton_sim::checks::Checker;
use baton_sim::{Stack, Summary, Sweep, Workload};

fn all_pass(stack: Stack, workload: Workload, seeds: u64) {
    passes(&Sweep { workload, ..Sweep::new(stack, 0..seeds) });
}

fn passes(sweep: &Sweep) -> Summary {
    let summary = sweep.run(|_, _, _| {});
    if let Some((&seed, violation)) = summary.failures.first_key_value() {
        panic!("{violation}\n{}", sweep.replay_command(seed));
    }
    summary
}

#[test]
fn additions_keep_their_sums_and_bounds() {
    let marks =
        passes(&Sweep { workload: Workload::Additions, ..Sweep::new(Stack::Sql, 0..12) }).marks;
    assert!(marks.contains_key("addition: it is posted from its row's line"));
}

#[test]
fn so_do_those_to_reservable_columns() {
    let marks =
        passes(&Sweep { workload: Workload::Reservable, ..Sweep::new(Stack::Sql, 0..10) }).marks;
    assert!(marks.contains_key("addition: its sheet is read"));
}

#[test]
fn the_cluster_keeps_its_promises_on_bad_disks() {
    all_pass(Stack::Sql, Workload::BadDisks, 8);
}

#[test]
fn the_cluster_keeps_its_promises_to_clients_that_time_out_and_cancel() {
    all_pass(Stack::Sql, Workload::Impatient, 8);
}

#[test]
fn no_mirror_is_called_forked_when_others_restart_while_it_is_filled() {
    all_pass(Stack::Blocks, Workload::FillingMirrors, 100);
}

#[test]
fn nobody_waits_five_seconds_after_a_node_dies_with_a_long_log() {
    all_pass(Stack::Sql, Workload::LongLogs, 8);
}

#[test]
fn successors_inherit_only_what_is_current() {
    for (stack, seeds, is_spread) in
        [(Stack::Blocks, 40, false), (Stack::Blocks, 12, true), (Stack::Sql, 8, false)]
    {
        let sweep =
            Sweep { workload: Workload::Successors, is_spread, ..Sweep::new(stack, 0..seeds) };
        assert!(passes(&sweep).marks.contains_key("inheritance: a shadow is current"));
    }
}

#[test]
fn the_cluster_keeps_its_promises_on_block_servers() {
    for (stack, seeds) in [(Stack::Blocks, 24), (Stack::Sql, 8)] {
        passes(&Sweep { is_spread: true, ..Sweep::new(stack, 0..seeds) });
    }
}

#[test]
fn the_cluster_keeps_its_promises_through_functions_and_triggers() {
    all_pass(Stack::Sql, Workload::Functions, 8);
}

#[test]
fn the_cluster_keeps_its_promises_when_every_row_spills() {
    all_pass(Stack::Sql, Workload::Spilling, 6);
}

#[test]
fn the_bugs_that_are_planted_in_calls_and_triggers_are_caught() {
    for bug in [
        "trigger-fires-before-the-lock",
        "trigger-deferred-by-a-trigger-is-dropped",
        "stable-function-takes-its-own-snapshot",
    ] {
        let (workload, planted) = (Workload::Functions, Some(bug.to_owned()));
        let sweep = Sweep { workload, bug: planted, ..Sweep::new(Stack::Sql, 0..20) };
        assert!(!sweep.run(|_, _, _| {}).failures.is_empty(), "{bug} went unnoticed");
    }
}

#[test]
fn the_cluster_keeps_its_promises_on_partitions() {
    all_pass(Stack::Sql, Workload::Partitions, 8);
}

#[test]
fn the_bugs_that_are_planted_in_partitions_are_caught() {
    for bug in [
        "moved-row-seems-deleted",
        "partition-escapes-its-parents-policies",
        "detach-changes-a-snapshot",
    ] {
        let (workload, planted) = (Workload::Partitions, Some(bug.to_owned()));
        let sweep = Sweep { workload, bug: planted, ..Sweep::new(Stack::Sql, 0..40) };
        assert!(!sweep.run(|_, _, _| {}).failures.is_empty(), "{bug} went unnoticed");
    }
}

#[test]
fn the_cluster_keeps_its_promises_through_proxies() {
    all_pass(Stack::Sql, Workload::Proxied, 8);
}

#[test]
fn the_cluster_keeps_its_promises_while_sessions_gather_and_leave_a_slow_node() {
    let marks = |seeds| {
        passes(&Sweep { workload: Workload::Placement, ..Sweep::new(Stack::Sql, seeds) }).marks
    };
    let reached = marks(0..10);
    for mark in ["placement: a host is tried", "placement: a slow node loses weight"] {
        assert!(reached.contains_key(mark), "{mark} was not reached");
    }
    marks(10..30);
}

#[test]
fn the_cluster_keeps_its_promises_while_tenants_have_territories() {
    let marks =
        passes(&Sweep { workload: Workload::Tenants, ..Sweep::new(Stack::Sql, 0..12) }).marks;
    for mark in ["territories: the work is divided", "tree-cut-ahead-of-inserts"] {
        assert!(marks.contains_key(mark), "{mark} was not reached");
    }
}

#[test]
fn the_cluster_keeps_its_promises_while_a_laggard_is_spared() {
    let marks =
        passes(&Sweep { workload: Workload::Laggards, ..Sweep::new(Stack::Sql, 0..10) }).marks;
    assert!(marks.contains_key("placement: a laggard is spared"));
}

#[test]
fn work_that_is_given_to_the_dead_or_the_spared_is_noticed() {
    for (workload, bug, rule) in [
        (Workload::Tenants, "rule-32-dead-owner-keeps-its-territory", 32),
        (Workload::Laggards, "laggard-keeps-its-homes", 33),
    ] {
        let is_caught = (0..30).any(|seed| {
            let bug = Some(bug.to_owned());
            let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, seed..seed + 1) };
            sweep.run(|_, _, _| {}).failures.values().any(|it| it.checker == Checker::Rule(rule))
        });
        assert!(is_caught, "{bug} went unnoticed");
    }
}

#[test]
fn a_proxy_that_drops_or_doubles_a_transaction_is_noticed() {
    let is_caught = |bug: &str, checkers: &[Checker]| {
        (0..100).any(|seed| {
            let (workload, bug) = (Workload::Proxied, Some(bug.to_owned()));
            let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, seed..seed + 1) };
            sweep.run(|_, _, _| {}).failures.values().any(|it| checkers.contains(&it.checker))
        })
    };
    assert!(is_caught("proxy-keeps-no-requests", &[Checker::Continuity]));
    assert!(is_caught("proxy-counts-deaths-under-earlier-requests", &[Checker::Continuity]));
    // A payment that runs twice mostly meets its own key in the ledger, which is an undue error.
    let of_doubling = [Checker::Atomicity, Checker::Outcome, Checker::Interface];
    assert!(is_caught("proxy-forgets-its-echo", &of_doubling));
}

#[test]
fn listeners_hear_of_every_commit_in_order() {
    all_pass(Stack::Sql, Workload::Notifications, 8);
}

#[test]
fn a_listener_that_is_told_wrongly_is_noticed() {
    for bug in [
        "notifications-in-order-of-keys",
        "notifications-overtaken-are-skipped",
        "notifications-outlast-a-savepoint",
    ] {
        let is_caught = (0..40).any(|seed| {
            let (workload, bug) = (Workload::Notifications, Some(bug.to_owned()));
            let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, seed..seed + 1) };
            sweep.run(|_, _, _| {}).failures.values().any(|it| it.checker == Checker::Notifications)
        });
        assert!(is_caught, "{bug} went unnoticed");
    }
}

#[test]
fn consumers_of_the_feed_get_every_commit_once_and_in_order() {
    all_pass(Stack::Sql, Workload::Published, 7);
}

#[test]
fn a_stream_that_is_wrong_is_noticed() {
    for bug in [
        "feed-sealed-in-order-of-ids",
        "feed-note-outlasts-a-savepoint",
        "feed-rule-3-records-share-a-position",
        "feed-rule-6-position-is-stale",
        "feed-rule-7-snapshot-is-later",
        "feed-rule-8-run-passes-an-update",
        "feed-rule-9-birth-counts-as-a-gap",
        "rule-25-joined-addition-forgets-its-turn",
    ] {
        let caught = (0..40).find(|&seed| {
            let (workload, bug) = (Workload::Published, Some(bug.to_owned()));
            let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, seed..seed + 1) };
            sweep.run(|_, _, _| {}).failures.values().any(|it| it.checker == Checker::Feed)
        });
        println!("{bug}: seed {caught:?}");
        assert!(caught.is_some(), "{bug} went unnoticed");
    }
}

#[test]
fn times_keep_their_order_while_clocks_jump() {
    all_pass(Stack::Sql, Workload::Clocks, 8);
}

#[test]
fn a_time_that_goes_back_or_is_wild_is_noticed() {
    for bug in ["rule-27-each-node-has-its-own-time", "rule-27-one-mirror-sets-the-time"] {
        let (workload, planted) = (Workload::Clocks, Some(bug.to_owned()));
        let sweep = Sweep { workload, bug: planted, ..Sweep::new(Stack::Sql, 0..8) };
        let failures = sweep.run(|_, _, _| {}).failures;
        assert!(failures.values().any(|it| it.checker == Checker::Rule(27)), "{bug}: {failures:?}");
    }
}

#[test]
fn temporary_tables_and_copies_of_databases_stay_whole() {
    all_pass(Stack::Sql, Workload::Lodgers, 8);
}

#[test]
fn the_cluster_keeps_its_promises_while_releases_mix_and_the_level_rises() {
    all_pass(Stack::Sql, Workload::Upgrade, 8);
    let spread = Sweep { is_spread: true, ..Sweep::new(Stack::Blocks, 0..12) };
    passes(&Sweep { workload: Workload::Upgrade, ..spread });
}

#[test]
fn a_message_or_a_record_above_the_views_level_is_noticed() {
    for bug in ["level-message-ahead-of-the-view", "level-log-ahead-of-the-view"] {
        let (workload, planted) = (Workload::Upgrade, Some(bug.to_owned()));
        let sweep = Sweep { workload, bug: planted, ..Sweep::new(Stack::Blocks, 0..20) };
        let failures = sweep.run(|_, _, _| {}).failures;
        assert!(failures.values().any(|it| it.checker == Checker::Level), "{bug}: {failures:?}");
    }
}

#[test]
fn a_restore_lacks_no_commit_that_listeners_heard_before_one_that_it_has() {
    all_pass(Stack::Sql, Workload::ArchivedNotifications, 4);
}

#[test]
fn an_archive_restores_to_the_second_that_is_asked_for() {
    all_pass(Stack::Sql, Workload::Archived, 4);
    passes(&Sweep {
        workload: Workload::Archived,
        is_spread: true,
        ..Sweep::new(Stack::Sql, 0..2)
    });
}

#[test]
fn a_restore_with_later_commits_is_noticed() {
    let is_caught = (0..10).any(|seed| {
        let (workload, bug) = (Workload::Archived, Some("archive-overshoots-the-time".to_owned()));
        let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, seed..seed + 1) };
        sweep.run(|_, _, _| {}).failures.values().any(|it| it.checker == Checker::Restore)
    });
    assert!(is_caught);
}

#[test]
fn full_disks_can_be_freed_under_every_workload() {
    std::thread::scope(|scope| {
        for (seed, &workload) in (0..).zip(<Workload as clap::ValueEnum>::value_variants()) {
            let sweep =
                Sweep { workload, fills_disks: true, ..Sweep::new(Stack::Sql, seed..seed + 1) };
            scope.spawn(move || passes(&Sweep { is_spread: workload == Workload::Usual, ..sweep }));
        }
    });
}

#[test]
fn a_full_disk_that_refuses_a_way_out_is_caught() {
    for bug in ["deletes-get-no-room", "drops-get-no-room"] {
        let sweep =
            Sweep { fills_disks: true, bug: Some(bug.into()), ..Sweep::new(Stack::Sql, 0..4) };
        let failures = sweep.run(|_, _, _| {}).failures;
        assert!(
            failures.values().any(|it| it.checker == Checker::Availability),
            "{bug} went unnoticed"
        );
    }
}
