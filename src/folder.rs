//! The folder of a `baton up` cluster: its data, logs, secret and password.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use baton_secrets::Name;
use baton_storage::{Seed, ServerError};

use crate::options::Spreading;

pub const DEFAULT_FOLDER: &str = "baton-data";
pub const PASSWORD_BYTES: usize = 12;

/// This file is there from the first run until the database has been made.
const NEW: &str = "new";
const STORAGE: &str = "storage";
const STORAGE_ADDRESS: &str = "storage-address";
const BLOCK_SERVERS: &str = "block-servers";
const COPIES: &str = "copies";

pub struct Folder(PathBuf);

fn is_storage_folder(path: &Path) -> bool {
    path.join("blocks").is_dir()
}

impl Folder {
    pub fn at(path: &Path) -> Self {
        Self(path.into())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    /// For its owner alone, unless it exists.
    pub fn create(&self) -> Result<()> {
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        created.with_context(|| self.unwritable())
    }

    fn unwritable(&self) -> String {
        format!("cannot write to {}; choose another --dir", self.0.display())
    }

    /// The first storage server's folder. That is this very one if `baton restore` made it.
    pub fn database(&self) -> PathBuf {
        if is_storage_folder(&self.0) { self.0.clone() } else { self.path(STORAGE) }
    }

    /// Marks the folder as that of an unfinished restore. The mark governs all within it, so this
    /// clears the block servers of an earlier attempt, and tells a later `baton up` of the new ones.
    pub fn begin_seeding(&self, shape: Option<(usize, usize)>) -> Result<()> {
        self.create()?;
        ensure!(!self.path(STORAGE).exists(), ServerError::NotEmpty(self.0.clone()));
        let _lock = Seed::mark(&self.0)?;
        let clear = || {
            for entry in fs::read_dir(&self.0)? {
                let (path, name) = entry.map(|it| (it.path(), it.file_name()))?;
                let number = name.to_str().and_then(|it| it.strip_prefix("blocks")?.parse().ok());
                if number.is_some_and(|it| self.block_server(it) == path) {
                    fs::remove_dir_all(path)?;
                } else if name == BLOCK_SERVERS || name == COPIES {
                    fs::remove_file(path)?;
                }
            }
            File::open(&self.0)?.sync_all()
        };
        clear().with_context(|| self.unwritable())?;
        shape.map_or(Ok(()), |shape| self.keep_spreading(shape))
    }

    /// The folder of a block server. They are numbered from 1.
    pub fn block_server(&self, number: usize) -> PathBuf {
        self.path(&format!("blocks{number}"))
    }

    /// What is `given`, and for the rest what was kept here.
    pub fn spreading(&self, given: Spreading) -> Spreading {
        let kept = |name| self.read(name)?.parse().ok();
        Spreading {
            block_servers: given.block_servers.or_else(|| kept(BLOCK_SERVERS)),
            copies: given.copies.or_else(|| kept(COPIES)),
        }
    }

    pub fn keep_spreading(&self, (copies, servers): (usize, usize)) -> Result<()> {
        self.write(COPIES, &copies.to_string())?;
        self.write(BLOCK_SERVERS, &servers.to_string())
    }

    /// The superuser's password. It is made up only for a new database, since another has its own.
    pub fn password(&self) -> Result<Option<String>> {
        match self.known(Name::Password, "password")? {
            None if is_storage_folder(&self.database()) => Ok(None),
            _ => self.credential(Name::Password, "password", PASSWORD_BYTES).map(Some),
        }
    }

    pub fn keep_password(&self, password: &str) -> Result<()> {
        self.write("password", password)
    }

    /// Creates the folder if need be, and holds it until the returned file is closed.
    pub fn take(&self) -> Result<File> {
        self.create()?;
        let lock = File::create(self.path("up.lock")).with_context(|| self.unwritable())?;
        if lock.try_lock().is_err() {
            let folder = self.0.display();
            bail!("another `baton up` is using {folder}; stop it, or choose another --dir");
        }
        Seed::refuse_unfinished(&self.0)?;
        ensure!(
            !(is_storage_folder(&self.0) && self.path(STORAGE).exists()),
            "{} holds a restored database, and another in {STORAGE}/; move that folder into one of its own",
            self.0.display()
        );
        Ok(lock)
    }

    /// Where storage was when `baton up` last ran here, or in the folder that this is a copy of.
    pub fn storage_address(&self) -> Option<String> {
        self.read(STORAGE_ADDRESS)
    }

    /// Whether [`Self::storage_address`] leads to this folder's own cluster.
    pub fn is_running(&self) -> bool {
        File::open(self.path(STORAGE_ADDRESS)).is_ok_and(|file| file.try_lock_shared().is_err())
    }

    /// The folder counts as running until the returned file is closed.
    pub fn keep_storage_address(&self, address: &str) -> Result<File> {
        if self.storage_address().is_none() {
            self.write(NEW, "no database has been made here yet")?;
        }
        self.write(STORAGE_ADDRESS, address)?;
        let lock = || {
            let file = File::options().write(true).open(self.path(STORAGE_ADDRESS))?;
            file.lock().map(|()| file)
        };
        lock().with_context(|| self.unwritable())
    }

    /// Whether a database may be made here. Later, missing data is an error and no reason for one.
    pub fn is_new(&self) -> bool {
        self.path(NEW).exists()
    }

    pub fn mark_as_used(&self) -> Result<()> {
        if self.is_new() {
            fs::remove_file(self.path(NEW)).with_context(|| self.unwritable())?;
        }
        Ok(())
    }

    /// The secret if it is given, or else that of the file `name`, made up on first use.
    pub fn credential(&self, secret: Name, name: &str, bytes: usize) -> Result<String> {
        if let Some(known) = self.known(secret, name)? {
            return Ok(known);
        }
        let fresh = random_text(bytes);
        self.write(name, &fresh)?;
        Ok(fresh)
    }

    pub fn known(&self, secret: Name, name: &str) -> Result<Option<String>> {
        Ok(secret.get()?.or_else(|| self.read(name)))
    }

    fn read(&self, name: &str) -> Option<String> {
        let text = fs::read_to_string(self.path(name)).ok()?;
        Some(text.trim().to_owned()).filter(|line| !line.is_empty())
    }

    /// Durably, because a database whose password was lost in a power cut could not be opened.
    fn write(&self, name: &str, line: &str) -> Result<()> {
        let path = self.path(name);
        let write = || {
            write_privately(&path, format!("{line}\n").as_bytes())?;
            File::open(&self.0)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

pub fn random_text(bytes: usize) -> String {
    let mut random = vec![0; bytes];
    baton_host::fill_random(&mut random);
    random.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Writes and syncs a file that only its owner may read.
pub fn write_privately(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}
