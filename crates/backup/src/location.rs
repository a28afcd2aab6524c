//! Where a backup lies: in a folder, or under a prefix of an S3-style bucket.
//!
//! A bucket's credentials come from the environment, or from files that it names. Without them the
//! library would ask the machine's metadata address, so their absence is refused here.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_secrets::Name;
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::limit::LimitStore;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use url::{Host, Url};

use crate::{Error, Result, Store, pages};

const EVERY_HOST: &str = "*,0.0.0.0/0,::/0";
const MAX_REQUESTS: usize = 64;
/// Enough for the largest object at half a megabyte a second.
const REQUEST_TIME: Duration = Duration::from_secs(300);
/// How long a request is retried: hours of work should not be lost to a short outage. An attempt that
/// stalls uses up all of its time first, so this must cover several.
pub(crate) const OUTAGE: Duration = REQUEST_TIME.saturating_mul(3);
/// The first requests only read, so a short silence already shows that one has stalled.
const FIRST_SILENCE: Duration = Duration::from_secs(8);
pub(crate) const FIRST_OUTAGE: Duration = FIRST_SILENCE.saturating_add(Duration::from_secs(2));

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    Bucket { name: String, prefix: object_store::path::Path },
}

impl std::str::FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None if !text.is_empty() && !is_mistyped_url(text) => Ok(Self::Folder(text.into())),
            Some(("s3", rest)) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
                let prefix = object_store::path::Path::parse(prefix).ok();
                let prefix = prefix.filter(|_| !name.is_empty() && name.bytes().all(is_plain));
                Ok(Self::Bucket { name: name.into(), prefix: prefix.ok_or(Error::BadLocation)? })
            }
            _ => Err(Error::BadLocation),
        }
    }
}

/// Such a backup would stay on this machine, while its owner believes it safe elsewhere.
fn is_mistyped_url(text: &str) -> bool {
    let text = text.trim_start().to_ascii_lowercase();
    let has_scheme = |(scheme, _): (&str, _)| scheme.bytes().all(|it| it.is_ascii_alphanumeric());
    text.starts_with("s3:")
        || text.starts_with("s3//")
        || text.split_once(":/").is_some_and(has_scheme)
}

impl std::fmt::Display for Location {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket { name, prefix } => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

impl Location {
    /// Like [`Self::open`], but makes a missing folder, which only its owner can read.
    pub fn create(&self) -> Result<Store> {
        if let Self::Folder(path) = self {
            let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
            let parent = |()| baton_host::disk::sync_dir(&path.join(".."));
            created.and_then(parent).map_err(|cause| self.failed(cause))?;
        }
        self.open()
    }

    pub fn open(&self) -> Result<Store> {
        match self {
            Self::Folder(path) => self.open_folder(path),
            Self::Bucket { name, prefix } => {
                let open = |retry_timeout, client| {
                    let retry =
                        RetryConfig { retry_timeout, max_retries: usize::MAX, ..<_>::default() };
                    let bucket = bucket(name, client)?.with_retry(retry).build();
                    let bucket = bucket.map_err(|cause| self.failed(cause))?;
                    Ok::<_, Error>(PrefixStore::new(bucket, prefix.clone()))
                };
                let client = ClientOptions::new().with_timeout(REQUEST_TIME);
                let probe = open(FIRST_OUTAGE, client.clone().with_read_timeout(FIRST_SILENCE))?;
                Ok(self.store(open(OUTAGE, client)?).probed_through(probe))
            }
        }
    }

    fn open_folder(&self, path: &Path) -> Result<Store> {
        if !path.try_exists().map_err(|cause| self.failed(cause))? {
            return Err(Error::Missing(self.to_string()));
        }
        let folder = LocalFileSystem::new_with_prefix(path).map_err(|cause| self.failed(cause))?;
        Ok(self.store(folder.with_fsync(true)))
    }

    fn store(&self, objects: impl ObjectStore) -> Store {
        Store::new(self.to_string(), Arc::new(LimitStore::new(objects, MAX_REQUESTS)))
    }

    fn failed(&self, cause: impl ToString) -> Error {
        Error::Store { place: self.to_string(), cause: cause.to_string() }
    }
}

fn bucket(name: &str, mut client: ClientOptions) -> Result<AmazonS3Builder> {
    let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let credentials = Name::BucketKeyId.get()?.zip(Name::BucketKey.get()?);
    let (key, secret) = credentials.ok_or(Error::NoCredentials)?;
    // This fails only if the provider is there already.
    #[allow(deprecated, reason = "the other provider needs more than a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = AmazonS3Builder::new()
        // The store then refuses an upload that was damaged on its way. Object Lock requires it.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_http_connector(pages::Connector)
        .with_bucket_name(name)
        .with_access_key_id(key)
        .with_secret_access_key(secret);
    if let Some(token) = Name::BucketToken.get()? {
        builder = builder.with_token(token);
    }
    if let Some(region) = variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION")) {
        builder = builder.with_region(region);
    }
    if let Some(endpoint) = variable("AWS_ENDPOINT_URL_S3").or_else(|| variable("AWS_ENDPOINT_URL"))
    {
        if is_plain(&endpoint)? {
            // A proxy from the environment would read everything. The library ignores those only
            // once it has been given one, so it gets the store itself, which no host is to use.
            client = client
                .with_allow_http(true)
                .with_proxy_url(&endpoint)
                .with_proxy_excludes(EVERY_HOST);
        }
        builder = builder.with_endpoint(endpoint);
    }
    Ok(builder.with_client_options(client))
}

/// Whether the endpoint does without TLS, which only one on this machine may.
fn is_plain(endpoint: &str) -> Result<bool> {
    let url = Url::parse(endpoint).map_err(|_| Error::BadEndpoint)?;
    let is_local = match url.host().ok_or(Error::BadEndpoint)? {
        Host::Domain(name) => name == "localhost",
        Host::Ipv4(address) => address.is_loopback(),
        Host::Ipv6(address) => address.is_loopback(),
    };
    match url.scheme() {
        "https" => Ok(false),
        "http" if is_local => Ok(true),
        _ => Err(Error::BadEndpoint),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_a_folder_or_a_bucket() {
        let shown = |text: &str| text.parse::<Location>().ok().map(|place| place.to_string());
        assert_eq!(shown("some/folder").as_deref(), Some("some/folder"));
        assert_eq!(shown("s3://ledger/2027/monday/").as_deref(), Some("s3://ledger/2027/monday"));
        for folder in ["./s3:/ledger", "s3/ledger", "2027-01-05T16:42:27Z", "/mnt/c:/monday"] {
            assert_eq!(shown(folder).as_deref(), Some(folder));
        }
        let mistyped = ["s3:/ledger/a", "S3:ledger", " s3:/ledger", "s3//ledger", "https:/a/b"];
        for wrong in
            ["", "s3://", "s3://a?b/c", "s3://a/../b", "gs://a"].into_iter().chain(mistyped)
        {
            assert_eq!(shown(wrong), None, "{wrong}");
        }
    }

    #[test]
    fn data_leaves_the_machine_only_under_tls() {
        assert!(is_plain("http://127.0.0.1:9000").unwrap());
        assert!(!is_plain("https://store.invalid").unwrap());
        assert!(is_plain("http://store.invalid").is_err());
        assert!(is_plain("localhost:9000").is_err());
    }
}
