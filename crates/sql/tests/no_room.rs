//! What a session keeps is refused once the node's memory has run out.
//!
//! The limit is the whole process's, so this test has a program to itself.

#[allow(dead_code, reason = "this test needs only a part of it")]
#[path = "sessions/harness.rs"]
mod harness;

#[test]
fn savepoints_and_settings_need_room() {
    harness::with_session(async |session| {
        baton_model::heap::set_limit(0);
        session.run("BEGIN").await;
        let mut made = 0;
        while session.ask("SAVEPOINT s").await != "ERROR:  53200" {
            made += 1;
            assert!(made < 100, "none was refused");
        }
        assert!(made > 10, "a few need no room");
        session.run("ROLLBACK").await;
        let long = "SELECT set_config('my.note', repeat('x', 70000), false) IS NULL";
        assert_eq!(session.ask(long).await, "ERROR:  53200");
    });
}
