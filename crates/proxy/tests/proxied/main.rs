//! What a client of the proxy sees, byte for byte, while simulated nodes fail at chosen moments.

mod audit;
mod belongings;
mod between;
mod cancels;
mod channels;
mod copies;
mod domains;
mod exchanges;
mod failover;
mod forms;
mod forwarding;
mod gathering;
mod grants;
mod history;
mod hot_rows;
mod laggards;
mod limits;
mod logins;
mod losses;
mod moves;
mod pids;
#[allow(dead_code, reason = "these tests need only a part of it")]
#[path = "../../../pgwire/tests/protocol/raw.rs"]
mod raw;
mod readings;
mod receipts;
mod resets;
mod rollbacks;
mod stage;
mod standing;
mod strays;
mod territories;
mod timeouts;
mod times;
mod trunks;
mod twins;
mod watches;

const PASSWORD: &str = "for the stories";
