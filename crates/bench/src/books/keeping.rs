//! Where a run's books come from, and what becomes of them.
//!
//! Reading terabytes of tables takes longer than most runs. So several runs can share one set of books,
//! in a file, and the last of them checks the commits of all.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::Books;
use crate::options::Workload;
use crate::postgres::Servers;

const HEADER: &[u8] = b"Ferrowing's books, format 1\n";

impl Books {
    /// `is_new` says that this run has just loaded the tables.
    pub async fn open(servers: &Servers, workload: &Workload, is_new: bool) -> Result<Self> {
        let has_balances = workload.payment.stores_balances();
        let load =
            |path| Self::load(path).with_context(|| format!("cannot use {}", path.display()));
        match workload.books.as_deref().map(load).transpose()?.flatten() {
            Some(kept) if !is_new => {
                ensure!(
                    kept.has_balances == has_balances,
                    "--books can't mix payments that store their balances with others"
                );
                Ok(kept)
            }
            _ if is_new || workload.as_loaded => Ok(Self::as_loaded(workload.size, has_balances)),
            _ => Self::read(servers, has_balances).await,
        }
    }

    fn load(path: &Path) -> Result<Option<Self>> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        Ok(Some(postcard::from_bytes(bytes.strip_prefix(HEADER).context("it holds no books")?)?))
    }

    /// Saves the books and checks them, as far as the options ask for each.
    pub async fn close(&self, servers: &Servers, workload: &Workload) -> Result<()> {
        if let Some(path) = &workload.books {
            std::fs::write(path, postcard::to_extend(self, HEADER.to_vec())?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        if workload.check_later {
            println!("books: saved, and not checked");
            return Ok(());
        }
        self.check(servers).await?;
        match self.unsettled() {
            0 => println!("books: correct"),
            count => println!("books: correct, but for {count} commits whose outcome is unknown"),
        }
        Ok(())
    }
}
