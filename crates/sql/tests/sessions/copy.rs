//! What the scripts can't show of `COPY`: message boundaries, the binary format, and errors' places.

use baton_sql::Request::{CopyData, CopyDone, CopyFail};
use bytes::Bytes;

use crate::harness::*;

async fn load(session: &mut Connection, options: &str, data: &[u8], piece: usize) -> String {
    session.send([query(&format!("COPY t FROM STDIN {options}"))]);
    session
        .send(data.chunks(piece).map(|it| CopyData(Bytes::copy_from_slice(it))).chain([CopyDone]));
    session.answer().await
}

#[test]
fn data_reads_alike_however_it_is_cut_into_messages() {
    let binary = [
        &b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\x02xx"[..],
        b"\0\x02\0\0\0\x04\0\0\0\x01\0\0\0\x05a\"\n\\b",
        b"\0\x02\0\0\0\x04\0\0\0\x02\xff\xff\xff\xff\xff\xff",
    ];
    let forms: [(_, &[u8]); 6] = [
        ("", b"1\ta\"\\n\\\\b\n2\t\\N\n\\.\nignored"),
        ("", b"1\ta\\42\\\n\\x5cb\r\n2\t\\N"),
        ("CSV", b"1,\"a\"\"\n\\b\"\n2,\n"),
        ("CSV HEADER", b"k,v\r\n1,a\"\"\"\n\"\\b\r\n2,\r\n"),
        ("CSV ESCAPE '\\'", b"1,\"a\\\"\n\\\\b\"\r2,\r"),
        ("BINARY", &binary.concat()),
    ];
    let forms = forms.map(|(options, data)| (options, data.to_vec()));
    with_session(async move |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY, v text)").await;
        for (options, data) in &forms {
            for piece in [1, 2, 3, 7, 100] {
                assert_eq!(
                    load(session, options, data, piece).await,
                    "COPY 2",
                    "{options} by {piece}"
                );
                let rows = session.ask("DELETE FROM t RETURNING *").await;
                assert_eq!(rows, "1|a\"\n\\b, 2|NULL, DELETE 2", "{options} by {piece}");
            }
        }
    });
}

#[test]
fn an_error_names_its_line_and_column_and_loads_nothing() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY, v varchar(3))").await;
        for (options, data, error) in [
            ("", &b"1\ta\nx\tb\n"[..], "22P02 <COPY t, line 2, column k: \"x\">"),
            ("CSV", b"1,\"a\nb\"\n2,long\n", "22001 <COPY t, line 2, column v: \"long\">"),
            ("CSV", b"1,a\n2,\"\nlong\"\n", "22001 <COPY t, line 3, column v: \"\nlong\">"),
            ("CSV", b"x\n", "22P02 <COPY t, line 1, column k: \"x\">"),
            ("CSV", "\u{feff}1,a\n".as_bytes(), "22P02 <COPY t, line 1, column k: \"\u{feff}1\">"),
            ("(HEADER match)", b"", "22P04 <COPY t, line 1>"),
            ("CSV", b"1,a\n1,b\n", "23505 <COPY t, line 2>"),
            ("CSV", b"1,a\n2\n", "22P04 <COPY t, line 2>"),
            ("CSV", b"1,a,b\n", "22P04 <COPY t, line 1>"),
            ("CSV", b"1,a\n2,b\r\n", "22P04 <COPY t, line 2>"),
            ("CSV", b"1,\"a\n", "22P04 <COPY t, line 1>"),
            ("CSV", b"1,\xe9\n", "22021 <COPY t, line 1>"),
            ("BINARY", b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0", "22P04 <COPY t, line 1>"),
        ] {
            assert_eq!(load(session, options, data, 4).await, format!("ERROR:  {error}"));
        }
        session.send([
            query("COPY t FROM STDIN"),
            CopyData(bytes("1\ta\n")),
            CopyFail(bytes("no")),
        ]);
        assert!(session.answer().await.starts_with("ERROR:  57014"));
        assert_eq!(session.ask("SELECT count(*) FROM t").await, "0, SELECT 1");
    });
}

#[test]
fn the_largest_value_that_a_function_makes_loads_again() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int, v bytea)").await;
        let size = baton_values::MAX_VALUE_SIZE;
        let data = [&b"1\t\\\\x"[..], &b"78".repeat(size), b"\n2\t\\N\n"].concat();
        // The simulated cache is too small to be worth filling, so the large row is only read.
        let condition = format!("WHERE v IS NULL OR length(v) <> {size}");
        assert_eq!(load(session, &condition, &data, 1 << 16).await, "COPY 1");
    });
}

#[test]
fn no_line_of_csv_hides_those_after_it() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v text, w text, n int)").await;
        for (piece, end) in [(1, "\n"), (100, "\n"), (1, "\r\n"), (100, "\r\n")] {
            for (columns, lines, answer) in [
                ("(v)", "a \\. b c", "COPY 4"),
                ("(v, w)", "a,b \\. c,d", "ERROR:  22P04 <COPY t, line 2>"),
                ("(v, w)", "a,b \\.", "COPY 1"),
                ("(n)", "1 2 \\.", "COPY 2"),
            ] {
                session.send([query(&format!("COPY t {columns} FROM STDIN CSV"))]);
                let data = lines.replace(' ', end) + end;
                let pieces = data.as_bytes().chunks(piece).map(Bytes::copy_from_slice);
                session.send(pieces.map(CopyData).chain([CopyDone]));
                assert_eq!(session.answer().await, answer, "{data:?}");
            }
        }
    });
}

#[test]
fn a_last_line_that_could_be_a_row_or_an_end_marker_is_refused_whoever_sends_it() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v text)").await;
        for (client, piece) in [("psql", 1), ("psql", 100), ("loader", 1), ("loader", 100)] {
            session.run(&format!("SET application_name = {client}")).await;
            for (options, data, answer) in [
                ("CSV", "a\n\\.\n", "ERROR:  22P04 <COPY t, line 2>"),
                ("CSV", "a\r\n\\.\r\n\\.\r\n", "ERROR:  22P04 <COPY t, line 3>"),
                ("CSV", "a\n\"\\.\"\n", "COPY 2"),
                ("CSV WHERE v <> '\\.'", "a\n\\.\n", "COPY 1"),
                ("CSV HEADER", "\\.\n", "COPY 0"),
            ] {
                let found = load(session, options, data.as_bytes(), piece).await;
                assert_eq!(found, answer, "{client} sent {data:?}");
            }
        }
    });
}

#[test]
fn an_end_marker_needs_its_line_end() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v text)").await;
        for piece in [1, 100] {
            assert_eq!(load(session, "", b"a\n\\.\n", piece).await, "COPY 1");
            assert_eq!(load(session, "CSV", b"a\n\\.", piece).await, "COPY 2");
            let refusal = load(session, "", b"a\n\\.", piece).await;
            assert_eq!(refusal, "ERROR:  22P04 <COPY t, line 2>");
        }
    });
}
