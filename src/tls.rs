//! The certificate that a node or a proxy shows its clients.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use baton_pgwire::Tls;

use crate::{machine, options};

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
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

impl TlsOptions {
    /// The clients of `address` must use TLS, unless they can only come from this machine.
    pub fn clients_of(&self, address: &str) -> Result<baton_pgwire::Config> {
        let addresses = address.to_socket_addrs();
        let is_local = addresses.is_ok_and(|mut all| all.all(|address| address.ip().is_loopback()));
        let is_wanted = self.tls || !is_local || options::encrypts_loopback();
        let tls = self.certificate().or_else(|| is_wanted.then(|| Ok(Tls::self_signed()?)));
        let (tls, allow_plain) = (tls.transpose()?, self.allow_plain);
        Ok(baton_pgwire::Config { tls, allow_plain, ..Default::default() })
    }

    /// Has each SIGHUP from now on read the certificate again.
    pub fn renew_on_hangup(self, shown: Option<Tls>) {
        machine::on_hangup(move || {
            let (options, shown) = (self.clone(), shown.clone());
            drop(baton_host::blocking(move || options.renew(shown)));
        });
    }

    fn renew(&self, shown: Option<Tls>) {
        match shown.zip(self.certificate()) {
            Some((shown, Ok(renewed))) => {
                shown.renew(&renewed);
                tracing::info!("reloaded the certificate");
            }
            Some((_, Err(error))) => tracing::error!("keeping the old certificate: {error:#}"),
            None => tracing::info!("got SIGHUP, and has no --tls-cert to reload"),
        }
    }

    fn certificate(&self) -> Option<Result<Tls>> {
        let files = self.tls_cert.as_ref().zip(self.tls_key.as_ref());
        files.map(|(chain, key)| Ok(Tls::from_pem(&read(chain)?, &read(key)?)?))
    }
}
