//! Runs seeds of the simulator. See `docs/internals/testing.md`.

use std::process::ExitCode;

use baton_sim::{Stack, Sweep, Workload, marks};
use clap::Parser;
use tracing_subscriber::filter::Targets;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Runs the whole cluster under seeded faults, and checks every promise")]
struct Options {
    /// The first seed. The default is a fresh one.
    #[arg(long)]
    seed: Option<u64>,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, value_enum, default_value_t = Stack::Sql)]
    stack: Stack,
    #[arg(long, value_enum, default_value_t = Workload::Usual)]
    workload: Workload,
    /// Runs only those of the seeds that have this many storage servers: 1 or 3.
    #[arg(long, value_name = "N")]
    storage_servers: Option<usize>,
    /// Spreads each seed's database over block servers, and adds their faults.
    #[arg(long)]
    block_servers: bool,
    /// After the faults, fills storage's disks under the SQL workload, and frees them by SQL.
    #[arg(long)]
    full_disks: bool,
    #[arg(long, default_value_t = baton_host::cores())]
    threads: usize,
    /// Switches on a planted bug, which should make seeds fail.
    #[arg(long, value_name = "BUG")]
    plant: Option<String>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Prints the logs of all processes: a level, or a list like `info,baton_cache=trace`.
    #[arg(long, value_name = "FILTER")]
    log: Option<Targets>,
    /// Prints how often each fault was injected and each mark reached.
    #[arg(long)]
    coverage: bool,
    /// Runs Ferrowing on this many nodes with no faults, as `tests/instructions` does under callgrind.
    #[arg(long, value_name = "N")]
    counted_nodes: Option<usize>,
    /// In that run, a consumer reads a slot of all tables.
    #[arg(long, requires = "counted_nodes")]
    counted_slot: bool,
}

fn main() -> ExitCode {
    let options = Options::parse();
    if let Some(bug) = options.plant.as_ref().filter(|bug| !marks::planted_bugs().contains(*bug)) {
        eprintln!("{bug} is not one of the planted bugs: {:#?}", marks::planted_bugs());
        return ExitCode::from(2);
    }
    let needs_sql = !matches!(
        options.workload,
        Workload::Usual | Workload::FillingMirrors | Workload::Successors
    );
    if needs_sql && options.stack == Stack::Blocks {
        eprintln!("that workload needs --stack sql");
        return ExitCode::from(2);
    }
    let first = options.seed.unwrap_or_else(|| baton_host::random_u64() >> 24);
    if let Some(nodes) = options.counted_nodes {
        println!("{}", baton_sim::sql::run_counted(nodes, options.counted_slot, first));
        return ExitCode::SUCCESS;
    }
    let sweep = Sweep {
        stack: options.stack,
        workload: options.workload,
        seeds: first..first + options.count,
        storage_servers: options.storage_servers,
        is_spread: options.block_servers,
        fills_disks: options.full_disks,
        bug: options.plant,
        threads: options.threads,
        most_failures: options.failures,
    };
    if let Some(filter) = options.log {
        println!("{:#?}", sweep.scenario(first));
        baton_sim::print_logs(filter);
    }
    let began = baton_host::now();
    let summary = sweep.run(|seed, violation, so_far| {
        if let Some(violation) = violation {
            println!("seed {seed} failed. {violation}\n    {}", sweep.replay_command(seed));
        }
        if so_far.seeds.is_multiple_of(1000) && so_far.seeds < options.count {
            println!("So far, in {:.0?}: {so_far}", began.elapsed());
        }
    });
    if options.coverage {
        summary.faults.iter().for_each(|(fault, times)| println!("{times:>10} {fault}"));
        summary.marks.iter().for_each(|(mark, times)| println!("{times:>10} {mark}"));
    }
    if options.count > 1 && options.stack == Stack::Sql && options.workload == Workload::Usual {
        let unreached =
            marks::rare_marks().into_iter().filter(|mark| !summary.marks.contains_key(&**mark));
        unreached.for_each(|mark| println!("never reached: {mark}"));
    }
    println!("From seed {first}, in {:.1?}: {summary}", began.elapsed());
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
