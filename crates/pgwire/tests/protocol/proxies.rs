//! Any client can speak as a proxy. It must gain nothing by that, whatever it says.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use baton_continuity::{
    Blob, Claim, Entry, FromNode, FromProxy, Gap, Hello, KIND, MAX_LEAD_BYTES, MAX_MESSAGE_BYTES,
    OPTION, ProxyKey, Resume, WINDOW_BYTES, decode,
};
use baton_pgwire::Config;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

use crate::raw::{Raw, message, opening, query, sync, word};
use crate::{PASSWORD, with_server};

/// What a proxy keeps of a session.
#[derive(Clone, Default)]
struct Kept {
    ticket: Vec<u8>,
    mark: Vec<u8>,
    state: BTreeMap<Vec<u8>, Vec<u8>>,
    answered: u64,
    promise: u64,
}

impl Kept {
    fn resume(&self, has_sent: bool) -> Resume<'_> {
        let Kept { mark, state, answered, promise, .. } = self;
        Resume {
            answered: *answered,
            mark: Blob(mark),
            state: state.iter().map(|it| Entry { key: Blob(it.0), value: Blob(it.1) }).collect(),
            lacks_state: false,
            echoed: Some(*promise),
            has_sent,
            tried: 0,
            is_cancelled: false,
            waited: Duration::ZERO,
        }
    }
}

struct Session {
    node: Raw,
    kept: Kept,
}

pub fn hello(user: &str, hello: &Hello) -> Vec<u8> {
    opening(3 << 16, format!("user\0{user}\0database\0baton\0{OPTION}\0{hello}\0\0").as_bytes())
}

fn encoded(message: &FromProxy<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    baton_continuity::encode(message, &mut bytes);
    bytes
}

impl Session {
    async fn log_in(address: SocketAddr, key: &ProxyKey, user: &str) -> Self {
        let mut node = Raw::connect(address).await;
        let log_in =
            Hello::LogIn { key: key.public(), has_voucher: false, client: None, end_point: None };
        node.send(&hello(user, &log_in)).await;
        let _voucher = node.receive().await;
        node.authenticate(PASSWORD, None).await.unwrap();
        let mut session = Self { node, kept: Kept::default() };
        assert!(session.replies().await.ends_with("Z(I)"));
        session
    }

    async fn claim(address: SocketAddr, key: &ProxyKey, kept: &Kept) -> Self {
        Self::claim_for(&Hello::Resume, address, key, kept).await
    }

    async fn claim_for(purpose: &Hello, address: SocketAddr, key: &ProxyKey, kept: &Kept) -> Self {
        let mut node = Raw::connect(address).await;
        node.send(&hello("app", purpose)).await;
        let body = node.receive().await.unwrap().1;
        let Some(FromNode::Challenge(challenge)) = decode(&body) else { panic!("{body:?}") };
        let claim = Claim { ticket: Blob(&kept.ticket), proof: Blob(&key.prove(challenge, b"")) };
        node.send(&encoded(&FromProxy::Claim(claim))).await;
        Self { node, kept: kept.clone() }
    }

    /// Resumes with these unanswered requests, and returns the first replies.
    async fn resume(&mut self, requests: &[u8]) -> String {
        let resume = self.kept.resume(!requests.is_empty());
        self.node.send(&[&encoded(&FromProxy::Resume(resume)), requests].concat()).await;
        self.replies().await
    }

    /// Up to the next note, or the end of the session.
    async fn replies(&mut self) -> String {
        let mut words = Vec::new();
        while let Some((kind, body)) = self.node.receive().await {
            match decode(&body).filter(|_| kind == KIND) {
                Some(FromNode::Note(note)) => {
                    let kept = &mut self.kept;
                    (kept.answered, kept.promise) = (note.answered, note.promise);
                    kept.mark = note.mark.0.into();
                    kept.state
                        .extend(note.changes.iter().map(|it| (it.key.0.into(), it.value.0.into())));
                    kept.state.retain(|_, value| !value.is_empty());
                    note.seat.inspect(|seat| kept.ticket = seat.ticket.0.into());
                    break;
                }
                Some(FromNode::End { reset }) => {
                    words.push(if reset { "reset" } else { "end" }.into())
                }
                Some(FromNode::Promise(id)) => self.node.send(&encoded(&FromProxy::Echo(id))).await,
                Some(_) => {}
                None => words.push(word(kind, &body)),
            }
        }
        words.join(" ")
    }

    async fn say(&mut self, sql: &str) -> String {
        self.node.send(&[encoded(&FromProxy::Echo(self.kept.promise)), query(sql)].concat()).await;
        self.replies().await
    }
}

/// Runs a test with a superuser's direct session, and the ordinary user `app`.
fn with_app(test: impl AsyncFnOnce(SocketAddr, &ProxyKey, Raw) + 'static) {
    with_server(Config::default(), async |address| {
        let mut operator = Raw::session(address).await;
        let schema =
            format!("CREATE USER app PASSWORD '{PASSWORD}'; CREATE TABLE secret (it text)");
        operator.ask(&query(&schema)).await;
        test(address, &ProxyKey::generate(), operator).await;
    });
}

#[test]
fn a_ticket_needs_its_seal_and_its_key_and_ends_the_session_that_it_resumes() {
    with_app(async |address, key, _| {
        let mut first = Session::log_in(address, key, "app").await;
        let mut forged = first.kept.clone();
        forged.ticket[40] ^= 1;
        for (key, kept) in [(&ProxyKey::generate(), &first.kept), (key, &forged)] {
            assert_eq!(Session::claim(address, key, kept).await.resume(b"").await, "E(28P01)");
        }
        assert_eq!(first.say("SELECT 1").await, "T D(1) C Z(I)");

        let mut second = Session::claim(address, key, &first.kept).await;
        assert_eq!(second.resume(b"").await, "");
        assert_eq!(first.node.replies().await, "closed");
        assert_eq!(second.say("SELECT session_user").await, "T D(app) C Z(I)");
    });
}

#[test]
fn one_ticket_gives_one_seat_however_often_it_is_shown() {
    with_app(async |address, key, _| {
        let (kept, mut sessions) = (Session::log_in(address, key, "app").await.kept, Vec::new());
        for _ in 0..3 {
            let mut session = Session::claim(address, key, &kept).await;
            session.resume(b"").await;
            assert_eq!(session.say("SELECT 1").await, "T D(1) C Z(I)");
            sessions.push(session);
        }
        for session in &mut sessions[..2] {
            let end = baton_host::timeout(Duration::from_secs(1), session.node.replies()).await;
            assert_eq!(end.expect("it has two seats"), "closed");
        }
        assert_eq!(sessions[2].say("SELECT 1").await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_seat_ends_the_other_candidates_for_it() {
    with_app(async |address, key, _| {
        let (kept, mut sessions) = (Session::log_in(address, key, "app").await.kept, Vec::new());
        for _ in 0..2 {
            sessions.push(Session::claim(address, key, &kept).await);
            sessions.last_mut().unwrap().resume(b"").await;
        }
        assert_eq!(sessions[0].say("SELECT 1").await, "T D(1) C Z(I)");
        baton_host::sleep(Duration::from_millis(100)).await;
        assert_eq!(sessions[1].say("SELECT 1").await, "", "it has ended");
    });
}

#[test]
fn a_trunk_resumes_the_sessions_of_its_own_key_and_no_others() {
    let story = |planted: Option<&str>| {
        let host = baton_simhost::Config::new(1);
        let host = baton_simhost::Config { planted: planted.map(Into::into), ..host };
        baton_simhost::run_with(host, async {
            let address = crate::server::start("/data".as_ref(), Config::default()).await;
            let (key, other) = (ProxyKey::generate(), ProxyKey::generate());
            let kept = Session::log_in(address, &key, "baton").await.kept;
            let claim = FromProxy::Claim(Claim { ticket: Blob(&kept.ticket), proof: Blob(&[]) });
            for (key, replies) in [(&other, "E(28P01)"), (&key, "")] {
                let mut node = Raw(crate::trunks::trunk(address, key).await.open().unwrap());
                node.send(&[hello("", &Hello::Resume), encoded(&claim)].concat()).await;
                assert_eq!(Session { node, kept: kept.clone() }.resume(b"").await, replies);
            }
        });
    };
    story(None);
    assert!(std::panic::catch_unwind(|| story(Some("trunk-takes-any-ticket"))).is_err());
}

#[test]
fn a_recorded_log_in_is_of_use_only_to_its_own_proxy() {
    with_app(async |address, key, _| {
        let log_in = |key: &ProxyKey, has_voucher| Hello::LogIn {
            key: key.public(),
            has_voucher,
            client: None,
            end_point: None,
        };
        let mut scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
        let length = (scram.message().len() as u32).to_be_bytes();
        let first = message(b'p', &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat());
        let mut node = Raw::connect(address).await;
        node.send(&[hello("app", &log_in(key, false)), first.clone()].concat()).await;
        let (body, _mechanisms) = (node.receive().await.unwrap().1, node.receive().await);
        let Some(FromNode::Voucher(voucher)) = decode(&body) else { panic!("{body:?}") };
        scram.update(&node.receive().await.unwrap().1[4..]).unwrap();
        let answers = [first, message(b'p', scram.message())].concat();

        let (kept, other) =
            (Kept { ticket: voucher.0.into(), ..Kept::default() }, &ProxyKey::generate());
        let replay = [hello("app", &log_in(key, false)), answers.clone()].concat();
        assert_eq!(Raw::connect(address).await.ask(&replay).await, "! R R E(08P01) closed");
        for (named, held, ending) in
            [(key, other, "E(28P01) closed"), (other, other, "E(28P01) closed"), (key, key, "Z(I)")]
        {
            let mut next = Session::claim_for(&log_in(named, true), address, held, &kept).await;
            assert!(next.node.ask(&answers).await.ends_with(ending));
        }
        assert_eq!(Session::claim(address, key, &kept).await.resume(b"").await, "E(28P01)");
    });
}

#[test]
fn a_ticket_is_void_once_its_password_would_be() {
    for change in [
        "ALTER ROLE app PASSWORD 'new'",
        "ALTER ROLE app NOLOGIN",
        "DROP ROLE app; CREATE USER app PASSWORD 'correct horse'",
    ] {
        with_app(async move |address, key, mut operator| {
            let kept = Session::log_in(address, key, "app").await.kept;
            assert!(operator.ask(&query(change)).await.ends_with("C Z(I)"));
            // Nobody looks up what was in flight, so its client must hear no error.
            for (requests, ending) in [(Vec::new(), "E(57P01) end"), (query("SELECT 1"), "reset")] {
                let mut session = Session::claim(address, key, &kept).await;
                assert_eq!(session.resume(&requests).await, ending);
            }
        });
    }
}

#[test]
fn a_terminated_session_is_not_resumed_even_if_its_proxy_has_not_heard() {
    with_app(async |address, key, mut operator| {
        let session = Session::log_in(address, key, "app").await;
        let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'";
        assert_eq!(operator.ask(&query(end)).await, "T D(t) C Z(I)");
        let mut again = Session::claim(address, key, &session.kept).await;
        assert_eq!(again.resume(b"").await, "E(57P01) end");
    });
}

#[test]
fn state_that_is_made_up_gives_no_rights() {
    with_app(async |address, key, mut operator| {
        operator.ask(&query("CREATE ROLE boss; GRANT boss TO app")).await;
        let mut app = Session::log_in(address, key, "app").await;
        let superuser = Session::log_in(address, key, "baton").await;
        let borrowed = Kept { state: superuser.kept.state, ..app.kept.clone() };
        assert_eq!(Session::claim(address, key, &borrowed).await.resume(b"").await, "E(57P01) end");

        app = Session::log_in(address, key, "app").await;
        app.say("SET ROLE boss").await;
        operator.ask(&query("REVOKE boss FROM app")).await;
        assert_eq!(Session::claim(address, key, &app.kept).await.resume(b"").await, "E(57P01) end");

        operator.ask(&query("ALTER ROLE app SUPERUSER")).await;
        app = Session::log_in(address, key, "app").await;
        assert_eq!(app.say("SET deadlock_timeout = '1h'").await, "C Z(I)");
        operator.ask(&query("ALTER ROLE app NOSUPERUSER")).await;
        app = Session::claim(address, key, &app.kept).await;
        app.resume(b"").await;
        assert_eq!(app.say("SHOW deadlock_timeout").await, "T D(1h) C Z(I)");
        assert_eq!(app.say("SHOW is_superuser").await, "T D(off) C Z(I)");

        // Its voucher is of no use to another session, or for another value.
        let other = Session::log_in(address, key, "app").await.kept;
        let borrowed = Kept { state: app.kept.state.clone(), ..other };
        let mut altered = app.kept;
        let settings = altered.state.get_mut(&b"s"[..]).unwrap();
        let at = settings.windows(2).position(|it| it == b"1h").unwrap();
        settings[at] = b'2';
        for kept in [borrowed, altered] {
            assert_eq!(Session::claim(address, key, &kept).await.resume(b"").await, "E(57P01) end");
        }
    });
}

#[test]
fn anothers_id_gives_neither_its_reply_nor_the_power_to_abort_it() {
    with_app(async |address, key, _| {
        let app = Session::log_in(address, key, "app").await.kept;
        // By then its place for receipts goes to the next session.
        baton_host::sleep(Duration::from_secs(120)).await;
        let mut victim = Session::log_in(address, key, "baton").await;
        let forged = Kept { mark: victim.kept.mark.clone(), promise: victim.kept.promise, ..app };
        let (kept, store) =
            (victim.kept.clone(), "INSERT INTO secret SELECT 'pin' FROM pg_sleep(1) RETURNING it");
        let attack = async {
            baton_host::sleep(Duration::from_millis(500)).await;
            Session::claim(address, key, &forged).await.resume(&query(store)).await
        };
        let (stored, stolen) = futures::join!(victim.say(store), attack);
        assert_eq!([&stored, &stolen], ["T D(pin) C Z(I)", "reset"]);
        assert_eq!(Session::claim(address, key, &kept).await.resume(&query(store)).await, stored);
    });
}

#[test]
fn bad_messages_get_an_error_before_they_take_memory() {
    with_app(async |address, key, mut operator| {
        let header = |length: usize| [&[KIND][..], &(length as u32 + 5).to_be_bytes()].concat();
        let unreadable = opening(3 << 16, format!("user\0app\0{OPTION}\0on\0\0").as_bytes());
        assert_eq!(Raw::connect(address).await.ask(&unreadable).await, "E(08P01) closed");
        let claim = [hello("", &Hello::Resume), header(10_000)].concat();
        assert_eq!(Raw::connect(address).await.ask(&claim).await, "! E(54000) closed");

        let kept = Session::log_in(address, key, "app").await.kept;
        for (bytes, error) in
            [(header(MAX_MESSAGE_BYTES), "E(54000)"), (message(KIND, &[9]), "E(08P01)")]
        {
            let mut session = Session::claim(address, key, &kept).await;
            session.node.send(&bytes).await;
            assert_eq!(session.replies().await, error);
            session = Session::log_in(address, key, "app").await;
            session.node.send(&bytes).await;
            assert_eq!(session.replies().await, format!("{error} end"));
        }

        let mut silent = Session::log_in(address, key, "baton").await;
        let flood =
            query(&" ".repeat(1 << 16)).repeat((MAX_LEAD_BYTES + WINDOW_BYTES as usize) >> 16);
        silent.node.send(&[query("INSERT INTO secret VALUES ('')"), flood].concat()).await;
        assert_eq!(silent.replies().await, "E(08P01) end");
        assert_eq!(operator.ask(&query("TABLE secret")).await, "T C Z(I)");
        assert_eq!(operator.ask(&encoded(&FromProxy::Echo(2))).await, "E(08P01) closed");
    });
}

#[test]
fn a_damaged_mark_or_state_meets_no_bug() {
    with_app(async |address, key, _| {
        let mut session = Session::log_in(address, key, "app").await;
        session.say("SET tcp_keepalives_count = 4; PREPARE p(int) AS SELECT $1").await;
        session.say("BEGIN").await;
        let random = |below: usize| baton_host::random_u64() as usize % below;
        for _ in 0..1000 {
            let mut kept = session.kept.clone();
            let mut parts = Vec::from_iter(kept.state.values_mut().chain([&mut kept.mark]));
            let part = parts.swap_remove(random(parts.len()));
            for _ in 0..=random(3) {
                let at = random(part.len());
                part[at] = random([2, 6, 256][random(3)]) as u8;
            }
            let mut resumed = Session::claim(address, key, &kept).await;
            let requests = [query("EXECUTE p(1); SELECT current_user"), sync()].concat();
            let mut replies = resumed.resume(&requests).await;
            if resumed.kept.ticket != kept.ticket {
                replies += &resumed.say("").await;
            }
            assert!(!replies.contains("XX000") && !replies.contains("D(baton)"), "{replies}");
        }
    });
}

#[test]
fn the_largest_positions_and_times_meet_no_bug() {
    with_app(async |address, key, mut operator| {
        for (answered, has_sent) in [(0, false), (0, true), (u64::MAX - 1, true)] {
            let mut session = Session::log_in(address, key, "app").await;
            session.say("SET statement_timeout = '1h'; SET lock_timeout = '1h'").await;
            session.say("BEGIN").await;
            let mut resumed = Session::claim(address, key, &session.kept).await;
            let (tried, waited, usual) = (u64::MAX, Duration::MAX, session.kept.resume(has_sent));
            let resume = encoded(&FromProxy::Resume(Resume { answered, tried, waited, ..usual }));
            let gaps =
                encoded(&FromProxy::Gap(Gap { is_vital: false, kind: b'Q', bytes: u64::MAX }))
                    .repeat(2);
            resumed.node.send(&[resume, gaps].concat()).await;
            for expected in ["", "E(40001) Z(E)", "E(40001) Z(E)"] {
                assert_eq!(resumed.replies().await, expected);
            }
        }
        assert_eq!(operator.ask(&query("TABLE secret")).await, "T C Z(I)");
    });
}
