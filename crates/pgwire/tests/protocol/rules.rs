//! Whom the log-in rules admit, and what the audit log says of the others.

use std::net::SocketAddr;
use std::sync::Arc;

use baton_continuity::{Hello, KIND, OPTION, PublicKey};
use baton_pgwire::{Config, LoginRules, Tls};
use baton_sql::{AuditEntry, AuditLog};
use parking_lot::Mutex;

use crate::pki::{Party, encrypted, expired};
use crate::raw::{Raw, opening, query, startup, word};
use crate::{server, with_server};

const OTHERS: &str = "\nhost all all all scram-sha-256";

async fn is_asked_for_a_password(address: SocketAddr, user: &str, database: &str) -> bool {
    let mut client = Raw::connect(address).await;
    let parameters = format!("user\0{user}\0database\0{database}\0\0");
    client.send(&opening(3 << 16, parameters.as_bytes())).await;
    client.receive().await.unwrap().0 == b'R'
}

/// PostgreSQL 15 and 18 give these verdicts too, but know no byte-order mark.
#[test]
fn an_odd_rule_means_what_it_means_to_postgresql() {
    let config = Config::default();
    let rules = config.rules.clone();
    with_server(config, async move |address| {
        let roles = r#"CREATE USER ann; CREATE ROLE "night shift" ROLE ann"#;
        Raw::session(address).await.ask(&query(roles)).await;
        let mut wrong = Vec::new();
        for (rule, user, is_rejected) in [
            (r#"host all +"night shift" all reject"#, "ann", true),
            (r#"host all +night" "shift all reject"#, "ann", true),
            (r#"host all "+night shift" all reject"#, "ann", false),
            (r#"host all a"ll" all reject"#, "ann", true),
            (r#"host all ""all all reject"#, "ann", false),
            (r#"host all "a""nn" all reject"#, "a\"nn", true),
            (r#"host all "a""nn" all reject"#, "ann", false),
            ("host all bob,,\t, ann all reject", "ann", true),
            ("host all ,ann ,all reject#", "ann", true),
            ("host all bob, \\\r\n  ann \\\n all reject\r", "ann", true),
            ("host all \"a\\\nnn\" all reject", "ann", true),
            ("# C:\\\n# D:\\\n\nhost all ann all reject", "ann", true),
            ("\u{feff}host all ann all reject", "ann", true),
        ] {
            if rules.set(&format!("{rule}{OTHERS}")).is_err()
                || is_asked_for_a_password(address, user, "baton").await == is_rejected
            {
                wrong.push(rule);
            }
        }
        assert_eq!(wrong, [""; 0]);
    });
}

#[test]
fn a_rule_that_could_be_misread_is_refused_with_its_line() {
    let mut wrong = Vec::new();
    for (rule, cause) in [
        (r#"host all "/^temp_[0-9]{1,3}$" all reject"#, "pattern"),
        (r#"host "/^test" all all reject"#, "pattern"),
        (r#"host all @"the admins" all reject"#, "file"),
        (r#"host all all "all" reject"#, "is not all, or a network"),
        ("host all all 010.0.0.0/8 reject", "is not all, or a network"),
        ("host all ann\u{a0} all reject", "U+00A0"),
        ("host all \u{feff}ann all reject", "U+FEFF"),
        ("host all \"an\0n\" all reject", "UTF-8"),
        ("host all j\u{fffd}rg all reject", "UTF-8"),
        ("# see C:\\\nhost all ann all reject", "comment"),
        ("# guests\rhost all ann all reject", "carriage return"),
        (&format!("host all {} all reject", "n".repeat(64)), "63 bytes"),
        (&format!("host all +{} all reject", "n".repeat(64)), "63 bytes"),
    ] {
        let error = LoginRules::default().set(&format!("\n{rule}{OTHERS}")).err();
        let error = error.map(|it| it.to_string()).unwrap_or_default();
        if !error.starts_with("line 2: ") || !error.contains(cause) {
            wrong.push(format!("{rule}: {error}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
}

#[test]
fn a_long_name_is_cut_before_the_rules_see_it() {
    let (config, name) = (Config::default(), "n".repeat(63));
    config.rules.set(&format!("host {name} all all reject{OTHERS}")).unwrap();
    with_server(config, async move |address| {
        let long = format!("{name}x");
        assert!(!is_asked_for_a_password(address, "baton", &long).await);
        let role = format!("CREATE USER {long} PASSWORD 'own'");
        Raw::session(address).await.ask(&query(&role)).await;
        assert!(Raw::connect(address).await.log_in(&long, "own", None).await.ends_with("Z(I)"));
    });
}

#[test]
fn an_unlisted_proxys_word_on_tls_can_only_add_demands() {
    let tls = Some(Tls::self_signed().unwrap());
    let config = Config { tls, allow_plain: true, ..Config::default() };
    let rules = config.rules.clone();
    with_server(config, async move |address| {
        let (key, client) = (PublicKey([0; 32]), Some(([10, 0, 0, 1], 1).into()));
        let hello = Hello::LogIn { key, has_voucher: false, client, end_point: None };
        for (rule, without_tls, with_tls) in [
            ("hostssl all all all scram-sha-256 clientcert=verify-full", "E(28000)", "E(28000)"),
            ("hostssl all all all reject", "E(28000)", "E(28000)"),
            ("hostnossl all all all reject", "E(28000)", "R"),
            ("hostssl all all all scram-sha-256", "R", "R"),
        ] {
            rules.set(&format!("{rule}{OTHERS}")).unwrap();
            for (said, expected) in [("", without_tls), ("_pq_.baton_tls\0=baton\0", with_tls)] {
                let mut proxy = encrypted(address, None).await;
                let parameters = format!("user\0baton\0{OPTION}\0{hello}\0{said}\0");
                proxy.send(&opening(3 << 16, parameters.as_bytes())).await;
                let (kind, body) = match proxy.receive().await.unwrap() {
                    (KIND, _voucher) => proxy.receive().await.unwrap(),
                    refusal => refusal,
                };
                assert_eq!(word(kind, &body), expected, "{rule}, and {said:?}");
            }
        }
    });
}

/// The replies to a proxy which says that a client has the certificate of `baton`.
async fn vouch_as(own: &Party, address: std::net::SocketAddr) -> String {
    let (key, client) = (PublicKey([0; 32]), Some(([10, 0, 0, 1], 1).into()));
    let hello = Hello::LogIn { key, has_voucher: false, client, end_point: None };
    let parameters = format!("user\0baton\0{OPTION}\0{hello}\0_pq_.baton_tls\0=baton\0\0");
    let mut proxy = encrypted(address, Some(&own.showing(&[]))).await;
    proxy.ask(&opening(3 << 16, parameters.as_bytes())).await
}

#[test]
fn a_listed_proxy_vouches_for_no_certificate_once_its_own_has_expired() {
    let proxies = [Party::new("sound", None, |_| {}), Party::new("retired", None, expired)];
    let config = Config { tls: Some(Tls::self_signed().unwrap()), ..Config::default() };
    config.proxies.set(format!("{}{}", proxies[0].pem, proxies[1].pem).as_bytes()).unwrap();
    config.rules.set("hostssl all all 10.0.0.1/32 cert").unwrap();
    with_server(config, async move |address| {
        for (own, ending) in proxies.iter().zip(["Z(I)", "E(28000) closed"]) {
            let replies = vouch_as(own, address).await;
            assert!(replies.ends_with(ending), "{replies}");
        }
    });
}

#[test]
fn the_only_listed_proxy_can_be_struck_off() {
    let own = Party::new("leaked", None, |_| {});
    let config = Config { tls: Some(Tls::self_signed().unwrap()), ..Config::default() };
    config.rules.set("hostssl all all 10.0.0.1/32 cert").unwrap();
    let listed = config.proxies.clone();
    with_server(config, async move |address| {
        for (file, ending) in [(&*own.pem, "Z(I)"), ("# Its key has leaked.\n", "E(28000) closed")]
        {
            listed.set(file.as_bytes()).unwrap();
            let replies = vouch_as(&own, address).await;
            assert!(replies.ends_with(ending), "{replies}");
        }
    });
}

#[test]
fn a_refusal_for_want_of_tls_is_entered() {
    baton_simhost::run(1, async {
        let (engine, entries) =
            (server::engine("/data".as_ref()).await, Arc::new(Mutex::new(vec![])));
        let log = entries.clone();
        engine.audit_to(AuditLog(Arc::new(move |it: &AuditEntry<'_>| {
            log.lock().push(format!("{} {:?} {:?} {:?}", it.event, it.user, it.database, it.code));
        })));
        let config = Config { tls: Some(Tls::self_signed().unwrap()), ..Config::default() };
        let address = server::listen(engine, config);
        assert_eq!(Raw::connect(address).await.ask(b"GET / HTTP/1.1").await, "E(08P01) closed");
        let mut client = Raw::connect(address).await;
        assert_eq!(client.ask(&startup("visitor")).await, "E(28000) closed");
        assert_eq!(*entries.lock(), [r#"refused Some("visitor") Some("baton") Some("28000")"#]);
    });
}
