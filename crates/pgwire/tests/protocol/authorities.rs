//! What a file of authorities vouches for.

use std::sync::Arc;

use baton_pgwire::{ClientAuthorities, Config, ProxyCertificates, Tls};
use rcgen::{
    BasicConstraints, CertificateParams, CustomExtension, DnType, DnValue, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, KeyUsagePurpose, NameConstraints,
};
use tokio_rustls::TlsConnector;

use crate::pki::{Party, encrypted, expired, signing};
use crate::raw::startup;
use crate::with_server;

/// Whether a node with this `--client-ca` admits the holder of a chain.
fn admits_client(file: &str, shown: Tls) -> bool {
    let config = Config { tls: Some(Tls::self_signed().unwrap()), ..Config::default() };
    config.rules.set("hostssl all all all cert").unwrap();
    config.authorities.set(file.as_bytes()).unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    with_server(config, async move |address| {
        let mut client = encrypted(address, Some(&shown)).await;
        tell.send(client.ask(&startup("baton")).await).unwrap();
    });
    let replies = told.recv().unwrap();
    assert!(replies.ends_with("Z(I)") || replies == "E(28000) closed", "{replies}");
    replies.ends_with("Z(I)")
}

/// Whether a proxy with this `--node-ca` takes the holder for a server of that name.
fn admits_server(file: &str, shown: &Tls, name: &'static str) -> bool {
    let authorities = baton_pgwire::authorities(file.as_bytes()).unwrap();
    let connector = TlsConnector::from(Arc::new(baton_pgwire::tls_client(Some(authorities))));
    let ((near, far), shown) = (tokio::io::duplex(1 << 16), shown.current());
    let client = connector.connect(name.try_into().unwrap(), near);
    baton_simhost::run(1, async move { futures::join!(client, shown.accept(far)).0.is_ok() })
}

/// Both kinds of file must give the same verdict.
#[track_caller]
fn admits(file: &[&str], own: &Party, others: &[&Party]) -> bool {
    let (file, shown) = (file.concat(), own.showing(others));
    let is_admitted = admits_client(&file, shown.clone());
    assert_eq!(admits_server(&file, &shown, "db"), is_admitted, "as a server");
    is_admitted
}

#[test]
fn a_server_must_have_the_name_that_was_dialled() {
    let root = Party::authority("root", None);
    let shown = root.client().showing(&[]);
    assert!(admits_server(&root.pem, &shown, "db") && !admits_server(&root.pem, &shown, "other"));
    assert!(!admits(&[&Party::authority("root", None).pem], &root.client(), &[&root]));
}

#[test]
fn the_newest_list_decides_wherever_it_stands() {
    let root = Party::authority("root", None);
    let (lost, found) = (root.client(), root.client());
    let (old, new) = (root.list(1, &[&found]), root.list(2, &[&lost]));
    for file in [[&*root.pem, &old, &new], [&new, &old, &root.pem]] {
        assert!(!admits(&file, &lost, &[]));
        assert!(admits(&file, &found, &[]));
    }
    let twin = root.list(2, &[&found]);
    assert!([lost, found].iter().all(|it| !admits(&[&root.pem, &new, &twin], it, &[])));
}

#[test]
fn two_roots_of_one_name_each_have_their_own_list() {
    let roots = [(); 2].map(|()| Party::authority("root", None));
    let lost = [0, 1].map(|at| roots[at].client());
    let lists = [0, 1].map(|at| roots[at].list(at as u8 + 1, &[&lost[at]]));
    let file = [&*roots[0].pem, &roots[1].pem, &lists[0], &lists[1]];
    for at in [0, 1] {
        assert!(admits(&file, &roots[at].client(), &[]));
        assert!(!admits(&file, &lost[at], &[]));
    }
}

#[test]
fn a_list_that_has_run_out_stops_its_issuers_certificates() {
    let root = Party::authority("root", None);
    let stale = root.list_until(1, 2021, &[]);
    assert!(!admits(&[&root.pem, &stale], &root.client(), &[]));
    assert!(admits(&[&root.pem, &stale, &root.list(2, &[])], &root.client(), &[]));
}

#[test]
fn a_list_that_is_not_yet_in_force_replaces_none() {
    let root = Party::authority("root", None);
    let (lost, early) = (root.client(), root.list_between((3000, 1), 4000, &[]));
    let file = [&*root.pem, &early, &root.list(1, &[&lost])];
    assert!(admits(&file, &root.client(), &[]) && !admits(&file, &lost, &[]));
    assert!(!admits(&[&root.pem, &early, &root.list_until(1, 2021, &[])], &root.client(), &[]));
    assert!(!admits(&[&root.pem, &early], &root.client(), &[]));
}

#[test]
fn a_list_counts_however_its_issuers_name_is_written() {
    let root = Party::authority("my root", None);
    let lost = root.client();
    let wide = DnValue::BmpString("my root".try_into().unwrap());
    for name in ["my  root".into(), " My\troot ".into(), wide] {
        let spaced = root.posing(|it| it.distinguished_name.push(DnType::CommonName, name.clone()));
        let file = [&*root.pem, &spaced.list(1, &[&lost])];
        assert!(admits(&file, &root.client(), &[]) && !admits(&file, &lost, &[]), "{name:?}");
    }
}

#[test]
fn a_list_whose_issuer_may_sign_none_vouches_for_nobody() {
    let root = Party::new("root", None, |it| {
        signing(it);
        it.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    });
    let list = root.posing(|it| it.key_usages.clear()).list(1, &[]);
    assert!(admits(&[&root.pem], &root.client(), &[]));
    assert!(!admits(&[&root.pem, &list], &root.client(), &[]));
}

#[test]
fn a_certificate_serves_only_the_uses_that_it_names() {
    let root = Party::authority("root", None);
    let verdicts = |change: &dyn Fn(&mut CertificateParams)| {
        let shown = Party::new("baton", Some(&root), change).showing(&[]);
        (admits_client(&root.pem, shown.clone()), admits_server(&root.pem, &shown, "db"))
    };
    for (usage, wanted) in [
        (KeyUsagePurpose::DigitalSignature, (true, true)),
        (KeyUsagePurpose::KeyAgreement, (true, true)),
        (KeyUsagePurpose::KeyEncipherment, (false, true)),
        (KeyUsagePurpose::ContentCommitment, (false, false)),
    ] {
        assert_eq!(verdicts(&|it| it.key_usages = vec![usage]), wanted, "{usage:?}");
    }
    const NETSCAPE_TYPE: [u64; 7] = [2, 16, 840, 1, 113_730, 1, 1];
    for (bits, wanted) in [([7, 0x80], (true, false)), ([6, 0x40], (false, true))] {
        let kind = CustomExtension::from_oid_content(&NETSCAPE_TYPE, [[3, 2], bits].concat());
        assert_eq!(verdicts(&|it| it.custom_extensions = vec![kind.clone()]), wanted, "{bits:?}");
    }
}

#[test]
fn a_root_that_insists_on_an_unknown_extension_vouches_for_nobody() {
    for is_critical in [false, true] {
        let mut unknown = CustomExtension::from_oid_content(&[1, 2, 3, 4], vec![5, 0]);
        unknown.set_criticality(is_critical);
        let root = Party::new("root", None, |it| {
            signing(it);
            it.custom_extensions = vec![unknown];
        });
        assert_eq!(admits(&[&root.pem], &root.client(), &[]), !is_critical);
    }
}

#[test]
fn an_authoritys_limits_on_mail_addresses_hold_for_a_subjects_too() {
    let root = Party::new("root", None, |it| {
        signing(it);
        let trees = |all: &[&str]| {
            all.iter().map(|it| GeneralSubtree::Rfc822Name((*it).into())).collect::<Vec<_>>()
        };
        it.name_constraints = Some(NameConstraints {
            permitted_subtrees: trees(&["a.example", ".b.example"]),
            excluded_subtrees: trees(&["gone@a.example"]),
        });
    });
    let is_admitted = |address: &str| {
        let kind = DnType::CustomDnType(vec![1, 2, 840, 113_549, 1, 9, 1]);
        let address = DnValue::Ia5String(address.try_into().unwrap());
        let own = Party::new("baton", Some(&root), |it| it.distinguished_name.push(kind, address));
        admits(&[&root.pem], &own, &[])
    };
    assert!(["app@A.example", "app@x.b.example"].into_iter().all(is_admitted));
    for address in ["gone@a.example", "app@x.a.example", "app@b.example", "a.example"] {
        assert!(!is_admitted(address), "{address}");
    }
}

#[test]
fn a_revoked_intermediate_vouches_for_nobody_whoever_has_it() {
    let root = Party::authority("root", None);
    let middle = Party::authority("middle", Some(&root));
    let (client, lost) = (middle.client(), middle.client());
    for (filed, shown) in [(&*middle.pem, &[][..]), (&middle.pem, &[&middle]), ("", &[&middle])] {
        let sound = [&root.pem, filed, &root.list(1, &[]), &middle.list(1, &[&lost])];
        assert!(admits(&sound, &client, shown) && !admits(&sound, &lost, shown));
        assert!(!admits(&[&root.pem, filed, &root.list(2, &[&middle])], &client, shown));
    }
}

#[test]
fn an_intermediate_with_its_roots_name_is_no_root() {
    let old = Party::authority("root", None);
    let new = Party::authority("root", Some(&old));
    assert!(admits(&[&old.pem, &new.pem], &new.client(), &[]));
    assert!(!admits(&[&old.pem, &new.pem, &old.list(1, &[&new])], &new.client(), &[]));
}

#[test]
fn an_authority_that_has_expired_or_may_not_sign_vouches_for_nobody() {
    let changes: [fn(&mut CertificateParams); 4] = [
        expired,
        |it| it.is_ca = IsCa::ExplicitNoCa,
        |it| it.key_usages = vec![KeyUsagePurpose::DigitalSignature],
        |it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::CodeSigning],
    ];
    let root = Party::authority("root", None);
    for (number, change) in changes.into_iter().enumerate() {
        for issuer in [Some(&root), None] {
            let unfit =
                Party::new("unfit", issuer, |it| [signing, change].iter().for_each(|f| f(it)));
            assert!(!admits(&[&root.pem, &unfit.pem], &unfit.client(), &[]), "{number}");
        }
    }
    let near = Party::new("near", None, |it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(0)));
    let middle = Party::authority("middle", Some(&near));
    assert!(admits(&[&near.pem], &near.client(), &[]));
    assert!(!admits(&[&near.pem], &middle.client(), &[&middle]));
}

#[test]
fn a_certificate_that_signs_itself_may_stand_in_the_file() {
    let own = Party::new("baton", None, |_| {});
    assert!(admits(&[&own.pem], &own, &[]));
}

#[test]
fn an_intermediate_counts_only_by_a_root_in_the_file() {
    let [root, other] = ["root", "other"].map(|name| Party::authority(name, None));
    let middle = Party::authority("middle", Some(&root));
    assert!(!admits(&[&other.pem, &middle.pem], &middle.client(), &[&middle, &root]));
}

#[test]
fn a_chain_is_refused_for_its_length_or_its_knots_before_it_is_followed() {
    let root = Party::authority("root", None);
    let spare: Vec<_> = (0..10).map(|it| Party::authority(&format!("spare {it}"), None)).collect();
    let spare: Vec<_> = spare.iter().collect();
    assert!(admits(&[&root.pem], &root.client(), &spare[..9]));
    assert!(!admits(&[&root.pem], &root.client(), &spare));
    let knot = [(); 3].map(|()| Party::authority("knot", None));
    assert!(admits(&[&root.pem], &root.client(), &[&knot[0], &knot[1]]));
    assert!(!admits(&[&root.pem], &root.client(), &knot.each_ref()));
}

#[test]
fn a_file_loads_as_editors_and_openssl_save_it() {
    let root = Party::authority("root", None);
    let (lost, key) = (root.client(), rcgen::KeyPair::generate().unwrap().serialize_pem());
    let list = root.list(1, &[&lost]);
    for file in [
        format!("\u{feff}{}\u{feff}{list}", root.pem),
        format!("{}{list}", root.pem).replace('\n', " \r\n"),
        format!("# Zürich -----\nsubject=CN = root\n{key}{}\n{}", root.pem, list.trim_end()),
    ] {
        assert!(admits(&[&file], &root.client(), &[]) && !admits(&[&file], &lost, &[]));
    }
}

#[test]
fn what_would_be_passed_over_is_refused_with_its_line() {
    let root = Party::authority("root", None);
    let (middle, list) = (Party::authority("middle", Some(&root)), root.list(1, &[]));
    let (pem, next) = (&root.pem, root.pem.lines().count() + 1);
    let forged = Party::authority("root", None).list(1, &[]);
    let label = |from, to| pem.replace(from, to);
    for (file, line, cause) in [
        (format!("{}{list}", pem.trim_end()), next - 1, "line of its own"),
        (format!("{pem}  {list}"), next, "line of its own"),
        (format!("{pem}0\x01\x02\x03"), next, "not text"),
        (format!("{pem}{}", &list[..100]), next, "no end"),
        (format!("{pem}{forged}"), next, "not signed by"),
        (format!("{pem}{}", label("CERTIFICATE", "X509 CRL")), next, "not a revocation list"),
        (format!("{pem}{}", label("CERTIFICATE", "PKCS7")), next, "PKCS7"),
        (format!("\n{}", middle.pem), 2, "root"),
        (list.clone(), 1, "no certificate"),
    ] {
        let error = ClientAuthorities::default().set(file.as_bytes()).expect_err(cause).to_string();
        assert!(error.starts_with(&format!("line {line}: ")) && error.contains(cause), "{error}");
    }
}

#[test]
fn a_proxy_that_cannot_be_listed_is_not_passed_over() {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let pem = CertificateParams::new([]).unwrap().self_signed(&key).unwrap().pem();
    let error = ProxyCertificates::default().set(pem.as_bytes()).unwrap_err().to_string();
    assert!(error.starts_with("line 1: ") && error.contains("ECDSA"), "{error}");
}
