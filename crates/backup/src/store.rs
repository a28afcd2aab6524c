//! The objects of one backup, with errors that name the place and fit on a line.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};

use crate::location::OUTAGE;
use crate::{Error, Result};

/// What a store answers when an upload has paused, been damaged or been delayed on its way. It gives
/// these the status of a bad request, so `object_store` does not retry them.
const SPOILED: [&str; 5] = [
    "RequestTimeout",
    "BadDigest",
    "IncompleteBody",
    "XAmzContentSHA256Mismatch",
    "RequestTimeTooSkewed",
];
const RESEND_PAUSE: Duration = Duration::from_secs(1);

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

    pub(crate) async fn is_empty(&self) -> Result<bool> {
        let first = self.probe.list(None).next().await.transpose();
        Ok(first.map_err(|error| self.failed(error))?.is_none())
    }

    /// The length of each object under `prefix`, by its name.
    pub(crate) async fn list(&self, prefix: &str) -> Result<baton_model::HashMap<String, u64>> {
        let objects = self.objects.list(Some(&prefix.into()));
        let lengths = objects.map_ok(|object| (object.location.into(), object.size));
        lengths.try_collect().await.map_err(|error| self.failed(error))
    }

    /// Returns the object's length, once it is durable.
    pub(crate) async fn put(&self, name: &str, object: Vec<u8>) -> Result<u64> {
        let (length, began) = (object.len() as u64, baton_host::now());
        let object = PutPayload::from(object);
        loop {
            let put = self.objects.put(&name.into(), object.clone()).await;
            match put.map_err(|error| self.failed(error)) {
                Err(Error::Store { cause, .. })
                    if SPOILED.iter().any(|code| cause.ends_with(code))
                        && began.elapsed() < OUTAGE => {}
                result => return result.map(|_| length),
            }
            baton_host::sleep(RESEND_PAUSE).await;
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.probe.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).map_err(|error| self.failed(error)),
        }
    }

    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.objects.get_range(&Path::from(name), range.clone()).await;
        let bytes = bytes.map_err(|error| self.failed(error))?;
        let is_whole = bytes.len() as u64 == range.end - range.start;
        is_whole.then_some(bytes).ok_or_else(|| Error::damaged(format!("{name} ends early")))
    }

    fn failed(&self, error: object_store::Error) -> Error {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        let cause = cause.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        let code = cause.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
        let cause = code.map_or(cause.clone(), |(code, _)| format!("the store answered {code}"));
        Error::Store { place: self.place(), cause }
    }
}
