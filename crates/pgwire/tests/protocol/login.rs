//! Startup, passwords and TLS.

use std::net::SocketAddr;
use std::sync::Arc;

use baton_continuity::{Hello, PublicKey};
use baton_host::TcpStream;
use baton_pgwire::{Config, Tls};
use tokio::io::AsyncReadExt;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::proxies::hello;
use crate::raw::{Raw, SSL_REQUEST, message, opening, query, startup};
use crate::{PASSWORD, with_server};

#[test]
fn a_wrong_password_and_an_unknown_user_look_alike() {
    with_server(Config::default(), async |address| {
        for (user, password) in [("baton", "wrong"), ("baton", ""), ("nobody", PASSWORD)] {
            assert_eq!(Raw::connect(address).await.log_in(user, password, None).await, "E(28P01)");
        }
    });
}

#[test]
fn a_session_is_for_the_user_whose_password_was_proved() {
    with_server(Config::default(), async |address| {
        Raw::session(address).await.ask(&query("CREATE USER app PASSWORD 'own'")).await;
        let mut client = Raw::connect(address).await;
        client.send(&opening(3 << 16, b"user\0baton\0user\0app\0database\0baton\0\0")).await;
        assert!(client.prove("own", None).await.ends_with("Z(I)"));
        assert_eq!(client.ask(&query("SELECT session_user")).await, "T D(app) C Z(I)");

        for (name, value, expected) in [
            ("session_authorization", "baton", "E(42501)"),
            ("role", "baton", "E(42501)"),
            ("options", "-c role=baton", "E(42501)"),
            ("options", "-c session_authorization=baton", "E(42501)"),
            ("is_superuser", "on", "E(55P02)"),
        ] {
            let mut client = Raw::connect(address).await;
            let parameters = format!("user\0app\0database\0baton\0{name}\0{value}\0\0");
            client.send(&opening(3 << 16, parameters.as_bytes())).await;
            assert_eq!(client.prove("own", None).await, expected, "{name}");
        }
    });
}

#[test]
fn a_password_that_is_retired_during_a_log_in_opens_nothing() {
    for change in [
        "DROP ROLE ops; CREATE USER ops SUPERUSER PASSWORD 'new'",
        "ALTER ROLE ops RENAME TO former; CREATE USER ops SUPERUSER",
        "ALTER ROLE ops PASSWORD 'new'",
    ] {
        with_server(Config::default(), async move |address| {
            let mut admin = Raw::session(address).await;
            admin.ask(&query("CREATE USER ops PASSWORD 'old'")).await;
            let mut client = Raw::connect(address).await;
            client.send(&startup("ops")).await;
            baton_host::sleep(std::time::Duration::from_secs(1)).await;
            assert!(!admin.ask(&query(change)).await.contains("E("));
            assert_eq!(client.prove("old", None).await, "E(28P01)", "{change}");
        });
    }
}

#[test]
fn nothing_runs_before_the_password() {
    with_server(Config::default(), async |address| {
        let eager = [startup("baton"), query("SELECT 1")].concat();
        assert_eq!(Raw::connect(address).await.ask(&eager).await, "R E(08P01) closed");
    });
}

#[test]
fn bad_openings_are_refused_at_once() {
    with_server(Config::default(), async |address| {
        let huge_password = [startup("baton"), b"p\0\x10\0\0".to_vec()].concat();
        let other_mechanism = [startup("baton"), message(b'p', b"PLAIN\0\0\0\0\0")].concat();
        for (bytes, expected) in [
            (b"GET / HTTP/1.1\r\n".to_vec(), "E(08P01) closed"),
            (opening(2 << 16, b""), "E(0A000) closed"),
            (opening(3 << 16, b"\0"), "E(28000) closed"),
            (opening(3 << 16, b"user\0baton"), "E(08P01) closed"),
            (huge_password, "R E(54000) closed"),
            (other_mechanism, "R E(08P01) closed"),
        ] {
            assert_eq!(Raw::connect(address).await.ask(&bytes).await, expected);
        }
    });
}

#[test]
fn a_newer_protocol_is_negotiated_down() {
    with_server(Config::default(), async |address| {
        let mut client = Raw::connect(address).await;
        client.send(&opening(3 << 16 | 9999, b"user\0baton\0_pq_.new\0on\0\0")).await;
        let offer = b"\0\x03\0\0\0\0\0\x01_pq_.new\0".to_vec();
        assert_eq!(client.receive().await, Some((b'v', offer)));
        assert_eq!(client.receive().await.unwrap().0, b'R');
    });
}

#[test]
fn without_a_certificate_tls_is_declined() {
    with_server(Config::default(), async |address| {
        let mut client = Raw::connect(address).await;
        client.send(&opening(SSL_REQUEST, b"")).await;
        assert_eq!(client.0.read_u8().await.unwrap(), b'N');
        assert!(client.log_in("baton", PASSWORD, None).await.ends_with("Z(I)"));
    });
}

fn with_tls(test: impl AsyncFnOnce(SocketAddr, CertificateDer<'static>) + 'static) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let made = rcgen::CertificateParams::new(["db".into()]).unwrap().self_signed(&key).unwrap();
    let tls = Tls::from_pem(made.pem().as_bytes(), key.serialize_pem().as_bytes());
    let config = Config { tls: Some(tls.unwrap()), ..Config::default() };
    with_server(config, async move |address| test(address, made.der().clone()).await);
}

async fn encrypted(address: SocketAddr, trusted: &CertificateDer<'_>) -> Raw<TlsStream<TcpStream>> {
    let mut client = Raw::connect(address).await;
    client.send(&opening(SSL_REQUEST, b"")).await;
    assert_eq!(client.0.read_u8().await.unwrap(), b'S');
    let mut roots = RootCertStore::empty();
    roots.add(trusted.clone()).unwrap();
    #[allow(deprecated, reason = "the provider that the server uses")]
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    Raw(connector.connect("db".try_into().unwrap(), client.0).await.unwrap())
}

#[test]
fn the_password_is_bound_to_the_certificate() {
    with_tls(async |address, certificate| {
        let hash = ring::digest::digest(&ring::digest::SHA384, &certificate);
        for end_point in [None, Some(hash.as_ref())] {
            let mut client = encrypted(address, &certificate).await;
            let greeting = client.log_in("baton", PASSWORD, end_point).await;
            assert!(greeting.ends_with("Z(I)"), "{greeting}");
            assert_eq!(client.ask(&query("SELECT 1")).await, "T D(1) C Z(I)");
        }
        let mut intercepted = encrypted(address, &certificate).await;
        assert_eq!(intercepted.log_in("baton", PASSWORD, Some(&[7; 32])).await, "E(28000)");
    });
}

#[test]
fn a_password_is_bound_to_a_proxys_certificate_only_if_that_is_listed() {
    let made = || rcgen::generate_simple_self_signed(["proxy".into()]).unwrap().cert;
    let (listed, impostor, config) = (made(), made(), Config::default());
    config.proxies.set(listed.pem().as_bytes()).unwrap();
    let [listed, impostor] =
        [listed, impostor].map(|it| baton_pgwire::end_point_of(it.der()).unwrap());
    with_server(config, async move |address| {
        for (claimed, seen, ending) in [
            (listed, listed, "Z(I)"),
            (impostor, impostor, "E(08P01)"),
            (listed, impostor, "E(28000)"),
        ] {
            let (key, end_point) = (PublicKey([0; 32]), Some(claimed.as_ref().into()));
            let mut client = Raw::connect(address).await;
            client
                .send(&hello(
                    "baton",
                    &Hello::LogIn { key, has_voucher: false, client: None, end_point },
                ))
                .await;
            let _voucher = client.receive().await;
            let greeting = client.prove(PASSWORD, Some(seen.as_ref())).await;
            assert!(greeting.ends_with(ending), "{greeting}");
        }
    });
}

#[test]
fn a_node_with_a_certificate_takes_nothing_in_the_clear() {
    with_tls(async |address, _| {
        assert_eq!(Raw::connect(address).await.ask(&startup("baton")).await, "E(28000) closed");
        let injected = [opening(SSL_REQUEST, b""), startup("baton")].concat();
        assert_eq!(Raw::connect(address).await.ask(&injected).await, "E(08P01) closed");
    });
}

#[test]
fn a_bad_certificate_is_named_as_such() {
    assert!(Tls::self_signed().is_ok());
    let key = rcgen::KeyPair::generate().unwrap().serialize_pem();
    let error = Tls::from_pem(b"not a certificate", key.as_bytes()).unwrap_err();
    assert!(error.to_string().starts_with("the TLS certificate is not in PEM form"));
}
