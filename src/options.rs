//! Options and environment variables that several commands share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_secrets::Name;
use baton_storage::Storage;
use baton_storage::map::{ExtentSize, Map};
use baton_wire::Secret;

use crate::folder::{DEFAULT_FOLDER, Folder};
use crate::machine::unless;

pub const CREATE: &str = "BATON_CREATE";
const ENCRYPT_LOOPBACK: &str = "BATON_ENCRYPT_LOOPBACK";

pub const ENVIRONMENT: &str = "\
Environment:
  BATON_SECRET            What storage, nodes and commands prove to each other
  BATON_OTHER_SECRET      A second secret to accept, while one replaces the other
  BATON_PASSWORD          The first password of the superuser `baton`
  BATON_SECRET_FILE, ...  With _FILE behind its name, a secret is read from that file
  BATON_CREATE            Set to 1 to let storage make a new database, like --create
  BATON_ENCRYPT_LOOPBACK  Set to 1 to encrypt all traffic on loopback too, clients' included
  BATON_LOG               error, warn, info (the default) or debug
  BATON_LOG_FORMAT        Set to json for one JSON object per line";

const NO_SECRET: &str = "set BATON_SECRET to the cluster's secret, or BATON_SECRET_FILE to a file \
                         with it; `openssl rand -hex 32` makes a new one";

/// How long an operator's command waits for storage.
const PATIENCE: Duration = Duration::from_secs(3);
/// Once a long command is under way, storage may be out of reach for this long.
const OUTAGE: Duration = Duration::from_secs(30);

/// A variable that is set and not empty.
pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// Whether a variable is set to anything but 0.
pub fn is_on(name: &str) -> bool {
    variable(name).is_some_and(|value| value != "0")
}

/// Whether to protect traffic that stays on this machine like any other.
pub fn encrypts_loopback() -> bool {
    is_on(ENCRYPT_LOOPBACK)
}

pub fn secret_from(text: &str) -> Result<Secret> {
    let secret = match Name::OtherSecret.get()? {
        Some(other) => Secret::new(text).also_accepting(&other),
        None => Secret::new(text),
    };
    Ok(if encrypts_loopback() { secret.encrypting_loopback() } else { secret })
}

pub fn secret() -> Result<Secret> {
    secret_from(&Name::Secret.get()?.context(NO_SECRET)?)
}

/// Parses a size such as `256MiB`, of at least `LEAST_MIB` mebibytes.
pub fn size<const LEAST_MIB: u64>(text: &str) -> Result<u64> {
    let bytes =
        parse_size::parse_size(text).map_err(|_| anyhow!("write it like 256MiB or 4GiB"))?;
    if bytes < LEAST_MIB << 20 {
        bail!("it must be at least {LEAST_MIB}MiB");
    }
    Ok(bytes)
}

pub fn threads(text: &str) -> Result<usize> {
    text.parse().ok().filter(|count| (1..=64).contains(count)).context("give a number from 1 to 64")
}

pub fn address(text: &str) -> Result<String> {
    match text.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty() && !host.contains(',') && port.parse::<u16>().is_ok() =>
        {
            Ok(text.into())
        }
        _ => bail!("write it as HOST:PORT"),
    }
}

/// One address, or several with commas between them.
pub fn addresses(text: &str) -> Result<String> {
    Ok(text.split(',').map(address).collect::<Result<Vec<_>>>()?.join(","))
}

/// How a new database's blocks are spread.
#[derive(Clone, Copy, clap::Args)]
pub struct Spreading {
    /// How many block servers to spread a new database's blocks over [default: 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1024))]
    pub block_servers: Option<u16>,
    /// How many of them keep each block: 1 or 3 [default: 1]
    #[arg(long, value_name = "N")]
    pub copies: Option<u16>,
}

impl Spreading {
    /// The numbers of copies and of servers, unless there are to be no servers.
    pub fn shape(self) -> Result<Option<(usize, usize)>> {
        let (copies, servers) = (self.copies.unwrap_or(1), self.block_servers.unwrap_or(0));
        ensure!(matches!(copies, 1 | 3), "--copies must be 1 or 3");
        ensure!(copies == 1 || servers >= 3, "--copies 3 needs --block-servers 3 or more");
        Ok((servers > 0).then_some((copies.into(), servers.into())))
    }

    /// The map of an empty database.
    pub fn first_map(self) -> Result<Option<Arc<Map>>> {
        let map = |(copies, servers)| Arc::new(Map::new(copies, servers, ExtentSize::STANDARD));
        Ok(self.shape()?.map(map))
    }
}

#[derive(clap::Args)]
pub struct SecretSource {
    /// The folder of a `baton up` cluster, which supplies what is not given otherwise
    #[arg(long, default_value = DEFAULT_FOLDER)]
    dir: PathBuf,
}

impl SecretSource {
    pub fn secret(&self) -> Result<Secret> {
        secret_from(&Folder::at(&self.dir).known(Name::Secret, "secret")?.context(NO_SECRET)?)
    }
}

/// The cluster that an operator's command is about.
#[derive(clap::Args)]
pub struct Target {
    /// The storage server, or any of its mirrors
    #[arg(long, value_name = "HOST:PORT,...", value_parser = addresses)]
    storage: Option<String>,
    #[command(flatten)]
    pub source: SecretSource,
}

impl Target {
    pub fn address(&self) -> Result<String> {
        if let Some(address) = &self.storage {
            return Ok(address.clone());
        }
        let (folder, name) = (Folder::at(&self.source.dir), self.source.dir.display());
        let kept = folder.storage_address().context("give --storage HOST:PORT, or --dir DIR")?;
        // The address may have been copied with the folder, or taken by another cluster since.
        ensure!(
            folder.is_running(),
            "no `baton up` is running in {name}; start it, or give --storage"
        );
        Ok(kept)
    }

    pub async fn connect(&self) -> Result<Storage> {
        let (address, secret) = (self.address()?, self.source.secret()?);
        match baton_host::timeout(PATIENCE, Storage::connect(&address, &secret)).await {
            Ok(result) => Ok(result?),
            Err(_) => bail!("storage at {address} does not answer; check that it is running"),
        }
    }

    /// Runs `work`, and gives it up if storage stays out of reach.
    pub async fn with_storage<T>(
        &self,
        work: impl AsyncFnOnce(&Storage) -> Result<T>,
    ) -> Result<T> {
        let storage = self.connect().await?;
        let outage = async {
            while baton_host::timeout(OUTAGE, storage.contacts()).await.is_ok() {
                baton_host::sleep(Duration::from_secs(1)).await;
            }
        };
        let result = unless(outage, work(&storage)).await;
        result.context("storage stopped answering; run the command again once it is back")?
    }
}
