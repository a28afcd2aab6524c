//! Checks each page of a bucket's listings, on its way to `object_store`.
//!
//! That library takes any XML for a page, and any page without a token for the last. So a gateway's
//! notice, or a store that lacks ListObjectsV2, would end a listing early with no error.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPage {
    #[error("the store answered a listing with something else")]
    NoListing,
    #[error("the store cut a listing short and gave no way to go on, so it lacks ListObjectsV2")]
    DeadEnd,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct PageEnd {
    is_truncated: Option<bool>,
    #[serde(default)]
    next_continuation_token: String,
}

#[derive(Deserialize)]
enum PageRoot {
    ListBucketResult {},
}

fn check(page: &[u8]) -> Result<(), BadPage> {
    let end: PageEnd = quick_xml::de::from_reader(page).map_err(|_| BadPage::NoListing)?;
    match end.is_truncated {
        Some(true) if end.next_continuation_token.is_empty() => Err(BadPage::DeadEnd),
        // Some stores give the root another name.
        Some(_) => Ok(()),
        None => quick_xml::de::from_reader(page)
            .map(|PageRoot::ListBucketResult {}| ())
            .map_err(|_| BadPage::NoListing),
    }
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checking(HttpClient);

#[async_trait::async_trait]
impl HttpService for Checking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut query = request.uri().query().unwrap_or_default().split('&');
        let is_listing = query.any(|pair| pair.starts_with("list-type="));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, page) = response.into_parts();
        let page = page.bytes().await?;
        check(&page).map_err(|flaw| HttpError::new(HttpErrorKind::Decode, flaw))?;
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_the_last_or_says_how_to_go_on() {
        let page = |rest: &str| {
            let keys = "<Contents><Key>a</Key></Contents><CommonPrefixes/><Contents/>";
            let root = "ListBucketResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
            check(
                format!("<?xml version=\"1.0\"?>\n<{root}>{rest}{keys}</ListBucketResult>")
                    .as_bytes(),
            )
        };
        let cut = |rest: &str| page(&format!("<IsTruncated>true</IsTruncated>{rest}"));
        assert_eq!(page(""), Ok(()));
        assert_eq!(page("<IsTruncated>false</IsTruncated><NextContinuationToken/>"), Ok(()));
        assert_eq!(cut("<NextContinuationToken>a</NextContinuationToken>"), Ok(()));
        for rest in ["", "<NextMarker>a</NextMarker>", "<NextContinuationToken/>"] {
            assert_eq!(cut(rest), Err(BadPage::DeadEnd), "{rest}");
        }
    }

    #[test]
    fn other_answers_are_no_pages() {
        for other in [
            "",
            "ok",
            "<html><body>Please wait</body></html>",
            "<Error><Code>InternalError</Code></Error>",
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents>",
        ] {
            assert_eq!(check(other.as_bytes()), Err(BadPage::NoListing), "{other}");
        }
    }
}
