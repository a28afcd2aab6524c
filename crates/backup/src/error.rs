//! Why a backup or a restore fails. Each message is one line that says what to do.

use std::sync::Arc;

use baton_model::LifeId;

use crate::Time;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "write the place of a backup as a folder, or as s3://BUCKET/PREFIX; begin a folder that looks like a URL with ./"
    )]
    BadLocation,
    #[error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the store's credentials")]
    NoCredentials,
    #[error(transparent)]
    Secret(#[from] baton_secrets::Error),
    #[error("AWS_ENDPOINT_URL must be an https:// URL, or an http:// one on this machine")]
    BadEndpoint,
    #[error(
        "cannot use {place}: {cause}; check its name, and that you can reach it and may use it"
    )]
    Store { place: String, cause: String },
    #[error(
        "the listings of {place} are not whole: {cause}; use a store whose listings are, or copy its objects to a folder"
    )]
    CutListing { place: String, cause: String },
    #[error("{0} is not empty; give each backup a place of its own")]
    NotEmpty(String),
    #[error("there is no backup in {0}; check the name")]
    Missing(String),
    #[error("{0} has no manifest.json, so it is no backup or an unfinished one; use another")]
    Unfinished(String),
    #[error(
        "the backup has format {found}, and this release reads format {known}: restore it with \
         the release that took it"
    )]
    Format { found: u32, known: u32 },
    #[error("the backup is damaged: {0}; use another copy or another backup")]
    Damaged(String),
    #[error(
        "the backup is damaged: {0}, as when a running archive is copied; for its last whole moment, give --time {1}"
    )]
    DamagedEnd(String, Time),
    #[error("the log of life {life} cannot be copied: {cause}; run the same release everywhere")]
    BadLog { life: LifeId, cause: baton_log::BadRecord },
    #[error("the database has used up its lives; move its data to a new one with pg_dump")]
    OutOfLives,
    #[error(
        "write the time with its offset, like 2027-01-05T16:42:27Z or '2027-01-05 17:42:27+01'"
    )]
    BadTime,
    #[error(
        "{0} is no archive; `baton archive` and `baton backup --incremental` make one in an empty place"
    )]
    NoArchive(String),
    #[error(
        "{0} belongs to another database; check --storage, or give this one a place of its own"
    )]
    OtherDatabase(String),
    #[error(
        "{0} belongs to another copy of this database's folders, or to their last address; check --storage, or give this one a place of its own"
    )]
    OtherCopy(String),
    #[error(
        "the backup has all that storage holds, but storage has lost block {0}, which is in use; run `baton check`, and keep your earlier backups"
    )]
    LostBlock(baton_model::BlockId),
    #[error(
        "two writers of the archive disagree on what the database held at {0}, so one had a wrong \
         clock or a copy of the database; give a --time at which only the right one ran"
    )]
    Disagreement(Time),
    #[error(
        "two copies of the database have claimed {place}, and this moment may be the wrong one's; {}delete its object `{}` to accept the moments that it has",
        .shared.map_or(String::new(), |time| format!("give --time {time}, which they share, or ")),
        crate::rivals::NAME
    )]
    Disputed { place: String, shared: Option<Time> },
    #[error("the archive in {0} has no moment yet; wait until its first base is copied")]
    NoMoment(String),
    #[error("the archive begins at {0}; give that time or a later one")]
    TooEarly(Time),
    #[error("the archive ends at {0}; give that time or an earlier one")]
    TooLate(Time),
    #[error("the archive has a gap from {0} to {1}; give one of those times, or one outside them")]
    Gap(Time, Time),
    #[error("the backup's last --part is {0}")]
    NoSuchShare(usize),
    #[error("no backup in parts has begun in {0}; start one with --parts")]
    NoShares(String),
    #[error(
        "the backup in {0} is not running on this storage; give --storage as the command with --parts has it"
    )]
    NoLeader(String),
    #[error("storage is out of reach: {0}; see `baton status`")]
    Unreachable(#[from] baton_storage::ConnectError),
    /// Of an upload that several wait for.
    #[error(transparent)]
    Upload(#[from] Arc<Error>),
    #[error(transparent)]
    WrongLevel(#[from] baton_model::WrongLevel),
    #[error(transparent)]
    Storage(#[from] baton_storage::Error),
    #[error(transparent)]
    Folder(#[from] baton_storage::ServerError),
}

impl Error {
    pub(crate) fn lacks(name: &str) -> Self {
        Self::Damaged(format!("{name} is missing"))
    }

    pub(crate) fn ends_early(name: &str) -> Self {
        Self::damaged(format!("{name} ends early"))
    }

    pub(crate) fn unreadable(name: &str) -> impl Fn(serde_json::Error) -> Self + Copy {
        move |cause| Self::Damaged(format!("{name} cannot be read ({cause})"))
    }

    pub(crate) fn damaged(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }
}
