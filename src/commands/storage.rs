//! `baton storage`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Result;
use baton_http::Response;
use baton_storage::{MirrorState, Server, ServerConfig, ServerError};

use crate::{machine, memory, options, probes};

/// What block files leave of the limit on open files: enough for the connections of 64 nodes.
const OTHER_FILES: usize = 3072;

#[derive(clap::Args)]
pub struct Options {
    /// Where the data is kept. An empty folder becomes a copy of its mirrors
    #[arg(long)]
    dir: PathBuf,
    /// Where nodes reach this server
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    listen: String,
    /// The three servers of the mirror set, this one included
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = options::address)]
    mirrors: Vec<String>,
    /// Where to serve /health and /live
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    http: Option<String>,
    /// Make a new database, if the folders of all servers are empty. BATON_CREATE=1 does the same
    #[arg(long)]
    create: bool,
    #[command(flatten)]
    spreading: options::Spreading,
    /// Go on from this mirror alone, because both other folders are lost. Recent commits may be too
    #[arg(long, conflicts_with = "mirrors")]
    sole_survivor: bool,
    /// Go on from a folder that stopped its server for being an older copy, without what it lacks
    #[arg(long, conflicts_with = "sole_survivor")]
    accept_older: bool,
    /// Memory for recent blocks and log appends [default: an eighth of the memory, up to 6GiB]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<8>)]
    cache: Option<u64>,
    /// Worker threads [default: a quarter of the cores, but one for each 256MiB of memory at most, from 2 to 8]
    #[arg(long, value_name = "N", value_parser = options::threads)]
    threads: Option<usize>,
}

/// What buffers and the threads for the disk take during bulk loads on three nodes, as measured.
pub const BUFFERS: memory::Need = memory::Need { resident: 138 << 20, stacks: 96 << 20 };

/// For all connections together. [`BUFFERS`] has room for the least.
pub fn buffer_bytes(cache_bytes: usize, threads: usize) -> usize {
    let spare = memory::spare(cache_bytes as u64, threads)
        .saturating_sub(BUFFERS.resident + BUFFERS.stacks);
    (spare as usize / 4).min(cache_bytes).clamp(16 << 20, 1 << 30)
}

pub fn default_cache() -> u64 {
    (memory::available() / 8).min(6 << 30)
}

/// Each worker has a stack, and its own share of the allocator's free memory.
fn default_threads() -> usize {
    (baton_host::cores() / 4).min((memory::available() >> 28) as usize).clamp(2, 8)
}

pub fn run(options: Options) -> Result<()> {
    let usual = ServerConfig::new(options.dir, options.listen, options::secret()?);
    machine::become_server()?;
    let threads = options.threads.unwrap_or_else(default_threads);
    let cache = options.cache.unwrap_or_else(default_cache);
    let bytes = memory::fit_cache(cache, threads, BUFFERS)? as usize;
    let config = ServerConfig {
        mirrors: options.mirrors,
        create: options.create || options::is_on(options::CREATE),
        first_map: options.spreading.first_map()?,
        dependencies: baton_log::Append::dependencies,
        sole_survivor: options.sole_survivor,
        accept_older: options.accept_older,
        cache_bytes: bytes / 3 * 2,
        log_memory: bytes / 3,
        buffer_bytes: buffer_bytes(bytes, threads),
        queued_block_bytes: usual.queued_block_bytes.min(bytes / 8),
        open_files: usual.open_files.max(machine::most_files().saturating_sub(OTHER_FILES)),
        queued_append_bytes: usual.queued_append_bytes.min(bytes / 4),
        ..usual
    };
    memory::prepare_storage(bytes);
    serve(threads, async {
        let monitor = probes::serve(options.http.as_deref(), respond).await?;
        let server = Server::start(config).await?;
        monitor.get_or_init(|| Box::new(server.monitor()));
        Ok((server.local_addr(), server.run()))
    })
}

fn respond(path: &str, state: Option<MirrorState>) -> Response {
    let unwell = |why: &str| Response::text("503 Service Unavailable", why);
    match (path, state) {
        ("/health", Some(MirrorState::InSync)) => Response::text("200 OK", "ok"),
        ("/health", Some(state)) => unwell(&state.to_string()),
        ("/health", None) => unwell("opening its folder"),
        _ => Response::text("404 Not Found", "try /health or /live"),
    }
}

/// Runs a server until it fails or is told to stop. `start` gives its address, and its run.
pub fn serve<R: Future<Output = ServerError>>(
    threads: usize,
    start: impl Future<Output = Result<(SocketAddr, R)>>,
) -> Result<()> {
    baton_host::run(threads, async {
        let mut stop = pin!(machine::stop_signal());
        machine::on_hangup(|| tracing::info!("got SIGHUP, and has nothing to reload"));
        // Whatever it has reported is durable, so it can stop at any moment.
        let Some((address, run)) = machine::unless(&mut stop, start).await.transpose()? else {
            // A return would wait for the thread that reads the folder, which may read every block.
            machine::finish_log();
            std::process::exit(0);
        };
        tracing::info!(%address, "serving nodes");
        machine::unless(stop, run).await.map_or(Ok(()), |error| Err(error.into()))
    })
}
