//! Why a backup or a restore fails. Each message is one line that says what to do.

use baton_model::LifeId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("write the place of a backup as a folder, or as s3://BUCKET/PREFIX")]
    BadLocation,
    #[error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the store's credentials")]
    NoCredentials,
    #[error("AWS_ENDPOINT_URL must be an https:// URL, or an http:// one on this machine")]
    BadEndpoint,
    #[error(
        "cannot use {place}: {cause}; check its name, and that you can reach it and may use it"
    )]
    Store { place: String, cause: String },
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
    #[error("the log of life {life} cannot be copied: {cause}; run the same release everywhere")]
    BadLog { life: LifeId, cause: baton_log::BadRecord },
    #[error("the database has used up its lives; move its data to a new one with pg_dump")]
    OutOfLives,
    #[error(transparent)]
    WrongLevel(#[from] baton_model::WrongLevel),
    #[error(transparent)]
    Storage(#[from] baton_storage::Error),
    #[error(transparent)]
    Folder(#[from] baton_storage::ServerError),
}

impl Error {
    pub(crate) fn damaged(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }
}
