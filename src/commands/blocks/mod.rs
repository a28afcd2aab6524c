//! `baton blocks`.

mod http;

use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_storage::{BlockServer, BlockServerConfig};

use super::storage;
use crate::{machine, memory, options, probes};

#[derive(clap::Args)]
pub struct Options {
    /// Where its blocks are kept. An empty folder is given its share of the database
    #[arg(long)]
    dir: PathBuf,
    /// Where nodes and other block servers reach this one
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    listen: String,
    /// The address that they dial [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    advertise: Option<String>,
    /// The storage server, or any of its mirrors
    #[arg(long, value_name = "HOST:PORT,...", value_parser = options::addresses)]
    storage: String,
    /// No two copies of a block lie in one zone [default: a zone of its own]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Have an empty folder take over all blocks of the server at this address, dead or alive
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    replaces: Option<String>,
    /// Where to serve /health, /live and /metrics
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    http: Option<String>,
    /// How much it copies in a second for a rebuild or a move, while it also serves nodes [default: 48MiB]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<1>)]
    copy_rate: Option<u64>,
    /// Memory for recent blocks and the table of versions [default: an eighth of the memory, up to 6GiB]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<8>)]
    cache: Option<u64>,
    /// Worker threads [default: one for every four cores, up to 8]
    #[arg(long, value_name = "N", value_parser = options::threads)]
    threads: Option<usize>,
}

pub fn run(options: Options) -> Result<()> {
    let usual =
        BlockServerConfig::new(options.dir, options.listen, options.storage, options::secret()?);
    machine::become_server()?;
    let threads = options.threads.unwrap_or_else(|| baton_host::cores().div_ceil(4).min(8));
    let cache = options.cache.unwrap_or_else(storage::default_cache);
    let cache_bytes = memory::fit_cache(cache, threads, storage::BUFFERS)? as usize;
    let config = BlockServerConfig {
        advertise: options.advertise,
        zone: options.zone.unwrap_or_default(),
        replaces: options.replaces,
        copy_rate: options.copy_rate.unwrap_or(usual.copy_rate),
        cache_bytes,
        buffer_bytes: storage::buffer_bytes(cache_bytes, threads),
        free_bytes,
        ..usual
    };
    memory::prepare_storage(cache_bytes);
    storage::serve(threads, async {
        let monitor = probes::serve(options.http.as_deref(), http::respond).await?;
        let server = BlockServer::start(config).await?;
        monitor.get_or_init(|| Box::new(server.monitor()));
        Ok((server.local_addr(), server.run()))
    })
}

fn free_bytes(dir: &Path) -> u64 {
    baton_host::disk::free_beside(dir).unwrap_or(0)
}
