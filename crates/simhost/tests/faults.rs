//! Each fault does what it says, and a seed repeats.

use std::collections::BTreeSet;
use std::future::pending;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use baton_host::disk::{self, OpenOptions};
use baton_host::{self as host, TcpStream};
use baton_simhost::{Config, Machine, run, run_with};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);
const CREATE: OpenOptions = OpenOptions { create: true, direct: false, sync_writes: false };

async fn echo() {
    let listener = host::listen("0.0.0.0:7".parse().unwrap()).unwrap();
    loop {
        let (mut stream, _) = listener.accept().await.unwrap();
        host::spawn_on(1, || async move {
            let _ = tokio::io::copy(&mut stream.clone(), &mut stream).await;
        });
    }
}

async fn echo_server() -> (Machine, TcpStream) {
    let server = Machine::new("server");
    server.start(2, echo());
    host::sleep(SECOND).await;
    (server, host::connect(server.address(7)).await.unwrap())
}

async fn is_silent(stream: &mut TcpStream) -> bool {
    host::timeout(SECOND, stream.read_u8()).await.is_err()
}

#[test]
fn a_seed_repeats_and_seeds_differ() {
    let trace = |seed| {
        let copy = async {
            let (_, mut stream) = echo_server().await;
            let sent: Vec<u8> = (0..2_000_000u32).map(|n| (n % 251) as u8).collect();
            let (mut reader, mut received) = (stream.clone(), vec![0; sent.len()]);
            let both = futures::join!(stream.write_all(&sent), reader.read_exact(&mut received));
            assert!(both.0.is_ok() && both.1.is_ok() && sent == received);
        };
        run_with(Config::new(seed), copy).trace
    };
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
}

#[test]
fn a_pause_or_a_cut_delays_bytes_and_loses_none() {
    run(1, async {
        let (server, mut stream) = echo_server().await;
        server.pause();
        stream.write_u8(1).await.unwrap();
        assert!(is_silent(&mut stream).await);
        let back = server.link_to(Machine::current());
        back.cut();
        server.resume();
        assert!(is_silent(&mut stream).await);
        back.heal();
        assert_eq!(stream.read_u8().await.unwrap(), 1);
        back.reset_connections();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_kill_closes_connections_and_a_power_cut_is_silent() {
    run(1, async {
        let (server, mut stream) = echo_server().await;
        server.kill();
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        let refused = host::connect(server.address(7)).await.unwrap_err();
        assert_eq!(refused.kind(), ErrorKind::ConnectionRefused);

        let (server, mut stream) = echo_server().await;
        server.cut_power();
        stream.write_u8(1).await.unwrap();
        assert!(is_silent(&mut stream).await);
        server.start(2, echo());
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_call_whose_answer_is_lost_with_the_power_is_repeated() {
    let is_repeated = async || {
        let (server, _) = echo_server().await;
        let back = server.link_to(Machine::current());
        back.hold();
        let mut call = std::pin::pin!(host::connect(server.address(7)));
        assert!(host::timeout(SECOND, &mut call).await.is_err());
        server.cut_power();
        server.start(2, echo());
        back.heal();
        let is_lost = host::timeout(SECOND, &mut call).await.is_err();
        Machine::current().send_keepalives();
        assert!(!is_lost || host::timeout(SECOND, call).await.is_ok(), "it is still waiting");
        is_lost
    };
    assert!((0..8).filter(|&seed| run(seed, is_repeated())).count() > 0);
}

#[test]
fn a_cut_loses_datagrams_and_a_hold_keeps_them() {
    run(1, async {
        let socket = host::bind_udp("127.0.0.1:0".parse().unwrap()).unwrap();
        let link = Machine::current().link_to(Machine::current());
        link.cut();
        socket.send_to(b"lost", socket.local_addr());
        host::sleep(SECOND).await;
        link.hold();
        socket.send_to(b"kept!", socket.local_addr());
        host::sleep(SECOND).await;
        assert_eq!(socket.try_recv_from(&mut [0; 8]), None);
        link.heal();
        assert_eq!(socket.recv_from(&mut [0; 8]).await.unwrap().0, 5);
    });
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_tears_the_rest() {
    let survivors = |seed| {
        run(seed, async {
            let machine = Machine::new("disk");
            machine.start(1, async move {
                let file = disk::open(Path::new("/f"), CREATE).unwrap();
                disk::sync_dir(Path::new("/")).unwrap();
                file.write_at(&[1; 1536], 0).unwrap();
                file.sync().unwrap();
                machine.disk().cut_power_after(1);
                file.write_at(&[2; 1024], 512).unwrap();
                file.sync().unwrap();
                file.write_at(&[3; 1536], 0).unwrap();
            });
            host::sleep(SECOND).await;
            let bytes = machine.disk().read(Path::new("/f"));
            [bytes[0], bytes[512], bytes[1024]]
        })
    };
    let seen: BTreeSet<_> = (0..100).map(survivors).collect();
    assert_eq!(seen, [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]].into());
}

#[test]
fn a_full_disk_takes_writes_only_where_space_is_reserved() {
    run(1, async {
        let file = disk::open(Path::new("/f"), CREATE).unwrap();
        file.allocate(0, 8192).unwrap();
        Machine::current().disk().set_full(true);
        file.write_at(&[1; 8192], 0).unwrap();
        assert_eq!(file.write_at(&[1], 8192).unwrap_err().kind(), ErrorKind::StorageFull);
    });
}

#[test]
fn a_process_killed_at_a_mark_does_nothing_more() {
    let config = Config { planted: Some("bug".into()), ..Config::new(1) };
    let report = run_with(config, async {
        baton_simhost::on_mark(|_| Machine::current().kill());
        let machine = Machine::new("victim");
        machine.start(1, async {
            host::rare!("here");
            disk::open(Path::new("/f"), CREATE).unwrap();
            pending().await
        });
        host::sleep(SECOND).await;
        assert!(!machine.is_running() && machine.disk().files().is_empty());
        assert!(host::planted!("bug") && !host::planted!("another"));
    });
    assert_eq!(report.marks, [("here", 1)].into());
}

#[test]
#[should_panic(expected = "broken")]
fn a_panic_in_any_task_is_noticed() {
    run(1, async {
        host::spawn(async { panic!("broken") });
        host::sleep(SECOND).await;
    });
}
