//! Random readers and writers on a few hot blocks, in tiny caches, while nodes die and join.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_cache::{BlockMut, Cache, CacheError, Config, Mode};
use baton_host::{random_u64, sleep, timeout};
use baton_model::BlockId;
use baton_simhost::run;

use crate::{BLOCK_SIZE, Node, counter, increment, read, start};

/// Blocks from `PAIRS` up change only two at a time, in one record.
const PAIRS: u64 = 40;
const BLOCKS: u64 = 48;

/// For each block, the highest counter that anyone has been told is durable.
type Confirmed = Rc<RefCell<Vec<u64>>>;

fn below(limit: u64) -> u64 {
    random_u64() % limit
}

async fn step(cache: &Cache, confirmed: &Confirmed) -> Result<(), CacheError> {
    let number = below(1 + below(PAIRS));
    let (id, floor) = (BlockId(number * 3), confirmed.borrow()[number as usize]);
    let (seen, lsn) = match below(8) {
        0 | 1 => {
            let block =
                if below(2) == 0 { cache.read(id).await? } else { cache.read_shared(id).await? };
            (vec![(number, counter(&block), floor)], block.lsn())
        }
        2 => {
            cache.prefetch(id, if below(2) == 0 { Mode::Shared } else { Mode::Exclusive });
            drop(timeout(Duration::from_micros(below(900)), cache.read_hint(id)).await);
            drop(timeout(Duration::from_micros(below(900)), cache.write(id)).await);
            return Ok(());
        }
        3 => {
            let first = PAIRS + below((BLOCKS - PAIRS) / 2) * 2;
            let floor = confirmed.borrow()[first as usize];
            let mut blocks = cache.write_all(&[first, first + 1].map(|n| BlockId(n * 3))).await?;
            let values = [increment(&mut blocks[0]), increment(&mut blocks[1])];
            assert_eq!(values[0], values[1], "half of a record was applied");
            (vec![(first, values[0], floor + 1)], BlockMut::finish_together(blocks))
        }
        _ => {
            let (value, linger, lsn) = {
                let mut block = cache.write(id).await?;
                (increment(&mut block), block.linger(), block.finish())
            };
            sleep(Duration::from_micros(below(300))).await;
            let again =
                linger.write().await.map(|mut block| (increment(&mut block), block.finish()));
            let (last, lsn) = again.unwrap_or((value, lsn));
            (vec![(number, value, floor + 1), (number, last, value)], lsn)
        }
    };
    // Like a transaction, believe nothing until storage has heard from this life again.
    let lsn = {
        let mut own = cache.write(BlockId(1000 + below(500))).await?;
        increment(&mut own);
        lsn.max(own.finish())
    };
    cache.durable(lsn).await?;
    for (number, value, floor) in seen {
        assert!(value >= floor, "block {number} went back from {floor} to {value}");
        let mut confirmed = confirmed.borrow_mut();
        confirmed[number as usize] = value.max(confirmed[number as usize]);
    }
    Ok(())
}

fn load(node: &Node, confirmed: &Confirmed) {
    for _ in 0..3 {
        let (cache, confirmed) = (node.cache.clone(), confirmed.clone());
        drop(node.machine.call(async move { while step(&cache, &confirmed).await.is_ok() {} }));
    }
}

async fn torture() {
    let confirmed = Confirmed::new(RefCell::new(vec![0; BLOCKS as usize]));
    let config = Config::tiny(BLOCK_SIZE, 12 + below(60) as usize);
    let (cluster, mut nodes) = start(config, 2 + below(4) as u16).await;
    nodes.iter().for_each(|node| load(node, &confirmed));
    for _ in 0..4 {
        sleep(Duration::from_micros(below(300_000))).await;
        let mut victims: Vec<_> =
            (0..1 + below(3)).map(|_| below(nodes.len() as u64) as usize).collect();
        for &victim in &victims {
            nodes[victim].machine.kill();
            sleep(Duration::from_micros(below(1 + below(20_000)))).await;
        }
        sleep(Duration::from_micros(below(1 + below(300_000)))).await;
        victims.extend((0..nodes.len()).filter(|&at| nodes[at].life.is_ended()));
        victims.sort_unstable();
        victims.dedup();
        victims.iter().for_each(|&victim| nodes[victim].machine.kill());
        let restarts = victims.iter().map(|&at| cluster.start_node(at as u16 + 1, |_, _| ()));
        for (&at, node) in victims.iter().zip(futures::future::join_all(restarts).await) {
            load(&node, &confirmed);
            nodes[at] = node;
        }
    }
    let node = nodes.iter().find(|node| !node.life.is_ended()).expect("a node is left");
    for number in 0..BLOCKS {
        let floor = confirmed.borrow()[number as usize];
        assert!(read(node, BlockId(number * 3)).await >= floor, "block {number} lost a change");
    }
    let life = node.life.clone();
    crate::on(node, async move |_| life.wait_for_view(|v| v.unretired.is_empty()).await)
        .await
        .unwrap();
    assert!(
        confirmed.borrow().iter().sum::<u64>() > 20,
        "the run did too little to prove anything"
    );
}

#[test]
fn no_confirmed_change_is_lost_through_crashes_and_joins() {
    let seeds = std::env::var("BATON_SEEDS").map_or(40, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        run(seed, async { timeout(Duration::from_secs(120), torture()).await.expect("progress") });
    }
}
