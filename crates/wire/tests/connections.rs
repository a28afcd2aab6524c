//! Connections over real sockets on loopback, and between simulated machines.

use std::time::Duration;

use baton_model::{Level, Levels};
use baton_simhost::{Delay, Machine};
use baton_wire::{
    MAX_FRAME, Path, Protocol, Receiver, Secret, Sender, WireError, accept, connect, test_path,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const TEST: Protocol = Protocol { name: "test", version: 1, levels: Levels::SUPPORTED };

type End = Result<(Sender, Receiver), WireError>;

async fn pair(dialer: (Secret, Protocol), listener: Secret) -> (End, End) {
    let socket = baton_host::listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().to_string();
    let accepted = async { accept(socket.accept().await.unwrap().0, &listener, TEST).await };
    futures::join!(connect(&address, &dialer.0, dialer.1), accepted)
}

fn secret() -> Secret {
    Secret::new("secret")
}

#[test]
fn messages_of_every_size_from_every_worker_arrive_in_order() {
    const SIZES: [usize; 8] = [0, 1, 8192, 100, 300_000, 5, 6 << 20, 4090];
    baton_host::run(3, async {
        for dialer in [secret(), secret().encrypting_loopback()] {
            let (near, far) = pair((dialer, TEST), secret()).await;
            let ((sender, _open), (_, mut receiver)) = (near.unwrap(), far.unwrap());
            for worker in 0..3 {
                let sender = sender.clone();
                baton_host::spawn_on(worker, move || async move {
                    for size in SIZES {
                        sender.send(&(worker, "x".repeat(size)));
                        sender.drained(1 << 20).await;
                    }
                });
            }
            let mut sizes = [const { Vec::new() }; 3];
            for _ in 0..3 * SIZES.len() {
                let (worker, text): (usize, &str) = receiver.recv().await.unwrap();
                sizes[worker].push(text.len());
            }
            assert_eq!(sizes, [SIZES; 3]);
            sender.drained(0).await;
        }
    });
}

#[test]
fn a_message_that_no_frame_can_hold_arrives_whole() {
    baton_host::run(1, async {
        let (near, far) = pair((secret().encrypting_loopback(), TEST), secret()).await;
        let ((sender, _open), (_, mut receiver)) = (near.unwrap(), far.unwrap());
        for size in [MAX_FRAME, MAX_FRAME + 1, 2 * MAX_FRAME] {
            let message = &b"0123456".repeat(size / 7 + 1)[..size];
            sender.send_encoded(message);
            sender.send(&7u8);
            assert!(receiver.recv_encoded().await.unwrap() == message, "{size}");
            assert_eq!(receiver.recv::<u8>().await.unwrap(), 7);
        }
    });
}

#[test]
fn a_last_message_arrives_before_the_close() {
    baton_host::run(1, async {
        let (near, far) = pair((secret(), TEST), secret()).await;
        let ((sender, open), (_, mut receiver)) = (near.unwrap(), far.unwrap());
        sender.send(&7u8);
        drop(open);
        assert!(sender.is_closed());
        assert_eq!(receiver.recv::<u8>().await.unwrap(), 7);
        assert!(matches!(receiver.recv::<u8>().await, Err(WireError::Closed)));
    });
}

#[test]
fn both_sides_learn_what_does_not_match() {
    baton_host::run(1, async {
        let cases = [
            (Secret::new("other"), TEST, "another secret"),
            (secret(), Protocol { name: "other", ..TEST }, "check the address"),
            (secret(), Protocol { version: 2, ..TEST }, "same release"),
        ];
        for (dialer, protocol, advice) in cases {
            let (near, far) = pair((dialer, protocol), secret()).await;
            for error in [near.err().unwrap(), far.err().unwrap()] {
                assert!(error.is_permanent() && error.to_string().contains(advice), "{error}");
            }
        }
    });
}

#[test]
fn two_programs_connect_only_if_they_have_a_level_in_common() {
    baton_host::run(1, async {
        let newest = Levels::SUPPORTED.newest;
        let from =
            |oldest: Level| Protocol { levels: Levels { oldest, newest: oldest.next() }, ..TEST };
        let (near, far) = pair((secret(), from(newest)), secret()).await;
        assert!(near.is_ok() && far.is_ok());
        let (near, far) = pair((secret(), from(newest.next())), secret()).await;
        for (error, cause) in [(near.err().unwrap(), "too new"), (far.err().unwrap(), "too old")] {
            assert!(error.is_permanent() && error.to_string().contains(cause), "{error}");
        }
        // A stranger can't make a process believe that it is too old.
        let (_, far) = pair((Secret::new("other"), from(newest.next())), secret()).await;
        assert!(matches!(far, Err(WireError::WrongSecret)));
    });
}

#[test]
fn a_silent_stranger_is_dropped() {
    baton_host::run(1, async {
        let socket = baton_host::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let _stranger = baton_host::connect(socket.local_addr()).await.unwrap();
        let result = accept(socket.accept().await.unwrap().0, &secret(), TEST).await;
        assert!(matches!(result, Err(WireError::Timeout)));
    });
}

#[test]
fn a_connection_to_another_machine_is_encrypted_without_being_asked() {
    baton_simhost::run(1, async {
        let [near, between, far] = ["near", "between", "far"].map(Machine::new);
        far.start(1, async move {
            let socket = baton_host::listen(far.address(1)).unwrap();
            let end = accept(socket.accept().await.unwrap().0, &secret(), TEST).await.unwrap();
            end.0.send(&"a private matter");
            std::future::pending().await
        });
        between.start(1, std::future::pending());
        let overheard = between.call(async move {
            let socket = baton_host::listen(between.address(1)).unwrap();
            let mut dialer = socket.accept().await.unwrap().0;
            let mut listener = baton_host::connect(far.address(1)).await.unwrap();
            let (mut from, mut to) = (dialer.clone(), listener.clone());
            baton_host::spawn(async move {
                drop(tokio::io::copy(&mut from, &mut to).await);
                to.close();
            });
            let (mut heard, mut buffer) = (Vec::new(), [0; 256]);
            while let Ok(count @ 1..) = listener.read(&mut buffer).await {
                heard.extend(&buffer[..count]);
                dialer.write_all(&buffer[..count]).await.unwrap();
            }
            String::from_utf8_lossy(&heard).into_owned()
        });
        near.start(1, std::future::pending());
        let received = near.call(async move {
            baton_host::sleep(std::time::Duration::from_millis(100)).await;
            let mut end = connect(&between.address(1).to_string(), &secret(), TEST).await.unwrap();
            end.1.recv::<String>().await.unwrap()
        });
        let (overheard, received) = futures::join!(overheard, received);
        assert_eq!(received.unwrap(), "a private matter");
        assert!(overheard.is_some_and(|it| it.starts_with("batontest") && !it.contains("private")));
    });
}

/// Answers handshakes on port 1.
async fn start_server(name: &str) -> Machine {
    let server = Machine::new(name);
    server.start(1, async move {
        let listener = baton_host::listen(server.address(1)).unwrap();
        loop {
            let stream = listener.accept().await.unwrap().0;
            baton_host::spawn(async move { drop(accept(stream, &secret(), TEST).await) });
        }
    });
    baton_host::sleep(Duration::from_millis(10)).await;
    server
}

#[test]
fn a_name_is_reached_although_its_first_address_loses_every_packet() {
    baton_simhost::run(1, async {
        Machine::current().link_to(start_server("twins").await).cut();
        start_server("twins").await;
        let began = baton_host::now();
        assert!(connect("twins:1", &secret(), TEST).await.is_ok());
        assert!(began.elapsed() < Duration::from_millis(100));
    });
}

#[test]
fn a_path_test_tells_lost_large_packets_from_a_slow_path_and_a_closed_one() {
    baton_simhost::run(1, async {
        let link = Machine::current().link_to(start_server("server").await);
        let test =
            async || test_path("server:1", &secret(), TEST, Duration::from_millis(250)).await;
        for way in [link, link.reverse()] {
            way.hold_large_writes(1400);
            assert_eq!(test().await, Path::LosesLargePackets);
            way.heal();
        }
        link.set_delay(Delay::micros(100_000, 100_000));
        assert_eq!(test().await, Path::Works);
        link.cut();
        assert_eq!(test().await, Path::Closed);
    });
}
