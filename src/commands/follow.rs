//! `baton follow`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use baton_follow::{Address, Goal, Tls};
use baton_secrets::Name;

use super::say;
use crate::machine::{stop_signal, unless};

#[derive(clap::Args)]
pub struct Options {
    /// The PostgreSQL database to copy, as postgresql://USER@HOST:PORT/DATABASE
    #[arg(long, value_name = "URL")]
    from: String,
    /// The database to copy it to, with a superuser. It may list several hosts
    #[arg(long, value_name = "URL")]
    to: String,
    /// A file that holds the source's password [default: the URL's, or else PGPASSWORD]
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// The same for the target
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,
    /// Only list what stands in the way of the move, and change nothing
    #[arg(long, conflicts_with_all = ["compare", "finish", "abandon"])]
    check: bool,
    /// Compare all rows of both sides at one moment, while the move goes on
    #[arg(long)]
    compare: bool,
    /// Cut over, once the source's clients have stopped: apply the rest, and set the sequences
    #[arg(long)]
    finish: bool,
    /// Finish even though the schemas have come to differ
    #[arg(long, requires = "finish")]
    accept_schema: bool,
    /// Finish without keeping the target's changes for a move back
    #[arg(long, requires = "finish")]
    no_way_back: bool,
    /// Give the move up, and remove its slot and publication from the source
    #[arg(long, conflicts_with_all = ["compare", "finish"])]
    abandon: bool,
    /// Use this output of `pg_dump --schema-only`, which you may have edited, instead of running pg_dump
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    /// A pg_dump that is at least as new as the source
    #[arg(long, value_name = "PROGRAM", default_value = "pg_dump", conflicts_with = "schema")]
    pg_dump: PathBuf,
    /// How many sessions copy, build indexes, apply or compare at once
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[arg(long, hide = true)]
    source_lost: bool,
}

fn read(file: &Path) -> Result<String> {
    std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
}

fn address(flag: &str, url: &str, password_file: Option<&Path>) -> Result<Address> {
    let mut address = Address::parse(url).context(format!("{flag} is not valid"))?;
    address.password = match (password_file, address.password.take()) {
        (Some(_), Some(_)) => bail!("{flag} has a password, and so has {flag}-password-file"),
        (Some(file), None) => {
            let password = baton_secrets::read(file);
            Some(password.with_context(|| {
                format!("cannot use {} as {flag}-password-file", file.display())
            })?)
        }
        (None, Some(given)) => Some(given),
        (None, None) => Name::ClientPassword.get()?,
    };
    Ok(address)
}

pub fn run(given: &Options) -> Result<()> {
    let goal = match *given {
        Options { source_lost: true, .. } => {
            bail!(
                "--source-lost is not supported: a cut-over needs the source. The manual says how to promote a copy by hand"
            )
        }
        Options { check: true, .. } => Goal::Check,
        Options { abandon: true, .. } => Goal::Abandon,
        Options { finish: true, compare, accept_schema, no_way_back, .. } => Goal::Finish {
            compares: compare,
            accepts_schema: accept_schema,
            keeps_way_back: !no_way_back,
        },
        Options { compare: true, .. } => Goal::Compare,
        _ => Goal::Follow,
    };
    let source = address("--from", &given.from, given.from_password_file.as_deref())?;
    let target = address("--to", &given.to, given.to_password_file.as_deref())?;
    let options = baton_follow::Options {
        goal,
        jobs: given.jobs.into(),
        pg_dump: given.pg_dump.clone(),
        schema: given.schema.as_deref().map(read).transpose()?,
        tls: Tls {
            client: |pem| {
                let authorities = pem.map(baton_pgwire::authorities).transpose();
                authorities.map(baton_pgwire::tls_client).map_err(|fault| fault.to_string())
            },
            end_point: |certificate| {
                Some(baton_pgwire::end_point_of(certificate)?.as_ref().to_vec())
            },
        },
        say: |line| drop(say(line)),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = async { unless(stop_signal(), baton_follow::run(source, target, options)).await };
    let ending = runtime.block_on(work);
    // A look-up of a host's name can't be cancelled.
    runtime.shutdown_background();
    match ending {
        Some(ending) => Ok(ending?),
        None if goal == Goal::Follow => {
            say("stopped. The source keeps its log until this goes on, or is given --abandon")
        }
        None => bail!("interrupted"),
    }
}
