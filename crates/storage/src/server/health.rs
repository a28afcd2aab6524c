//! The state of the server's disk: how far it has got, whether it is full, whether it has failed.
//!
//! A write that finds no room gets the ballast's, and is tried again until there is some. Any other failure stops the
//! server, and so does any failed sync, because the kernel may have dropped the data (rule 3).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::ballast::Ballast;
use crate::history::Progress;

const RETRY_WHEN_FULL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("another storage server is using {}: stop it, or choose another folder", .0.display())]
    InUse(PathBuf),
    #[error("cannot listen on {0}: {1}; choose another --listen address")]
    Listen(String, io::Error),
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("cannot sync {}, so its contents are in doubt: {cause}", path.display())]
    Sync { path: PathBuf, cause: io::Error },
    #[error("{} is damaged: {cause}", path.display())]
    Damaged { path: PathBuf, cause: String },
    #[error(
        "the folder has format {found}, and this release reads format {known}: use the release that wrote it"
    )]
    Format { found: u8, known: u8 },
    #[error(
        "this folder lacks writes that storage has confirmed, so it is an older copy: start on the \
         right folder, or give --accept-older once to go on without them"
    )]
    Older,
    #[error(
        "this folder lacks writes that storage has confirmed, so it is an older copy, and block servers \
         may hold later changes: start on the right folder, or if it was put back on purpose, give \
         --accept-older once to go on without them"
    )]
    OlderThanBlocks,
    #[error(
        "this folder has not stopped its server for being an older copy: leave out --accept-older"
    )]
    NotOlder,
    #[error(
        "this database's block servers may hold changes that this folder's logs lack, so it can't go on \
         by itself: bring back the newest folders, or restore a backup"
    )]
    Spread,
    #[error(
        "this database was made without block servers: leave out --block-servers, or give it to \
         `baton restore` with a backup"
    )]
    NotSpread,
    #[error("this database was made with --copies {0}, and only a restore can change that")]
    Copies(usize),
    #[error(
        "{} holds no database: check that its disk is mounted, or set BATON_CREATE=1 or give \
         --create to make a new one",
        .0.display()
    )]
    NoDatabase(PathBuf),
    #[error(
        "this mirror was still copying from the others, so its folder is not a database by itself: \
         bring back another mirror, or restore a backup"
    )]
    Incomplete,
    #[error(
        "this is not a mirror's folder, or it has gone on alone already: leave out --sole-survivor"
    )]
    NotAMirror,
    #[error(
        "this mirror has not copied from the others since release 0.1.0, which kept no proof that one \
         folder is a database by itself: bring back another mirror, or restore a backup"
    )]
    Unchecked,
    #[error(transparent)]
    WrongLevel(#[from] baton_model::WrongLevel),
    #[error(transparent)]
    Log(crate::Error),
    #[error("{} is not empty; choose another --dir", .0.display())]
    NotEmpty(PathBuf),
    #[error("the restore into {} did not finish; run `baton restore` again", .0.display())]
    Unfinished(PathBuf),
    #[error("a block size of {0} is not a power of two from 64 to 65536")]
    BlockSize(usize),
    #[error("a mirror set has three different addresses, one of which must be this server's, {0}")]
    Mirrors(String),
    #[error(
        "--mirrors lists only {0}, and this server is at {1}, so it makes no database: list all three \
         mirrors, or this server alone"
    )]
    Unlisted(String, String),
    #[error("{} is the folder of a mirror: give --mirrors with the addresses of its set, or \
         --sole-survivor if both other folders are lost for good", .0.display())]
    NeedsMirrors(PathBuf),
    #[error(
        "the server at {0} has taken this one's place in the mirror set: to move it back, stop that \
         one and start this one on an empty folder"
    )]
    Replaced(String),
    #[error(
        "this server started as {0} of --mirrors, but now {1} leads to it instead: start it again"
    )]
    Renamed(String, String),
    #[error("{cause}. The folder was left as it is, because the {kind} at {address} is running")]
    OtherRelease { cause: String, kind: &'static str, address: String },
    #[error("this is the folder of {is}: run `{command}` on it, or choose another --dir")]
    OtherKind { is: &'static str, command: &'static str },
    #[error(transparent)]
    NotAdmitted(#[from] super::slices::NotAdmitted),
}

impl ServerError {
    /// For a lone server's folder that is doubted, and has this decree.
    pub(crate) fn older(decree: &crate::agreement::Decree) -> Self {
        decree.map.as_ref().map_or(Self::Older, |_| Self::OlderThanBlocks)
    }

    pub(super) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(super) fn sync(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Sync { path: path.to_owned(), cause }
    }

    pub(super) fn damaged(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), cause: cause.to_string() }
    }

    pub(super) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

pub struct Health {
    /// Random names for the folder, and for this run of the server on it.
    pub folder: u64,
    pub run: u32,
    /// The parts of [`Progress`]. Each is raised before what it counts is shown to anyone.
    pub control: AtomicU64,
    pub journal: AtomicU64,
    pub blocks: AtomicU64,
    pub ballast: Arc<Ballast>,
    writers_without_room: AtomicUsize,
    pub fullness_changed: Notify,
    /// The bytes that a reservation has asked for in vain, until the disk is found to have them.
    lacking: AtomicU64,
    /// Some of the ballast has been given up since the last attempt to restore it.
    gave_ballast: AtomicBool,
    failure: Mutex<Option<ServerError>>,
    failed: Notify,
}

impl Health {
    pub fn new(folder: u64, control: u64, ballast: Ballast) -> Self {
        Self {
            folder,
            run: baton_host::random_u64() as u32,
            control: control.into(),
            journal: AtomicU64::new(0),
            blocks: AtomicU64::new(0),
            ballast: Arc::new(ballast),
            writers_without_room: AtomicUsize::new(0),
            fullness_changed: Notify::new(),
            lacking: AtomicU64::new(0),
            gave_ballast: AtomicBool::new(false),
            failure: Mutex::default(),
            failed: Notify::new(),
        }
    }

    pub fn progress(&self) -> Progress {
        Progress {
            control: self.control.load(SeqCst),
            journal: self.journal.load(SeqCst),
            blocks: self.blocks.load(SeqCst),
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.writers_without_room.load(SeqCst) > 0
    }

    /// Whether the disk has so little room that nothing should be kept spare.
    pub fn is_tight(&self) -> bool {
        self.refuses_new_blocks() || !self.ballast.is_whole()
    }

    pub fn refuses_new_blocks(&self) -> bool {
        self.lacking.load(SeqCst) > 0
    }

    /// Notes that a reservation of this size has found no room.
    pub fn note_lack(&self, bytes: u64) {
        if self.lacking.fetch_max(bytes, SeqCst) == 0 {
            tracing::error!("the disk is full: refusing whatever needs new blocks");
        }
    }

    /// Call it now and then. It restores the ballast, and finds out whether new blocks would fit again.
    /// It takes no room that a writer is about to use.
    pub fn look_for_room(self: &Arc<Self>) {
        let is_wanted = self.gave_ballast.swap(false, SeqCst) || self.is_disk_full();
        if is_wanted || !self.is_tight() {
            return;
        }
        let this = self.clone();
        // The next call tries again, and the next write meets any failure of the disk.
        drop(baton_host::blocking(move || match this.lacking.load(SeqCst) {
            0 => drop(this.ballast.restore()),
            bytes => {
                if this.ballast.look_for_room(bytes).is_ok()
                    && !baton_host::planted!("storage-never-looks-for-room")
                    && this.lacking.swap(0, SeqCst) > 0
                {
                    tracing::info!("the disk has room for new blocks again");
                }
            }
        }));
    }

    async fn give_ballast(&self) -> bool {
        self.gave_ballast.store(true, SeqCst);
        let ballast = self.ballast.clone();
        baton_host::blocking(move || ballast.give()).await.unwrap_or(false)
    }

    /// Runs `write` until it succeeds, calling `on_full` each time that it finds no room. If it
    /// fails in another way, this never returns, so nothing that depends on it is ever reported.
    pub async fn persist<T>(
        &self,
        write: impl AsyncFnMut() -> Result<T, ServerError>,
        on_full: impl FnMut(),
    ) -> T {
        self.persist_with_ballast_if(|| true, write, on_full).await
    }

    pub async fn persist_with_ballast_if<T>(
        &self,
        is_vital: impl Fn() -> bool,
        mut write: impl AsyncFnMut() -> Result<T, ServerError>,
        mut on_full: impl FnMut(),
    ) -> T {
        let mut waited = false;
        loop {
            match write().await {
                Ok(done) => {
                    if waited && self.writers_without_room.fetch_sub(1, SeqCst) == 1 {
                        tracing::info!("the disk has room again");
                        self.fullness_changed.notify_one();
                    }
                    return done;
                }
                Err(error) if error.is_disk_full() => {
                    if is_vital() && self.give_ballast().await {
                        baton_host::rare!("storage-gives-up-ballast");
                        continue;
                    }
                    baton_host::rare!("storage-disk-full");
                    if !waited && self.writers_without_room.fetch_add(1, SeqCst) == 0 {
                        tracing::error!(%error, "refusing writes until the disk has room");
                        self.fullness_changed.notify_one();
                    }
                    waited = true;
                    on_full();
                    baton_host::sleep(RETRY_WHEN_FULL).await;
                }
                Err(error) => {
                    self.fail(error);
                    return std::future::pending().await;
                }
            }
        }
    }

    /// Has the server stop.
    pub fn fail(&self, error: ServerError) {
        self.failure.lock().get_or_insert(error);
        self.failed.notify_waiters();
    }

    pub async fn failure(&self) -> ServerError {
        baton_host::until(&self.failed, || self.failure.lock().take()).await
    }
}
