//! A bucket in memory, on loopback, for tests. It checks a put's signed digest as that arrives, and not again after its
//! hook. It gives no digest, unless the hook does.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use ring::digest::{SHA256, digest};

pub const PAGE_KEYS: usize = 20;

#[derive(Clone, Default)]
pub struct Request {
    /// GET, HEAD, PUT, LIST or DELETE.
    pub verb: String,
    /// For a listing, the prefix.
    pub key: String,
    pub page: usize,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
    /// What a put is answered with, each with its line's end.
    pub digests: String,
}

impl Request {
    fn has_wrong_digest(&self) -> bool {
        let found =
            String::from_iter(digest(&SHA256, &self.body).as_ref().iter().map(|it| format!("{it:02x}")));
        self.headers.get("x-amz-content-sha256").is_some_and(|signed| *signed != found)
    }
}

pub type Refusal = (u16, String);
type Hook = Box<dyn FnMut(&mut Request) -> Option<Refusal> + Send>;

pub fn error(status: u16, code: &str) -> Refusal {
    (
        status,
        format!("<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code><Message>Its words</Message></Error>"),
    )
}

#[derive(Default)]
struct State {
    /// Each with the year in which it was put, since every put takes one.
    objects: BTreeMap<String, (Vec<u8>, usize)>,
    puts: usize,
    hook: Option<Hook>,
    verbs: Vec<String>,
    ignores_digests: bool,
}

#[derive(Clone)]
pub struct FakeS3 {
    pub url: String,
    state: Arc<Mutex<State>>,
}

impl FakeS3 {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let fake = Self { url: format!("http://{}", listener.local_addr().unwrap()), state: Arc::default() };
        let server = fake.clone();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let server = server.clone();
                thread::spawn(move || server.serve(&socket));
            }
        });
        fake
    }

    /// The hook sees each request first, and may change it or refuse it.
    pub fn hook(&self, hook: impl FnMut(&mut Request) -> Option<Refusal> + Send + 'static) {
        self.state.lock().unwrap().hook = Some(Box::new(hook));
    }

    pub fn ignore_digests(&self) {
        self.state.lock().unwrap().ignores_digests = true;
    }

    /// As if it had been held up on its way, and its sender had gone.
    pub fn deliver(&self, mut request: Request) {
        self.state.lock().unwrap().answer(&mut request);
    }

    /// Of the requests since this was last called.
    pub fn take_verbs(&self) -> Vec<String> {
        std::mem::take(&mut self.state.lock().unwrap().verbs)
    }

    pub fn keys(&self) -> Vec<String> {
        self.state.lock().unwrap().objects.keys().cloned().collect()
    }

    fn serve(&self, mut socket: &TcpStream) -> io::Result<()> {
        let mut input = BufReader::new(socket);
        while let Some(mut request) = read_request(&mut input)? {
            let (status, headers, body) = self.state.lock().unwrap().answer(&mut request);
            let head = format!("HTTP/1.1 {status} \r\n{headers}content-length: {}\r\n\r\n", body.len());
            socket
                .write_all(&[head.as_bytes(), if request.verb == "HEAD" { &[] } else { &body }].concat())?;
        }
        Ok(())
    }
}

impl State {
    fn answer(&mut self, request: &mut Request) -> (u16, String, Vec<u8>) {
        let document = |status, text: String| (status, String::new(), text.into_bytes());
        if request.verb == "PUT" && !self.ignores_digests && request.has_wrong_digest() {
            return document(400, error(400, "XAmzContentSHA256Mismatch").1);
        }
        self.verbs.push(request.verb.clone());
        if let Some((status, body)) = self.hook.as_mut().and_then(|hook| hook(request)) {
            return document(status, body);
        }
        if let Some(source) = request.headers.get("x-amz-copy-source") {
            match self.objects.get(&source["bucket/".len()..]) {
                Some((bytes, _)) => request.body = bytes.clone(),
                None => return document(404, error(404, "NoSuchKey").1),
            }
        }
        let key = &request.key;
        match (request.verb.as_str(), self.objects.get(key)) {
            ("PUT", _) => {
                self.puts += 1;
                self.objects.insert(key.clone(), (request.body.clone(), 2000 + self.puts));
                (200, request.digests.clone(), Vec::new())
            }
            ("DELETE", _) => {
                self.objects.remove(key);
                let body = String::from_utf8_lossy(&request.body);
                let keys = body.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next());
                let rows = String::from_iter(keys.map(|key| {
                    self.objects.remove(key);
                    format!("<Deleted><Key>{key}</Key></Deleted>")
                }));
                document(200, format!("<DeleteResult>{rows}</DeleteResult>"))
            }
            ("LIST", _) => {
                let found = self.objects.iter().filter(|(name, _)| name.starts_with(key));
                let mut rest = found.skip(request.page * PAGE_KEYS);
                let found = Vec::from_iter(rest.by_ref().take(PAGE_KEYS)).into_iter();
                let next = rest.next().map_or(String::new(), |_| {
                    format!("<NextContinuationToken>{}</NextContinuationToken>", request.page + 1)
                });
                let rows = String::from_iter(found.map(|(name, (bytes, year))| {
                    let put_at = format!("<LastModified>{year}-01-01T00:00:00.250Z</LastModified>");
                    format!("<Contents><Key>{name}</Key><Size>{}</Size>{put_at}</Contents>", bytes.len())
                }));
                document(200, format!("<ListBucketResult>{next}{rows}</ListBucketResult>"))
            }
            (_, None) => document(404, error(404, "NoSuchKey").1),
            (_, Some((bytes, year))) => {
                let headers = format!("etag: \"0\"\r\nlast-modified: 01 Jan {year} 00:00:00 GMT\r\n");
                let Some(range) = request.headers.get("range") else { return (200, headers, bytes.clone()) };
                let (first, last) = range["bytes=".len()..].split_once('-').unwrap();
                let (first, end) =
                    (first.parse().unwrap(), bytes.len().min(last.parse::<usize>().unwrap() + 1));
                if first >= end {
                    return document(416, error(416, "InvalidRange").1);
                }
                let range = format!("content-range: bytes {first}-{}/{}\r\n", end - 1, bytes.len());
                (206, headers + &range, bytes[first..end].to_vec())
            }
        }
    }
}

fn read_request(input: &mut BufReader<&TcpStream>) -> io::Result<Option<Request>> {
    let mut lines = input.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let Some(first) = lines.next() else { return Ok(None) };
    let header = |line: String| line.split_once(": ").map(|(name, value)| (name.into(), value.into()));
    let headers: BTreeMap<String, String> = lines.filter_map(header).collect();
    let mut body = vec![0; headers.get("content-length").map_or(0, |bytes| bytes.parse().unwrap())];
    input.read_exact(&mut body)?;
    let after = |text: &str, start| {
        Some(text.split_once(start)?.1.split([' ', '&', '<']).next()?.replace("%2F", "/"))
    };
    let (verb, key) = match first.split(' ').next().unwrap() {
        "POST" => ("DELETE", after(&String::from_utf8_lossy(&body), "<Key>")),
        _ if first.contains("list-type=") => ("LIST", after(&first, "prefix=")),
        verb => (verb, after(&first, "/bucket/")),
    };
    let (verb, key, digests) = (verb.into(), key.unwrap_or_default(), "etag: \"0\"\r\n".into());
    let page = after(&first, "continuation-token=").map_or(0, |it| it.parse().unwrap());
    Ok(Some(Request { verb, key, page, headers, body, digests }))
}
