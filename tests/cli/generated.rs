//! Generated values that an upgrade could not compute anew at once. `leftovers/make` made the backups,
//! and `left-stale/make` the one that release 0.6.0 had given up on.

use postgres::Client;

use crate::harness::{Cluster, eventually};
use crate::upgrade::{answer, open_unchecked, overwrite, problems, restore};

/// The stored form of `(2, 3, NULL, 0)` in the table `pair`, whose last value is out of date.
const STALE_ROW: &[u8] = &[1, 25, 2, 25, 3, 0, 24];
const KINDS: &str = "SELECT kind FROM pair ORDER BY id";

fn with_unreadable_table() -> (Cluster, Client) {
    let cluster = restore("leftovers", "duplicate-3");
    overwrite(&cluster, STALE_ROW, b"damaged");
    let (cluster, mut client) = open_unchecked(cluster);
    assert_eq!(answer(&mut client, KINDS), "ERROR:  XX001\n");
    (cluster, client)
}

fn await_new_values(client: &mut Client) {
    eventually("the new values", || (answer(client, KINDS) == "0\n1\n0\n").then_some(()));
}

#[test]
fn a_failed_read_is_tried_again_while_the_nodes_serve_even_if_the_oldest_dies() {
    let (mut cluster, mut client) = with_unreadable_table();
    cluster.nodes[0].process = None;
    overwrite(&cluster, b"damaged", STALE_ROW);
    await_new_values(&mut client);
}

#[test]
fn it_is_tried_again_after_a_restart_of_everything() {
    let (mut cluster, _) = with_unreadable_table();
    cluster.nodes.iter_mut().for_each(|node| node.process = None);
    cluster.kill_mirror(0);
    overwrite(&cluster, b"damaged", STALE_ROW);
    cluster.start_all();
    await_new_values(&mut cluster.connect(0));
}

#[test]
fn what_release_0_6_gave_up_on_is_computed_anew() {
    let (_cluster, mut client) = open_unchecked(restore("left-stale", "unread"));
    assert_eq!(answer(&mut client, KINDS), "0\n1\n0\n");
}

#[test]
fn the_check_names_the_rows_that_only_their_owner_can_mend_until_they_are() {
    let (cluster, mut client) = open_unchecked(restore("leftovers", "keys-3"));
    let stale = |table| {
        format!(
            "generated column code of table {table} differs from its expression in 1 row: (code)=(3)"
        )
    };
    assert_eq!(problems(&cluster), ["cascading", "unwatched"].map(stale));
    client.batch_execute("UPDATE cascading SET code = DEFAULT").unwrap();
    assert_eq!(problems(&cluster), [stale("unwatched")]);
    client.batch_execute("UPDATE unwatched SET code = DEFAULT").unwrap();
    assert!(cluster.operate("check").ends_with("sound\n"));
}
