//! The objects of one backup, with errors that name the place and fit on a line.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::client::HttpError;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::location::{FIRST_OUTAGE, OUTAGE};
use crate::{Error, Result, frame};

/// What a store answers when a request has paused, been damaged or been delayed on its way. It gives
/// these the status of a bad request, so `object_store` does not retry them.
const SPOILED: [&str; 5] = [
    "RequestTimeout",
    "BadDigest",
    "IncompleteBody",
    "XAmzContentSHA256Mismatch",
    "RequestTimeTooSkewed",
];
const RESEND_PAUSE: Duration = Duration::from_secs(1);
const RECORD_FRAME: usize = 128 << 10;

#[derive(Clone)]
pub struct Store {
    place: String,
    objects: Arc<dyn ObjectStore>,
    /// The same, for the first requests. It gives up sooner, since a failure then is likely a mistake.
    probe: Arc<dyn ObjectStore>,
}

impl Store {
    /// `place` names `objects` in errors.
    pub fn new(place: String, objects: Arc<dyn ObjectStore>) -> Self {
        Self { place, probe: objects.clone(), objects }
    }

    pub(crate) fn probed_through(self, probe: impl ObjectStore) -> Self {
        Self { probe: Arc::new(probe), ..self }
    }

    pub(crate) fn place(&self) -> String {
        self.place.clone()
    }

    /// A console marks a new folder with an object that has no name of its own, and a new disk has a
    /// `lost+found` that only root may read. Neither counts.
    pub(crate) async fn is_empty(&self) -> Result<bool> {
        let top = self.persist(FIRST_OUTAGE, || self.probe.list_with_delimiter(None)).await?;
        if top.objects.iter().any(|object| !object.location.as_ref().is_empty()) {
            return Ok(false);
        }
        for folder in top.common_prefixes.iter().filter(|it| it.filename() != Some("lost+found")) {
            let first = || async { self.probe.list(Some(folder)).next().await.transpose() };
            if self.persist(FIRST_OUTAGE, first).await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The length of each object under `prefix`, by its name.
    pub(crate) async fn list(&self, prefix: &str) -> Result<baton_model::HashMap<String, u64>> {
        let lengths = || {
            let objects = self.objects.list(Some(&prefix.into()));
            objects.map_ok(|object| (object.location.into(), object.size)).try_collect()
        };
        self.persist(OUTAGE, lengths).await
    }

    /// The folders directly under `prefix`, in order.
    pub(crate) async fn folders(&self, prefix: &str) -> Result<Vec<String>> {
        let prefix = Path::from(prefix);
        let top = self.persist(OUTAGE, || self.objects.list_with_delimiter(Some(&prefix))).await?;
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

    /// Returns the object's length, once it is durable.
    pub(crate) async fn put(&self, name: &str, object: Vec<u8>) -> Result<u64> {
        let (name, length, object) = (name.into(), object.len() as u64, PutPayload::from(object));
        self.persist(OUTAGE, || self.objects.put(&name, object.clone())).await.map(|_| length)
    }

    /// Repeats a request that was spoiled, or whose answer broke off, for up to `limit`.
    /// `object_store` resumes an object that breaks off, but not a listing.
    async fn persist<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        limit: Duration,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let began = baton_host::now();
        loop {
            let error = match request().await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            let broke_off = causes(&error).any(|cause| cause.is::<HttpError>());
            let error = self.failed(error);
            let is_spoiled = matches!(&error, Error::Store { cause, .. }
                if SPOILED.iter().any(|code| cause.ends_with(code)));
            if !(broke_off || is_spoiled) || began.elapsed() >= limit {
                return Err(error);
            }
            baton_host::sleep(RESEND_PAUSE).await;
        }
    }

    /// Like [`Self::get`], for a command's first request.
    pub(crate) async fn get_first(&self, name: &str) -> Result<Option<Bytes>> {
        self.get_from(&self.probe, FIRST_OUTAGE, name).await
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.get_from(&self.objects, OUTAGE, name).await
    }

    async fn get_from(
        &self,
        objects: &Arc<dyn ObjectStore>,
        limit: Duration,
        name: &str,
    ) -> Result<Option<Bytes>> {
        let name = Path::from(name);
        let object = || async {
            match async { objects.get(&name).await?.bytes().await }.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result.map(Some),
            }
        };
        self.persist(limit, object).await
    }

    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let path = Path::from(name);
        let bytes = self.persist(OUTAGE, || self.objects.get_range(&path, range.clone())).await?;
        let is_whole = bytes.len() as u64 == range.end - range.start;
        is_whole.then_some(bytes).ok_or_else(|| Error::damaged(format!("{name} ends early")))
    }

    fn failed(&self, error: object_store::Error) -> Error {
        let cause = causes(&error).last().expect("it is its own first cause");
        let cause = cause.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        let code = cause.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
        let cause = code.map_or(cause.clone(), |(code, _)| format!("the store answered {code}"));
        Error::Store { place: self.place(), cause }
    }
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source())
}
