//! Many connections on a small budget.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{Levels, LifeId, Lsn};
use baton_simhost::Machine;
use baton_wire::{Secret, accept, connect};
use futures::FutureExt;
use futures::future::join_all;

use super::*;
use crate::protocol::{Request, protocol};

const BUDGET: usize = 4 << 20;
const A_WHILE: Duration = Duration::from_secs(5);

type End = (Sender, Receiver);

fn simulate(test: impl AsyncFnOnce(Arc<Buffers>) + 'static) {
    baton_simhost::run(1, async { test(Buffers::new(BUDGET)).await });
}

/// The server's account and end of a new connection, and the client's end.
async fn open(buffers: &Arc<Buffers>, purpose: Purpose) -> (Arc<Account>, End, End) {
    let socket = baton_host::listen(Machine::current().address(0)).unwrap();
    let (address, secret) = (socket.local_addr().to_string(), Secret::new("secret"));
    let protocol = protocol(Levels::SUPPORTED);
    let accepted = async { accept(socket.accept().await.unwrap().0, &secret, protocol).await };
    let (server, client) = futures::join!(accepted, connect(&address, &secret, protocol));
    (Account::open(buffers, purpose), server.unwrap(), client.unwrap())
}

fn append(bytes: usize) -> ToServer {
    ToServer::Call(0, Request::Append(Lsn(0), vec![0; bytes].into()))
}

#[test]
fn long_requests_are_read_only_as_far_as_they_fit_and_others_pass_them() {
    simulate(async |buffers| {
        let (commits, long) = (Purpose::Commits(LifeId(1)), BUDGET / 17);
        let mut all = Vec::new();
        let others = [(commits, 100), (Purpose::Bulk(LifeId(1)), long)];
        for (purpose, bytes) in [(commits, long); 30].into_iter().chain(others) {
            all.push_mut(open(&buffers, purpose).await).2.0.send(&append(bytes));
        }
        let reads = all.iter_mut().map(|(account, (sender, receiver), _)| {
            timeout(A_WHILE, account.next_message(sender, receiver))
        });
        let were_read =
            Vec::from_iter(join_all(reads).await.iter().map(|it| matches!(it, Ok(Some(_)))));
        assert_eq!(were_read[..30].iter().filter(|it| **it).count(), 4);
        assert_eq!(were_read[30..], [true; 2]);
    });
}

#[test]
fn clients_that_read_nothing_are_owed_no_more_than_the_budget_and_hold_up_nobody() {
    simulate(async |buffers| {
        let mut all = Vec::new();
        for _ in 0..32 {
            all.push(open(&buffers, Purpose::Backup).await);
        }
        for (account, (sender, _), _) in &all[1..] {
            for _ in 0..1000 {
                if timeout(A_WHILE, account.room_for_answers(sender)).await.is_err() {
                    break;
                }
                sender.send_encoded(&[0; 8192]);
            }
        }
        let owed = all.iter().map(|(_, (sender, _), _)| sender.backlog()).sum();
        assert!((BUDGET / 8..BUDGET / 2).contains(&owed), "{owed}");
        let (account, (sender, _), _) = &all[0];
        let may_ask = || account.room_for_answers(sender).now_or_never().is_some();
        let _small = account.promise(8192);
        assert!(may_ask());
        let large = account.promise(1 << 20);
        assert!(!may_ask());
        drop(large);
        assert!(may_ask());
    });
}
