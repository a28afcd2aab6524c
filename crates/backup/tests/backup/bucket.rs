//! A store in memory, whose uploads can be slow, stall or fail, and whose listings can end early.

use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use baton_host::sleep;
use baton_simhost::random::millis;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug, Default)]
pub struct Bucket {
    objects: Arc<InMemory>,
    pub is_slow: AtomicBool,
    pub is_stalled: AtomicBool,
    pub stalls_manifests: AtomicBool,
    pub stalls_moments: AtomicBool,
    pub stalls_hours: AtomicBool,
    pub is_full: AtomicBool,
    /// A listing whose prefix has this in it ends, with no sign, after so many entries.
    pub cut: OnceLock<(&'static str, usize)>,
    /// Listings leave out these objects and folders, with no sign.
    pub unlisted: OnceLock<Vec<String>>,
}

impl Bucket {
    /// The same objects, with faults of its own.
    pub fn another_way(&self) -> Self {
        Self { objects: self.objects.clone(), ..Self::default() }
    }

    fn most_listed(&self, prefix: Option<&Path>) -> usize {
        let is_meant = |part| prefix.is_some_and(|it| it.as_ref().contains(part));
        self.cut.get().filter(|it| is_meant(it.0)).map_or(usize::MAX, |it| it.1)
    }

    pub async fn names(&self, containing: &str) -> Vec<String> {
        let all: Vec<_> = self.list(None).try_collect().await.unwrap();
        all.iter().map(|it| it.location.to_string()).filter(|it| it.contains(containing)).collect()
    }

    pub async fn remove(&self, name: &str) -> Vec<u8> {
        let bytes = self.get(&name.into()).await.unwrap().bytes().await.unwrap();
        self.delete(&name.into()).await.unwrap();
        bytes.into()
    }

    pub async fn insert(&self, name: &str, bytes: &[u8]) {
        self.objects.put(&name.into(), bytes.to_vec().into()).await.unwrap();
    }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self.is_slow.load(Relaxed) {
            sleep(millis(0..400)).await;
        }
        let stalls = [
            (&self.is_stalled, true),
            (&self.stalls_manifests, at.filename() == Some("manifest.json")),
            (&self.stalls_moments, at.as_ref().starts_with("moments/")),
            (&self.stalls_hours, at.as_ref().starts_with("hours/")),
        ];
        while stalls.iter().any(|(stall, is_meant)| *is_meant && stall.load(Relaxed)) {
            sleep(millis(50..100)).await;
        }
        if self.is_full.load(Relaxed) {
            return Err(Error::Generic { store: "bucket", source: "it is full".into() });
        }
        self.objects.put_opts(at, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        self.objects.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(all)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let unlisted = self.unlisted.get().cloned().unwrap_or_default();
        let is_listed = move |it: &ObjectMeta| ready(!unlisted.contains(&it.location.to_string()));
        self.objects.list(prefix).try_filter(is_listed).take(self.most_listed(prefix)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut listing = self.objects.list_with_delimiter(prefix).await?;
        let is_unlisted =
            |it: &Path| self.unlisted.get().is_some_and(|all| all.contains(&it.to_string()));
        listing.common_prefixes.retain(|it| !is_unlisted(it));
        listing.common_prefixes.truncate(self.most_listed(prefix));
        Ok(listing)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, how).await
    }
}
