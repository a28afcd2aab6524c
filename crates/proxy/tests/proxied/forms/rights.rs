//! A payment has its role's rights of the moment, however it is sent, and wherever its session has moved.
//!
//! Each form pays once, so that every node on its way has its plans. Then another node takes a right away,
//! and gives it back. The payment after each change must obey it, and a denial must be in the audit log once.

use baton_simhost::random::{below, one_in};
use futures::future::join_all;

use super::{Form, Place, Sending, prepare, tell_beside_a_hot_row, ways};
use crate::raw::{Raw, opening};
use crate::stage::{Stage, millis, tell};

const PAID: &str = "11";
const DENIED: &str = "E(42501)";
const ROLES: &str = "CREATE ROLE tellers; CREATE USER teller PASSWORD 'sesame' IN ROLE tellers;
    GRANT INSERT ON paid TO teller";
const UPDATES: [&str; 2] = [
    "UPDATE # SET balance = balance + -5 WHERE id = 1",
    "UPDATE # SET balance = balance + 5 WHERE id = 2",
];
const COLUMNS: &str = "GRANT SELECT (id, owner, balance), UPDATE (balance) ON # TO tellers";
const NO_POLICY: &str = "DROP POLICY p ON #; ALTER TABLE # DISABLE ROW LEVEL SECURITY";

/// A change, the payment's counts or error after it, and what undoes it.
const CHANGES: &[(&str, &str, &str)] = &[
    ("REVOKE UPDATE (balance) ON # FROM tellers", DENIED, COLUMNS),
    ("REVOKE SELECT (balance) ON # FROM tellers", DENIED, COLUMNS),
    ("REVOKE SELECT (id) ON # FROM tellers", DENIED, COLUMNS),
    ("REVOKE SELECT (owner) ON # FROM tellers", PAID, COLUMNS),
    ("REVOKE INSERT ON paid FROM teller", DENIED, "GRANT INSERT ON paid TO teller"),
    ("REVOKE tellers FROM teller", DENIED, "GRANT tellers TO teller"),
    ("ALTER ROLE teller NOINHERIT", DENIED, "ALTER ROLE teller INHERIT"),
    (
        "ALTER TABLE # ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON # USING (owner = 'ann')",
        "10",
        NO_POLICY,
    ),
    (
        "ALTER TABLE # ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON # USING (true) WITH CHECK (owner = 'ann')",
        DENIED,
        NO_POLICY,
    ),
];

async fn log_in(mut caller: Raw) -> Raw {
    assert!(caller.log_in("teller", "sesame", None).await.ends_with("Z(I)"));
    caller
}

/// Has the proxy resume the session, on whichever node it chooses.
async fn displace(stage: &Stage, client: &mut Raw) {
    stage.node_of(client).await.link_to(stage.proxy.machine).reset_connections();
    millis(50).await;
}

fn denials(stage: &Stage) -> usize {
    let is_denial =
        |it: &String| it.contains("\"denied\"") && it.contains("user: Some(\"teller\")");
    std::mem::take(&mut *stage.audit.lock()).into_iter().filter(is_denial).count()
}

async fn pay(payer: &mut Raw, exchanges: &[Vec<u8>]) -> String {
    let mut counts = String::new();
    for requests in exchanges {
        match payer.counts(requests).await {
            Ok(more) => counts += &more,
            Err(error) => {
                payer.must("ROLLBACK").await;
                return error;
            }
        }
    }
    counts
}

async fn obeys_each_change(stage: &Stage, owners: &mut [Raw], table: &str, form: Form) {
    let named = |sql: &str| sql.replace('#', table);
    let body = UPDATES.map(|it| format!("{it}; t = t || found::int;")).concat();
    let schema = format!(
        "CREATE TABLE # (id int PRIMARY KEY, owner text, balance int);
        INSERT INTO # VALUES (1, 'ann', 0), (2, 'bob', 0); {COLUMNS};
        CREATE FUNCTION pay_#() RETURNS text LANGUAGE plpgsql
        AS $$ DECLARE t text = '='; BEGIN {body} RETURN t; END $$"
    );
    owners[0].must(&named(&schema)).await;
    if form.is_reservable {
        owners[0].must(&named("ALTER TABLE # ALTER balance SET (reservable = true)")).await;
    }
    let caller = if form.is_proxied { stage.call().await } else { stage.call_node(below(3)).await };
    let mut payer = log_in(caller).await;
    let exchanges = prepare(&mut payer, UPDATES.map(named).into(), table, form).await;
    let mut balances = [0, 0];
    for &(change, answer, undo) in CHANGES {
        for (sql, answer) in [(COLUMNS, PAID), (change, answer), (undo, PAID)] {
            owners[below(3)].must(&named(sql)).await;
            if form.is_proxied && one_in(2) {
                displace(stage, &mut payer).await;
            }
            assert_eq!(pay(&mut payer, &exchanges).await, answer, "{form:?} after {sql}");
            assert_eq!(denials(stage), usize::from(answer == DENIED), "{form:?} after {sql}");
            balances[0] -= 5 * i32::from(answer != DENIED);
            balances[1] += 5 * i32::from(answer == PAID);
            let stored = named("SELECT array_agg(balance ORDER BY id) FROM #");
            let [ann, bob] = balances;
            assert_eq!(owners[0].value(&stored).await, format!("{{{ann},{bob}}}"), "{form:?}");
        }
    }
}

async fn every_form_obeys(stage: &Stage) {
    let mut owners = join_all((0..3).map(|node| stage.direct_to(node))).await;
    owners[0].must(&format!("{ROLES}; GRANT SELECT, UPDATE (n) ON hot TO teller")).await;
    let mut tables = (0..).map(|number| format!("account{number}"));
    for (sending, place) in ways() {
        let (is_plain, before) =
            (sending == Sending::Statements || place == Place::OwnNode, place.times_reached());
        // A session may be on the hot row's own node, and then sends nothing.
        for turn in
            (0..24).take_while(|&turn| turn < 4 || !is_plain && place.times_reached() == before)
        {
            let (is_reservable, is_proxied) = (turn & 1 == 1, turn & 2 == 2);
            let form = Form { sending, place, is_reservable, is_proxied };
            obeys_each_change(stage, &mut owners, &tables.next().unwrap(), form).await;
        }
        assert!(is_plain || place.times_reached() > before, "{sending:?} was never {place:?}");
    }
}

#[test]
fn every_form_of_a_payment_obeys_a_change_of_its_rights() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || tell_beside_a_hot_row(seed, None, every_form_obeys));
        }
    });
}

#[test]
fn rules_that_shut_a_role_out_let_its_session_move_with_no_more_rights_than_it_had() {
    tell(async |stage| {
        stage.direct().await.must(ROLES).await;
        let mut client = log_in(stage.call().await).await;
        client.must("SET ROLE tellers").await;
        let rules = "host all +tellers all reject\nhost all all all scram-sha-256";
        stage.login_rules.set(rules).unwrap();
        stage.node_of(&mut client).await.kill();
        assert_eq!(
            client.value("SELECT session_user || ' ' || current_user").await,
            "teller tellers"
        );
        assert_eq!(client.say("INSERT INTO paid VALUES (1)").await, "E(42501) Z(I)");
        assert_eq!(client.say("SET ROLE baton").await, "E(42501) Z(I)");
        client.must("RESET ROLE; INSERT INTO paid VALUES (2)").await;
        let mut caller = stage.call().await;
        caller.send(&opening(3 << 16, b"user\0teller\0database\0baton\0\0")).await;
        assert_eq!(caller.replies().await, "E(28000) closed");
        assert_eq!(stage.invoices().await, "2");
    });
}
