use anabranch_model::{Error, ErrorKind};
use anabranch_platform::Env;
use md5::{Digest, Md5};
use object_store::aws::{AmazonS3Builder, Checksum};
use xxhash_rust::xxh3::xxh3_64;

use super::digests::{CRC64_HEADER, crc64};
use super::fake::{FakeS3, PAGE_KEYS, Request, error};
use super::{Bucket, S3};
use crate::long_term::missing;
use crate::{LongTerm, VolumeId};

const WITNESS: &str = "c/witnesses/1";

pub(super) fn start() -> (FakeS3, Bucket) {
    start_with(AmazonS3Builder::new())
}

fn start_with(settings: AmazonS3Builder) -> (FakeS3, Bucket) {
    let fake = FakeS3::start();
    let settings = settings.with_endpoint(&fake.url).with_allow_http(true).with_bucket_name("bucket");
    let settings = settings.with_access_key_id("dummy").with_secret_access_key("dummy");
    (fake, Bucket::new(S3::new(&Env::real(), settings, "p").unwrap()))
}

pub(super) fn md5_tag(request: &Request) -> String {
    format!("etag: \"{}\"\r\n", hex::encode(Md5::digest(&request.body)))
}

/// As AWS answers for an object that is encrypted with a managed key.
fn crc64_and_other_tag(request: &Request) -> String {
    format!("etag: \"{:032}\"\r\n{CRC64_HEADER}: {}\r\n", 7, crc64(&request.body.clone().into()))
}

fn echo(request: &Request) -> String {
    format!("etag: \"0\"\r\n{CRC64_HEADER}: {}\r\n", request.headers[CRC64_HEADER])
}

#[tokio::test]
async fn a_put_that_is_damaged_on_its_way_fails_though_the_store_ignores_every_digest() {
    let (plain, with_crc64) =
        (AmazonS3Builder::new, AmazonS3Builder::new().with_checksum_algorithm(Checksum::CRC64NVME));
    let stores = [
        (plain(), md5_tag as fn(&Request) -> String, vec!["PUT"]),
        (plain(), crc64_and_other_tag, vec!["PUT"]),
        (plain(), |request| request.digests.clone(), vec!["PUT", "GET"]),
        (with_crc64, echo, vec!["PUT", "GET"]),
    ];
    for (settings, digests, requests) in stores {
        let ((fake, bucket), mut flip) = (start_with(settings), 1);
        fake.hook(move |request| {
            if request.verb == "PUT" {
                request.body[5] ^= std::mem::take(&mut flip);
                request.digests = digests(request);
            }
            None
        });
        let put = || bucket.put("a", vec!["1234".into(), "56789".into()]);
        assert!(put().await.unwrap_err().to_string().contains("S3 holds other bytes than were sent for a"));
        fake.take_verbs();
        put().await.unwrap();
        assert_eq!(fake.take_verbs(), requests);
        assert_eq!(bucket.get("a", 0..100).await.unwrap(), "123456789");
        assert_eq!(fake.keys(), ["p/a"]);
    }
}

/// These are the published check values of the two algorithms.
#[tokio::test]
async fn a_put_carries_a_digest_that_the_store_can_check() {
    const SHA256: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(crc64(&"123456789".into()), "rosUhgp5mIg=");
    let (fake, bucket) = start();
    fake.hook(|it| {
        (it.verb == "PUT" && it.headers["x-amz-content-sha256"] != SHA256).then(|| error(403, "No"))
    });
    bucket.put("a", vec!["a".into(), "bc".into()]).await.unwrap();
}

/// What each kind of call gives for the object `a`.
async fn call(bucket: &Bucket, verb: &str) -> Result<(), Error> {
    match verb {
        "PUT" => bucket.put("a", vec!["events".into()]).await,
        "GET" => bucket.get("a", 0..6).await.map(|bytes| assert_eq!(bytes, "events")),
        "HEAD" => bucket.require("a").await,
        "LIST" => bucket.list("").await.map(|listing| assert_eq!(listing["a"], 6)),
        _ => bucket.delete("a").await,
    }
}

const VERBS: [&str; 5] = ["PUT", "GET", "HEAD", "LIST", "DELETE"];

#[tokio::test]
async fn a_request_is_repeated_after_a_transient_error() {
    let (fake, bucket) = start();
    let transient = [
        (400, "RequestTimeout"),
        (400, "BadDigest"),
        (400, "XAmzContentSHA256Mismatch"),
        (400, "IncompleteBody"),
        (409, "OperationAborted"),
        (429, "TooManyRequests"),
        (500, "InternalError"),
        (503, "SlowDown"),
    ];
    for (status, code) in transient {
        for verb in VERBS {
            let mut once = Some(error(status, code));
            fake.hook(move |_| once.take());
            assert_eq!(call(&bucket, verb).await, Ok(()), "{verb} after {code}");
        }
    }
}

#[tokio::test]
async fn a_final_error_is_named_at_once_and_is_never_taken_for_a_missing_object() {
    let (fake, bucket) = start();
    let lasting = [
        (301, "PermanentRedirect"),
        (400, "ExpiredToken"),
        (400, "AuthorizationHeaderMalformed"),
        (400, "KMS.DisabledException"),
        (403, "AccessDenied"),
        (403, "RequestTimeTooSkewed"),
        (404, "NoSuchBucket"),
        (501, "NotImplemented"),
        (507, "StorageFull"),
    ];
    for (status, code) in lasting {
        fake.hook(move |_| Some(error(status, code)));
        for verb in VERBS {
            let failure = call(&bucket, verb).await.unwrap_err();
            assert!(
                failure.to_string().contains(&format!("(S3 answered {status} {code}: Its words)")),
                "{failure}"
            );
            assert!(!failure.is_refusal(), "{failure}");
            assert_eq!(fake.take_verbs().iter().filter(|it| *it == verb).count(), 1, "{verb} after {code}");
        }
    }
}

#[tokio::test]
async fn a_proxys_page_or_an_error_under_a_200_is_not_taken_for_absence_or_for_success() {
    let (fake, bucket) = start();
    call(&bucket, "PUT").await.unwrap();
    let page = |status| (status, "<html>\n<p>No such site</p></html>".to_owned());
    for (answer, verbs) in
        [(page(404), &VERBS[..]), (page(200), &["LIST"]), (error(200, "AccessDenied"), &VERBS[3..])]
    {
        fake.hook(move |_| Some(answer.clone()));
        for verb in verbs {
            let failure = call(&bucket, verb).await.unwrap_err();
            assert!(!failure.is_refusal() && !failure.to_string().contains('\n'), "{verb}: {failure}");
        }
    }
}

#[tokio::test]
async fn an_object_that_cannot_be_read_still_exists_and_serves_as_a_witness() {
    for (code, refused, kind) in [
        ("InvalidObjectState", &["GET"][..], ErrorKind::Refused),
        ("AccessDenied", &["GET", "HEAD"], ErrorKind::NotApplied),
    ] {
        let (fake, bucket) = start();
        bucket.put(WITNESS, vec!["badge".into()]).await.unwrap();
        let volume = bucket.volume_of(WITNESS).await.unwrap().unwrap();
        assert_eq!(volume, VolumeId(xxh3_64(b"2002-01-01T00:00:00+00:00")));
        bucket.keep_to(0, volume);
        let old = fake.keys();
        fake.hook(move |it| {
            (refused.contains(&&*it.verb) && old.contains(&it.key)).then(|| error(403, code))
        });
        let failure = bucket.get(WITNESS, 0..1).await.unwrap_err();
        assert!(failure.kind() == kind && failure.to_string().contains(code), "{failure}");
        bucket.put_beside(WITNESS, "c/new", vec!["events".into()], &[]).await.unwrap();
        assert_eq!(bucket.require("c/ne").await, Err(missing("c/ne")));
    }
}

#[tokio::test]
async fn a_range_past_the_end_is_cut_short_unless_the_object_is_missing() {
    let (_, bucket) = start();
    call(&bucket, "PUT").await.unwrap();
    for (range, bytes) in [(4..9, "ts"), (6..9, ""), (2..2, "")] {
        assert_eq!(bucket.get("a", range.clone()).await.unwrap(), bytes);
        assert_eq!(bucket.get("b", range).await, Err(missing("b")));
    }
}

#[tokio::test]
async fn a_listing_asks_only_for_names_with_its_prefix() {
    let (fake, bucket) = start();
    bucket.put("cluster-1/a", vec!["events".into()]).await.unwrap();
    fake.hook(|request| {
        (request.verb == "LIST" && !request.key.ends_with("cluster-")).then(|| error(403, "AccessDenied"))
    });
    assert_eq!(bucket.list("cluster-").await.unwrap(), [("cluster-1/a".into(), 6)].into());
}

/// As a tool does that copies a bucket, under the name that the host uses.
async fn swap_for_a_copy(bucket: &Bucket) {
    for name in bucket.list("").await.unwrap().into_keys() {
        let contents = bucket.get(&name, 0..100).await.unwrap();
        bucket.put(&name, vec![contents]).await.unwrap();
    }
}

#[tokio::test]
async fn a_witness_in_a_copy_of_a_bucket_does_not_count_once_a_volume_is_kept_to() {
    let (_, bucket) = start();
    let put = |name| bucket.put_beside(WITNESS, name, vec!["events".into()], &[]);
    let follow = async || bucket.volume_of(WITNESS).await.unwrap().inspect(|it| bucket.keep_to(0, *it));
    assert_eq!(bucket.volume_of(WITNESS).await, Err(missing(WITNESS)));
    bucket.put(WITNESS, vec!["badge".into()]).await.unwrap();
    let first = follow().await;
    put("c/first").await.unwrap();
    assert_eq!(follow().await, first);

    swap_for_a_copy(&bucket).await;
    assert_eq!(put("c/second").await, Err(missing(WITNESS)));
    assert_eq!(bucket.list_beside(WITNESS, "c/").await, Err(missing(WITNESS)));
    assert!(bucket.list("c/second").await.unwrap().is_empty());
    assert_ne!(follow().await, first);
    put("c/second").await.unwrap();

    let swapped_meanwhile = async {
        swap_for_a_copy(&bucket).await;
        Ok(())
    };
    assert_eq!(bucket.beside(WITNESS, swapped_meanwhile).await, Err(missing(WITNESS)));
}

#[tokio::test]
async fn many_requests_share_their_checks_and_none_that_reaches_a_copy_counts() {
    let (fake, bucket) = start();
    bucket.put(WITNESS, vec!["badge".into()]).await.unwrap();
    bucket.keep_to(0, bucket.volume_of(WITNESS).await.unwrap().unwrap());
    let requests =
        |count| futures::future::join_all((0..count).map(|_| bucket.beside(WITNESS, async { Ok(()) })));
    assert_eq!(requests(1).await, [Ok(())]);
    fake.take_verbs();
    assert_eq!(requests(100).await, vec![Ok(()); 100]);
    let checks = fake.take_verbs().len();
    assert!(checks < 30, "{checks} checks");

    swap_for_a_copy(&bucket).await;
    assert_eq!(requests(3).await, vec![Err(missing(WITNESS)); 3]);
}

#[tokio::test]
async fn many_objects_are_deleted_in_one_request_and_one_that_is_refused_holds_back_no_other() {
    let ((fake, bucket), names) = (start(), ["a", "b", "c", "d", "e"].map(String::from));
    for name in &names {
        bucket.put(name, vec!["events".into()]).await.unwrap();
    }
    fake.take_verbs();
    assert_eq!(bucket.delete_all(&names[..3]).await, vec![Ok(()); 3]);
    assert_eq!((fake.take_verbs(), fake.keys()), (vec!["DELETE".into()], vec!["p/d".into(), "p/e".into()]));

    fake.hook(|it| (it.key == "p/d").then(|| error(403, "AccessDenied")));
    assert!(matches!(bucket.delete_all(&names[3..]).await[..], [Err(_), Ok(())]));
    assert_eq!(fake.keys(), ["p/d"]);
}

#[tokio::test]
async fn a_listing_can_be_taken_one_request_at_a_time() {
    let (_fake, bucket) = start();
    for name in (0..=PAGE_KEYS).map(|it| format!("a/{it}")).chain(["ab/0".into()]) {
        bucket.put(&name, vec!["bytes".into()]).await.unwrap();
    }
    for prefix in ["a/", ""] {
        let (mut all, token) = bucket.list_page(prefix, None).await.unwrap();
        let (rest, end) = bucket.list_page(prefix, Some(&token.unwrap())).await.unwrap();
        all.extend(rest);
        assert_eq!((all, end), (bucket.list(prefix).await.unwrap(), None));
    }
}

#[tokio::test]
async fn a_bucket_is_followed_to_the_region_that_s3_names() {
    for (region, is_plain) in [("eu-north-1", true), ("no.region", false)] {
        let (fake, bucket) = start();
        let refusal =
            format!("<Error><Code>AuthorizationHeaderMalformed</Code><Region>{region}</Region></Error>");
        fake.hook(move |request| {
            (!request.headers["authorization"].contains(region)).then(|| (400, refusal.clone()))
        });
        assert!(!bucket.list("").await.unwrap_err().is_refusal());
        assert_eq!(bucket.put("a", vec!["bytes".into()]).await.is_ok(), is_plain);
        assert_eq!(bucket.get("a", 0..5).await.ok(), is_plain.then(|| "bytes".into()));
    }
}

#[test]
fn the_stores_name_is_looked_up_apart_from_the_threads_for_files() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let (_mount, hung) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hung.recv());
        let (env, fake) = (Env::real(), FakeS3::start());
        let settings = AmazonS3Builder::new().with_endpoint(fake.url.replace("127.0.0.1", "localhost"));
        let settings = settings.with_allow_http(true).with_bucket_name("bucket");
        let settings = settings.with_access_key_id("dummy").with_secret_access_key("dummy");
        let bucket = Bucket::new(S3::new(&env, settings, "p").unwrap());
        let listing = env.timeout(std::time::Duration::from_secs(20), bucket.list("")).await;
        assert!(matches!(listing, Some(Ok(_))), "{listing:?}");
    });
}

#[tokio::test]
async fn a_directory_bucket_is_asked_only_for_whole_folders() {
    let (fake, ordinary) = start();
    for name in ["c/ab", "c/ac", "c/b"] {
        ordinary.put(name, vec!["bytes".into()]).await.unwrap();
    }
    fake.hook(|it| (!it.key.ends_with('/')).then(|| error(400, "InvalidRequest")));
    let settings = AmazonS3Builder::new().with_endpoint(&fake.url).with_allow_http(true);
    let settings = settings.with_access_key_id("dummy").with_secret_access_key("dummy");
    let s3 = S3::new(&Env::real(), settings.with_bucket_name("b--usw2-az1--x-s3"), "p").unwrap();
    assert_eq!(Vec::from_iter(Bucket::new(s3).list("c/a").await.unwrap().into_keys()), ["c/ab", "c/ac"]);
}
