use std::sync::mpsc;

use crate::LongTerm;
use crate::s3::fake::{Request, error};
use crate::s3::tests::{md5_tag, start};

const EVENTS: &str = "123456789";

fn is_copy(request: &Request) -> bool {
    request.headers.contains_key("x-amz-copy-source")
}

/// A gateway says that a request has failed, and delivers it later. After the first status the library repeats the
/// request, and after the second the caller does.
#[tokio::test]
async fn a_damaged_put_that_arrives_after_its_repeat_does_not_replace_the_object() {
    for (checks_digests, status) in [(false, 504), (false, 499), (true, 504), (true, 499)] {
        let ((fake, bucket), (hold, held)) = (start(), mpsc::channel());
        if !checks_digests {
            fake.ignore_digests();
        }
        let (mut holds_a_put, mut holds_a_copy) = (true, true);
        fake.hook(move |request| {
            let is_held = (request.body == EVENTS.as_bytes() && std::mem::take(&mut holds_a_put))
                || (is_copy(request) && std::mem::take(&mut holds_a_copy));
            is_held.then(|| hold.send(request.clone()).unwrap()).map(|()| error(status, "NoAnswer"))
        });
        while bucket.put("a", vec![EVENTS.into()]).await.is_err() {}
        let mut late = Vec::from_iter(held.try_iter());
        late[0].body[5] ^= 1;
        late.into_iter().for_each(|request| fake.deliver(request));
        assert_eq!(bucket.get("a", 0..100).await.unwrap(), EVENTS);
        assert_eq!(bucket.list("").await.unwrap(), [("a".into(), 9)].into());
    }
}

#[tokio::test]
async fn damaged_bytes_never_reach_the_objects_key_and_nothing_staged_is_left() {
    let ((fake, bucket), mut flip) = (start(), 1);
    fake.ignore_digests();
    fake.hook(move |request| {
        if request.body == EVENTS.as_bytes() {
            request.body[5] ^= std::mem::take(&mut flip);
            request.digests = md5_tag(request);
        }
        None
    });
    let put = || bucket.put("a", vec![EVENTS.into()]);
    assert!(put().await.unwrap_err().to_string().contains("S3 holds other bytes than were sent for a"));
    assert!(fake.keys().is_empty());
    put().await.unwrap();
    assert_eq!(fake.keys(), ["p/a"]);
}

#[tokio::test]
async fn a_store_that_takes_a_copy_for_an_empty_put_fails_the_put() {
    let (fake, bucket) = start();
    fake.ignore_digests();
    fake.hook(|request| request.headers.remove("x-amz-copy-source").and(None));
    assert!(bucket.put("a", vec![EVENTS.into()]).await.is_err());
}

#[tokio::test]
async fn what_another_process_has_left_staged_is_removed() {
    let (fake, bucket) = start();
    fake.ignore_digests();
    fake.deliver(Request { verb: "PUT".into(), key: "p/.staged/left".into(), ..Request::default() });
    bucket.put("a", vec![EVENTS.into()]).await.unwrap();
    assert_eq!(fake.keys(), ["p/a"]);
}
