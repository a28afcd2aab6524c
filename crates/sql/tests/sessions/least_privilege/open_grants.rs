//! An admin's `GRANT` or `REVOKE` of a role takes effect at its commit, after those that others have committed.

use crate::across_nodes::with_two;
use crate::observing::guest;

#[test]
fn an_open_grant_changes_only_what_it_names() {
    const PLAIN: &str = "GRANT team TO bob";
    const ADMIN: &str = "GRANT team TO bob WITH ADMIN OPTION";
    const DEMOTE: &str = "REVOKE ADMIN OPTION FOR team FROM bob";
    const REGRANT: &str = "REVOKE team FROM bob; GRANT team TO bob WITH ADMIN OPTION";
    for (before, open, meanwhile, terms) in [
        ("SELECT", PLAIN, ADMIN, "t|baton"),
        ("SELECT", PLAIN, PLAIN, "f|baton"),
        ("SELECT", ADMIN, PLAIN, "t|guest"),
        (PLAIN, ADMIN, ADMIN, "t|baton"),
        (
            "SET ROLE guest; GRANT team TO bob WITH ADMIN OPTION; RESET ROLE",
            DEMOTE,
            REGRANT,
            "f|baton",
        ),
    ] {
        with_two(1, async move |nodes, admin, _| {
            admin.run("CREATE USER guest; CREATE ROLE bob; CREATE ROLE team ADMIN guest").await;
            admin.run(before).await;
            let mut guest = guest(&nodes[1]).await;
            guest.run(&format!("BEGIN; {open}")).await;
            admin.run(meanwhile).await;
            guest.run("COMMIT").await;
            let held = "SELECT admin_option, grantor::regrole FROM pg_auth_members
                WHERE member = 'bob'::regrole";
            assert_eq!(admin.ask(held).await, format!("{terms}, SELECT 1"), "{open}, {meanwhile}");
        });
    }
}
