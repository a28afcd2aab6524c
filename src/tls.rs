//! The certificates that a node or a proxy shows and trusts, which are read again when their files change.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use baton_pgwire::Tls;
use tokio::sync::Notify;

use crate::{machine, options};

/// How often the files are read. Their times say little, since a mounted secret is replaced by a link.
const LOOK_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, clap::Args)]
pub struct TlsOptions {
    /// Require TLS of clients even though they connect to a loopback address
    #[arg(long)]
    tls: bool,
    /// Let clients log in without TLS even though it is on offer
    #[arg(long)]
    allow_plain: bool,
    /// The certificate chain shown to clients, in PEM [default: a self-signed one]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The authorities that sign clients' certificates, and their revocation lists, in PEM
    #[arg(long, value_name = "FILE", env = "BATON_CLIENT_CA")]
    client_ca: Option<PathBuf>,
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Gives `load` the files' contents now, whenever they have changed, and at each SIGHUP.
/// It runs on no worker, since a long revocation list takes seconds.
pub fn follow<const N: usize>(
    what: &'static str,
    files: [PathBuf; N],
    load: impl Fn(&[Vec<u8>]) -> Result<()> + Send + Sync + 'static,
) {
    type Contents = Result<Vec<Vec<u8>>, String>;
    let hangup = Arc::new(Notify::new());
    let caller = hangup.clone();
    machine::on_hangup(move || caller.notify_one());
    let look = Arc::new(move |before: Option<Contents>, is_asked: bool| {
        let one = |file: &PathBuf| read(file).map_err(|error| format!("{error:#}"));
        let now: Contents = files.iter().map(one).collect();
        if is_asked || before.as_ref() != Some(&now) {
            match now.as_deref().map_err(|error| anyhow!("{error}")).and_then(&load) {
                Ok(()) if before.is_none() => {}
                Ok(()) => tracing::info!("reloaded the {what}"),
                Err(error) => tracing::error!("keeping the old {what}: {error:#}"),
            }
        }
        now
    });
    baton_host::spawn(async move {
        let (mut last, mut is_asked) = (None, false);
        loop {
            let look = look.clone();
            last = Some(baton_host::blocking(move || look(last, is_asked)).await);
            is_asked = baton_host::timeout(LOOK_PERIOD, hangup.notified()).await.is_ok();
        }
    });
}

impl TlsOptions {
    /// The clients of `address` must use TLS, unless they can only come from this machine.
    pub fn clients_of(&self, address: &str) -> Result<baton_pgwire::Config> {
        let addresses = address.to_socket_addrs();
        let is_local = addresses.is_ok_and(|mut all| all.all(|address| address.ip().is_loopback()));
        let is_required = self.tls || !is_local || options::encrypts_loopback();
        let is_wanted = is_required || self.client_ca.is_some();
        let tls = self.certificate().or_else(|| is_wanted.then(|| Ok(Tls::self_signed()?)));
        let (tls, allow_plain) = (tls.transpose()?, self.allow_plain || !is_required);
        let clients = baton_pgwire::Config { tls, allow_plain, ..Default::default() };
        if let Some(file) = &self.client_ca {
            clients.authorities.set(&read(file)?).context("cannot use --client-ca")?;
        }
        Ok(clients)
    }

    pub fn keep_current(self, clients: &baton_pgwire::Config) {
        if let Some(file) = self.client_ca {
            let authorities = clients.authorities.clone();
            follow("--client-ca", [file], move |pem| Ok(authorities.set(&pem[0])?));
        }
        match (clients.tls.clone(), self.tls_cert, self.tls_key) {
            (Some(shown), Some(chain), Some(key)) => {
                follow("certificate", [chain, key], move |pem| {
                    Ok(Tls::from_pem(&pem[0], &pem[1]).map(|renewed| shown.renew(&renewed))?)
                })
            }
            _ => {
                machine::on_hangup(|| tracing::info!("got SIGHUP, and has no --tls-cert to reload"))
            }
        }
    }

    fn certificate(&self) -> Option<Result<Tls>> {
        let files = self.tls_cert.as_ref().zip(self.tls_key.as_ref());
        files.map(|(chain, key)| Ok(Tls::from_pem(&read(chain)?, &read(key)?)?))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// A large revocation list takes seconds to load.
    #[test]
    fn a_worker_goes_on_while_a_file_is_loaded() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (tell, told) = mpsc::channel();
        let worker = baton_host::run(1, async {
            let (path, loaded) = (file.path().to_owned(), Arc::new(Notify::new()));
            let signal = loaded.clone();
            follow("file", [path], move |_| {
                tell.send(std::thread::current().id())?;
                signal.notify_one();
                Ok(())
            });
            loaded.notified().await;
            std::thread::current().id()
        });
        assert_ne!(told.recv().unwrap(), worker);
    }
}
