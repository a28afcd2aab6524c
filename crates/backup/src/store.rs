//! The objects of one backup, with errors that name the place and fit on a line.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::client::HttpError;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::location::{FIRST_OUTAGE, OUTAGE};
use crate::pages::BadPage;
use crate::{Error, Result, claim, frame};

/// What a store answers when a request has paused, been damaged or been delayed on its way. It gives
/// these the status of a bad request, so `object_store` does not retry them.
const SPOILED: [&str; 5] = [
    "RequestTimeout",
    "BadDigest",
    "IncompleteBody",
    "XAmzContentSHA256Mismatch",
    "RequestTimeTooSkewed",
];
/// How the codes begin of the answers that a store would give again to the same request.
const FINAL: [&str; 9] = [
    "AccessDenied",
    "Authorization",
    "EntityToo",
    "Expired",
    "Invalid",
    "MethodNotAllowed",
    "NoSuch",
    "NotImplemented",
    "PermanentRedirect",
];
const RESEND_PAUSE: Duration = Duration::from_secs(1);
const RECORD_FRAME: usize = 128 << 10;

/// How much a failure says against sending the request again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Failure {
    /// The request was spoiled on its way, or its answer broke off.
    Spoiled,
    Passing,
    /// Somebody must act first.
    Lasting,
}

/// The worst failure after which a request is repeated, and for how long.
type Patience = (Failure, Duration);
const AT_FIRST: Patience = (Failure::Spoiled, FIRST_OUTAGE);
const UNDER_WAY: Patience = (Failure::Passing, OUTAGE);

#[derive(Clone)]
pub struct Store {
    place: String,
    objects: Arc<dyn ObjectStore>,
    /// The same, for the first requests. It gives up sooner, since a failure then is likely a mistake.
    probe: Arc<dyn ObjectStore>,
    /// That of uploads.
    patience: Patience,
    read_patience: Patience,
}

impl Store {
    /// `place` names `objects` in errors.
    pub fn new(place: String, objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            place,
            probe: objects.clone(),
            objects,
            patience: UNDER_WAY,
            read_patience: UNDER_WAY,
        }
    }

    /// For an archive, which has nobody to give up to, and would be left with a gap.
    pub(crate) fn outlasting_any_failure(self, limit: Duration) -> Self {
        Self { patience: (Failure::Lasting, limit), ..self }
    }

    /// For a check, which must not wait out the failure that it is to report.
    pub(crate) fn impatient(self) -> Self {
        let patience = (Failure::Passing, FIRST_OUTAGE);
        Self { objects: self.probe.clone(), patience, read_patience: patience, ..self }
    }

    pub(crate) fn probed_through(self, probe: impl ObjectStore) -> Self {
        Self { probe: Arc::new(probe), ..self }
    }

    pub(crate) fn place(&self) -> String {
        self.place.clone()
    }

    /// A console marks a new folder with an object that has no name of its own, and a new disk has a
    /// `lost+found` that only root may read. Neither counts. Nor do claims, which have a check of their own.
    pub(crate) async fn is_empty(&self) -> Result<bool> {
        let top = self.persist(AT_FIRST, || self.probe.list_with_delimiter(None)).await?;
        if top.objects.iter().any(|object| !object.location.as_ref().is_empty()) {
            return Ok(false);
        }
        let counts = |it: &&Path| !matches!(it.filename(), Some("lost+found" | claim::FOLDER));
        for folder in top.common_prefixes.iter().filter(counts) {
            let first = || async { self.probe.list(Some(folder)).next().await.transpose() };
            if self.persist(AT_FIRST, first).await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What the store says of each object under `prefix`, by its name. A store may leave some out, so no caller
    /// may conclude from this alone that an object is not there.
    pub(crate) async fn list(
        &self,
        prefix: &str,
    ) -> Result<baton_model::HashMap<String, ObjectMeta>> {
        let list = || {
            let objects = self.objects.list(Some(&prefix.into()));
            objects.map_ok(|object| (object.location.to_string(), object)).try_collect()
        };
        self.persist(self.read_patience, list).await
    }

    /// The names of the objects in a folder, without the folder's.
    pub(crate) async fn names(&self, folder: &str) -> Result<BTreeSet<String>> {
        let within = |name: &String| Some(name.strip_prefix(folder)?.strip_prefix('/')?.into());
        Ok(self.list(folder).await?.keys().filter_map(within).collect())
    }

    /// The same, from a listing that shows `known`, which is there. A store may be slow to show it.
    pub(crate) async fn names_with(&self, folder: &str, known: &str) -> Result<BTreeSet<String>> {
        let began = baton_host::now();
        loop {
            let names = self.names(folder).await?;
            if names.contains(known) {
                return Ok(names);
            } else if began.elapsed() >= FIRST_OUTAGE {
                let cause = format!("they leave out {folder}/{known}");
                return Err(Error::CutListing { place: self.place(), cause });
            }
            baton_host::sleep(RESEND_PAUSE).await;
        }
    }

    /// None if the object is not there.
    pub(crate) async fn head(&self, name: &str) -> Result<Option<ObjectMeta>> {
        let name = Path::from(name);
        let head = || async { unless_missing(self.objects.head(&name).await) };
        self.persist(self.read_patience, head).await
    }

    /// The folders directly under `prefix`, in order.
    pub(crate) async fn folders(&self, prefix: &str) -> Result<Vec<String>> {
        let prefix = Path::from(prefix);
        let top = self
            .persist(self.read_patience, || self.objects.list_with_delimiter(Some(&prefix)))
            .await?;
        let mut folders = Vec::from_iter(top.common_prefixes.into_iter().map(String::from));
        folders.sort_unstable();
        Ok(folders)
    }

    /// Writes a *record*, which is JSON in frames.
    pub(crate) async fn put_record(&self, name: &str, record: &impl Serialize) -> Result<()> {
        let mut writer = frame::Writer::new(name, RECORD_FRAME);
        let json = serde_json::to_vec(record).expect("a record is JSON");
        json.chunks(RECORD_FRAME).for_each(|chunk| writer.add(chunk));
        self.put(name, writer.finish()).await.map(drop)
    }

    pub(crate) async fn get_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let Some(object) = self.get(name).await? else { return Ok(None) };
        let mut frames = frame::Reader::new(name.into(), object.len() as u64);
        frames.feed(&object);
        let json: Vec<_> =
            std::iter::from_fn(|| frames.next().transpose()).collect::<Result<_>>()?;
        serde_json::from_slice(&json.concat()).map(Some).map_err(Error::unreadable(name))
    }

    /// For a record that no restore needs, so that a damaged one is as good as none.
    pub(crate) async fn get_sound_record<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>> {
        match self.get_record(name).await {
            Err(Error::Damaged(_)) => Ok(None),
            result => result,
        }
    }

    /// Returns the object's length, once it is durable.
    pub(crate) async fn put(&self, name: &str, object: Vec<u8>) -> Result<u64> {
        let (name, length, object) = (name.into(), object.len() as u64, PutPayload::from(object));
        self.persist(self.patience, || self.objects.put(&name, object.clone()))
            .await
            .map(|_| length)
    }

    /// It is not repeated, since a command needs no right to delete.
    pub(crate) async fn try_delete(&self, name: &str) {
        let _or_it_stays = self.probe.delete(&name.into()).await;
    }

    /// Repeats a request that fails. `object_store` does so only for some answers of a bucket.
    async fn persist<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        (worst, limit): Patience,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let (began, mut is_told) = (baton_host::now(), false);
        loop {
            let (failure, cause) = match request().await {
                Ok(answer) => return Ok(answer),
                Err(error)
                    if causes(&error).any(|it| it.downcast_ref() == Some(&BadPage::DeadEnd)) =>
                {
                    let cause = BadPage::DeadEnd.to_string();
                    return Err(Error::CutListing { place: self.place(), cause });
                }
                Err(error) => judge(&error),
            };
            let error = Error::Store { place: self.place(), cause };
            if failure > worst || began.elapsed() >= limit {
                return Err(error);
            } else if !std::mem::replace(&mut is_told, true) {
                tracing::warn!(%error, "repeating a request");
            }
            baton_host::sleep(RESEND_PAUSE).await;
        }
    }

    /// Like [`Self::get`], for a command's first request.
    pub(crate) async fn get_first(&self, name: &str) -> Result<Option<Bytes>> {
        self.get_from(&self.probe, AT_FIRST, name).await
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.get_from(&self.objects, self.read_patience, name).await
    }

    async fn get_from(
        &self,
        objects: &Arc<dyn ObjectStore>,
        patience: Patience,
        name: &str,
    ) -> Result<Option<Bytes>> {
        let name = Path::from(name);
        let object =
            || async { unless_missing(async { objects.get(&name).await?.bytes().await }.await) };
        self.persist(patience, object).await
    }

    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let path = Path::from(name);
        let bytes = self
            .persist(self.read_patience, || self.objects.get_range(&path, range.clone()))
            .await?;
        let is_whole = bytes.len() as u64 == range.end - range.start;
        is_whole.then_some(bytes).ok_or_else(|| Error::ends_early(name))
    }
}

fn unless_missing<T>(answer: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match answer {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        answer => answer.map(Some),
    }
}

/// The kind of a failure, and its cause on one line.
fn judge(error: &object_store::Error) -> (Failure, String) {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let cause = causes(error).last().expect("it is its own first cause");
    let text = cause.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
    let code = text.split_once("<Code>").and_then(|(_, rest)| Some(rest.split_once("</Code>")?.0));
    let is_refusal =
        matches!(error, NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. });
    let failure = match (code, cause.downcast_ref().map(io::Error::kind)) {
        _ if causes(error).any(|cause| cause.is::<HttpError>()) => Failure::Spoiled,
        (Some(code), _) if SPOILED.contains(&code) => Failure::Spoiled,
        (Some(code), _) if is_refusal || FINAL.iter().any(|it| code.starts_with(it)) => {
            Failure::Lasting
        }
        (Some(_), _)
        | (_, Some(ErrorKind::StaleNetworkFileHandle | ErrorKind::TimedOut))
        | (_, Some(ErrorKind::ResourceBusy | ErrorKind::WouldBlock)) => Failure::Passing,
        _ => Failure::Lasting,
    };
    (failure, code.map_or(text.clone(), |code| format!("the store answered {code}")))
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source())
}
