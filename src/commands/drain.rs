//! `baton drain`: moves a block server's slices to the others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_storage::Storage;
use baton_storage::map::Map;

use super::say;
use crate::options::{self, Target};
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// The block server to empty. That goes on even if this command is interrupted
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    server: String,
}

pub fn run(Options { target, server }: &Options) -> Result<()> {
    let map =
        baton_host::run(1, target.with_storage(async |storage| drain(storage, server).await))?;
    say(match map.at_address(server) {
        None => {
            format!("{server} holds no blocks any more: it can be stopped, and its folder deleted")
        }
        Some(_) => format!(
            "the server that was at {server} is drained, but the one that runs there now is in use"
        ),
    })
}

/// Returns the map in which the server holds nothing.
async fn drain(storage: &Storage, address: &str) -> Result<Arc<Map>> {
    storage.view().await;
    let map = || storage.map().context("this database was made without block servers");
    let unknown = || format!("no block server is at {address}; `baton status` lists them");
    let server = map()?.to_dismiss_at(address).with_context(unknown)?;
    let held = |map: &Map| map.slices_where(|team| team.involves(server)).len();
    let at_first = held(&*map()?).max(1);
    storage.drain(server).await.map_err(anyhow::Error::msg)?;
    let bar = Bar::in_percent();
    while let left @ 1.. = held(&*map()?) {
        bar.show_percent(
            "moving its slices",
            (100 * at_first.saturating_sub(left) / at_first) as u8,
        );
        baton_host::sleep(Duration::from_millis(100)).await;
    }
    map()
}
