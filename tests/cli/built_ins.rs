//! What release 0.6.0 stored of built-in functions and system columns keeps its meaning.
//! `built-ins/make` made the backups.

use rustix::process::Signal;

use crate::upgrade::{answer, open, open_unchecked, problems, restore};

#[test]
fn stored_values_name_the_same_functions() {
    let (_cluster, mut client) = open("built-ins", "old");
    for (question, expected) in [
        ("SELECT count(*) FROM known WHERE f::text = signature", "1018"),
        ("SELECT signature FROM known WHERE f = 'md5(text)'::regprocedure", "md5(text)"),
        ("TABLE rule", "1|trunc(numeric,integer)|{now,NULL}|version"),
        ("INSERT INTO rule VALUES (2) RETURNING *", "2|round(numeric,integer)||version"),
        ("INSERT INTO rule VALUES (3, 'md5(text)')", "ERROR:  23514"),
        ("TABLE doubled", "1|2|lower(text)"),
        ("TABLE digest", "md5(text)"),
    ] {
        assert_eq!(answer(&mut client, question).trim_end(), expected, "{question}");
    }
}

#[test]
fn the_check_names_the_columns_that_were_served_untranslated() {
    let (cluster, mut client) = open_unchecked(restore("built-ins", "upgraded"));
    let found = problems(&cluster);
    let columns = Vec::from_iter(found.iter().filter_map(|it| it.split(" may name other").next()));
    let expected = [
        "f of table known",
        "rounding of table rule",
        "clocks of table rule",
        "later of table rule",
        "f of table doubled",
    ];
    assert_eq!(columns, expected.map(|it| format!("column {it}")));
    let mend = "ALTER TABLE known ALTER f TYPE regprocedure; \
        ALTER TABLE doubled ALTER f TYPE regprocedure; ALTER TABLE rule \
        ALTER rounding TYPE regprocedure, ALTER clocks TYPE regproc[], ALTER later TYPE regproc";
    client.batch_execute(mend).unwrap();
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_stored_view_goes_on_reading_a_clients_address_as_text() {
    for backup in ["old", "upgraded"] {
        let (mut cluster, mut client) = open_unchecked(restore("built-ins", backup));
        // This one is stored anew, and then read by a new life.
        client.batch_execute("GRANT SELECT ON callers TO PUBLIC").unwrap();
        cluster.stop_node(0, Signal::TERM);
        cluster.start_node(0);
        cluster.await_health(0, 200);
        let mut client = cluster.connect(0);
        let definition = answer(&mut client, "SELECT pg_get_viewdef('callers')");
        for query in ["TABLE callers", &definition] {
            assert_eq!(answer(&mut client, query), "127.0.0.1|127.0.0.1|t\n", "{backup}: {query}");
        }
        let own = "SELECT client_addr || '' FROM sessions WHERE pid = pg_backend_pid()";
        assert_eq!(answer(&mut client, own), "127.0.0.1\n", "{backup}");
    }
}
