//! The real platform.

use std::time::Duration;

use baton_host::disk::{self, ALIGNMENT, AlignedBuffer, OpenOptions};
use baton_host::{self as host, TimedOut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

#[test]
fn a_stream_moves_to_another_worker_and_survives_backpressure() {
    host::run(2, async {
        let listener = host::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut client = host::connect(listener.local_addr()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        client.write_u8(7).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 7);
        let (done, received) = oneshot::channel();
        host::spawn_on(1, || async move {
            host::sleep(Duration::from_millis(20)).await;
            let mut all = Vec::new();
            server.read_to_end(&mut all).await.unwrap();
            done.send((host::worker(), all)).unwrap();
        });
        let sent: Vec<u8> = (0..20_000_000u32).map(|n| (n % 251) as u8).collect();
        client.write_all(&sent).await.unwrap();
        drop(client);
        assert!(received.await.unwrap() == (1, sent));
    });
}

#[test]
fn datagrams_reach_a_dedicated_thread() {
    host::run(1, async {
        let socket = host::bind_udp("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.send_to(b"beat", socket.local_addr());
        let (done, received) = oneshot::channel();
        host::spawn_thread("beats", || async move {
            done.send(socket.recv_from(&mut [0; 16]).await.unwrap().0).unwrap();
        });
        assert_eq!(received.await, Ok(4));
    });
}

#[test]
fn a_timeout_cancels_its_task() {
    host::run(1, async {
        let (held, released) = oneshot::channel::<()>();
        let task = host::spawn_task(async move {
            host::sleep(Duration::MAX).await;
            drop(held);
        });
        assert_eq!(host::timeout(Duration::from_millis(2), task).await, Err(TimedOut));
        assert!(released.await.is_err());
    });
}

#[test]
fn files_are_written_locked_and_renamed() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("a/b");
    let work = move || {
        disk::create_dir_all(&root).unwrap();
        let options = OpenOptions { create: true, direct: true, sync_writes: true };
        let file = disk::open(&root.join("old"), options).unwrap();
        let mut block = AlignedBuffer::zeroed(ALIGNMENT);
        block.fill(9);
        file.write_at(&block, 0).unwrap();
        assert!(file.try_lock().unwrap());
        assert!(!disk::open(&root.join("old"), options).unwrap().try_lock().unwrap());
        disk::rename(&root.join("old"), &root.join("new")).unwrap();
        (disk::list(&root).unwrap(), disk::read(&root.join("new")).unwrap())
    };
    let found = host::run(1, async { host::blocking(work).await });
    assert_eq!(found, (vec!["new".to_owned()], vec![9; ALIGNMENT]));
}

#[test]
fn a_worker_that_stays_in_one_task_is_seen_to_compute_or_to_be_blocked() {
    host::run(2, async {
        let (unblock, blocked) = std::sync::mpsc::channel();
        let (began, has_begun) = oneshot::channel();
        let (ended, has_ended) = oneshot::channel();
        host::spawn_on(1, async move || {
            began.send(()).unwrap();
            while blocked.try_recv().is_err() {}
            blocked.recv().unwrap();
            host::yield_now().await;
            ended.send(()).unwrap();
        });
        has_begun.await.unwrap();
        let turns = host::worker_turns(1);
        for is_runnable in [true, false] {
            let seen = async {
                while host::is_worker_runnable(1) != is_runnable {
                    host::sleep(Duration::from_millis(1)).await;
                }
            };
            let outcome =
                (host::timeout(Duration::from_secs(60), seen).await, host::worker_turns(1));
            unblock.send(()).unwrap();
            assert_eq!(outcome, (Ok(()), turns));
        }
        has_ended.await.unwrap();
        assert!(host::worker_turns(1) > turns);
    });
}

#[test]
fn a_worker_counts_its_work_and_not_its_sleep() {
    host::run(2, async {
        let (spin, nap) = (Duration::from_millis(20), Duration::from_millis(50));
        let (report, reported) = oneshot::channel();
        host::spawn_on(1, async move || {
            let began = host::now();
            while began.elapsed() < spin {}
            host::sleep(nap).await;
            report.send((host::worker_times(1), began.elapsed())).unwrap();
        });
        let (host::WorkerTimes { working, polling }, elapsed) = reported.await.unwrap();
        assert!(working >= spin, "{working:?}");
        assert!(polling < elapsed - spin, "{polling:?} of {elapsed:?}");
    });
}

#[test]
fn a_task_that_yields_after_a_long_turn_lets_timers_in() {
    host::run(1, async {
        let turns = std::rc::Rc::new(std::cell::Cell::new(0));
        let counted = turns.clone();
        let _greedy = host::spawn_task(async move {
            loop {
                let began = host::now();
                while began.elapsed() < Duration::from_millis(5) {}
                counted.update(|turns| turns + 1);
                host::yield_now().await;
            }
        });
        host::sleep(Duration::from_millis(2)).await;
        assert!(turns.get() <= 3, "the timer waited for {} turns", turns.get());
    });
}

#[test]
fn a_lull_comes_once_the_other_tasks_have_nothing_to_do() {
    host::run(1, async {
        let turns = std::rc::Rc::new(std::cell::Cell::new(0));
        let counted = turns.clone();
        host::spawn(async move {
            while counted.replace(counted.get() + 1) < 999 {
                host::yield_now().await;
            }
        });
        let lull = host::lull(host::now() + Duration::MAX);
        let began = host::now();
        let _ = host::timeout(Duration::from_secs(60), lull).await;
        assert!(began.elapsed() < Duration::from_secs(60), "the loop slept through its lull");
        assert_eq!(turns.get(), 1000);
    });
}

#[test]
fn a_wait_for_a_lull_ends_at_its_deadline_on_a_worker_that_stays_busy() {
    host::run(1, async {
        let began = host::now();
        let _greedy = host::spawn_task(async move {
            while began.elapsed() < Duration::from_secs(60) {
                host::yield_now().await;
            }
        });
        host::lull(began + Duration::from_millis(20)).await;
        assert!((Duration::from_millis(20)..Duration::from_secs(60)).contains(&began.elapsed()));
    });
}

#[test]
fn workers_share_the_threads_for_blocking_work() {
    const WORKERS: usize = 32;
    let mut threads = host::run(WORKERS, async {
        let mut threads = Vec::new();
        for worker in 0..WORKERS {
            let (done, thread) = oneshot::channel();
            host::spawn_on(worker, async move || {
                done.send(host::blocking(|| std::thread::current().id()).await).unwrap();
            });
            threads.push(thread.await.unwrap());
        }
        threads
    });
    threads.sort_by_key(|thread| format!("{thread:?}"));
    threads.dedup();
    assert!(threads.len() < WORKERS, "no thread served two workers");
}

#[test]
fn a_transfer_is_whole_or_left_to_the_caller() {
    use baton_host::disk::{ALIGNMENT, AlignedBuffer, Direction, OpenOptions, open};

    let folder = tempfile::tempdir().unwrap();
    baton_host::run(1, async {
        let options = OpenOptions { create: true, direct: true, sync_writes: false };
        let file = open(&folder.path().join("file"), options).unwrap();
        let transfer = async |direction, index: u8, fill| {
            let (mut buffer, (done, outcome)) =
                (AlignedBuffer::zeroed(ALIGNMENT), tokio::sync::oneshot::channel());
            buffer.fill(fill);
            file.transfer(direction, buffer, u64::from(index) * ALIGNMENT as u64, done);
            outcome.await.ok()
        };
        // These are more than the kernel is given at a time.
        let writes =
            futures::future::join_all((0..200).map(|it| transfer(Direction::Write, it, it)));
        assert!(writes.await.iter().all(Option::is_some));
        let mut all = AlignedBuffer::zeroed(200 * ALIGNMENT);
        file.read_at(&mut all, 0).unwrap();
        let reads =
            futures::future::join_all((0..200).map(|it| transfer(Direction::Read, it, 255)));
        for ((index, stored), read) in (0..).zip(all.chunks(ALIGNMENT)).zip(reads.await) {
            assert_eq!(stored, [index; ALIGNMENT]);
            // A file system may be unable to read without waiting.
            assert!(read.is_none_or(|read| *read == *stored));
        }
        assert!(transfer(Direction::Read, 200, 255).await.is_none());
    });
}

#[test]
fn a_crew_keeps_to_its_number_of_threads() {
    let threads = host::run(1, async {
        // Other blocking work leaves many threads idle.
        let barrier = std::sync::Arc::new(std::sync::Barrier::new(8));
        let others = std::iter::repeat_n(barrier, 8).map(|it| host::blocking(move || it.wait()));
        futures::future::join_all(others).await;
        let (crew, mut threads) = (host::Crew::<2>::default(), std::collections::BTreeSet::new());
        for _ in 0..200 {
            threads.insert(crew.run(|| format!("{:?}", std::thread::current().id())).await);
        }
        threads
    });
    assert!(threads.len() <= 2, "{threads:?}");
}
