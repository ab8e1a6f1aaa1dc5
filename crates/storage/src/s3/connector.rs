//! Sits between `object_store` and its HTTP client, to keep what that would drop from S3's answers: an error's code,
//! a bucket's region and a stored object's checksum. It also damages a probe, after that has been signed.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::digests::{CRC64_HEADER, StoredCrc64};
use super::errors::{ErrorResponse, Meaning, has_root};
use super::lookups::Lookups;
use super::region::NamedRegion;

/// On a request, a body to send in place of the one that was signed. It must be as long.
#[derive(Clone)]
pub struct DamageOnPurpose(pub Bytes);

#[derive(Debug)]
pub struct Connector(pub NamedRegion, pub Arc<Lookups>);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = &options.clone().with_dns_resolver(self.1.clone());
        Ok(HttpClient::new(Inspector(ReqwestConnector::default().connect(options)?, self.0.clone())))
    }
}

#[derive(Debug)]
struct Inspector(HttpClient, NamedRegion);

/// Any other document, such as a proxy's page, would pass for a listing with nothing in it.
#[derive(Debug, thiserror::Error)]
#[error("the answer is not a listing of S3's")]
struct NotAListing;

#[async_trait]
impl HttpService for Inspector {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(DamageOnPurpose(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.into();
        }
        let was_told_crc64 = request.headers().contains_key(CRC64_HEADER);
        let is_head = request.method() == http::Method::HEAD;
        let query = request.uri().query().unwrap_or_default();
        let asks = |name| query.split('&').any(|pair| pair.split('=').next() == Some(name));
        let (is_listing, is_deletion) = (asks("list-type"), asks("delete"));
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        if let Some(stored) = head.headers.get(CRC64_HEADER).filter(|_| !was_told_crc64) {
            head.extensions.insert(StoredCrc64(stored.clone()));
        }
        if head.status.is_success() && !is_listing && !is_deletion {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let body = body.bytes().await?;
        let error = ErrorResponse::parse(head.status, &body);
        if matches!(head.status.as_u16(), 301 | 400) {
            self.1.note_refusal(&head.headers, error.as_ref().and_then(|it| it.region.as_deref()));
        }
        match error.or_else(|| is_head.then(|| ErrorResponse::of_status(head.status))) {
            // `object_store` repeats a request after the first kind, and never after the second.
            Some(error) if error.meaning() == Meaning::Transient => {
                Err(HttpError::new(HttpErrorKind::Request, error))
            }
            Some(error) => Err(HttpError::new(HttpErrorKind::Unknown, error)),
            None if is_listing && head.status.is_success() && !has_root(&body, "ListBucketResult") => {
                Err(HttpError::new(HttpErrorKind::Unknown, NotAListing))
            }
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}
