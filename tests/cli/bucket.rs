//! A stand-in for an S3-style store, on loopback: one bucket in memory, with put, get and list.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use ring::digest::{SHA256, digest};

const KEY_ID: &str = "the-tests-key";
/// Every so many requests, one is turned down as a busy store would.
const BUSY_EVERY: usize = 5;

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Vec<u8>>,
    requests: usize,
    ignores_next: bool,
    cuts_listings: bool,
    has_cut: bool,
    /// What takes the place of the next listings of moments.
    false_pages: Vec<&'static str>,
    refusals: Vec<&'static str>,
    read_refusals: BTreeMap<String, &'static str>,
    authorization: String,
}

/// Its name is `ledger`.
pub struct Bucket {
    pub endpoint: String,
    state: Arc<Mutex<State>>,
    puts: Arc<Gate>,
}

#[derive(Default)]
struct Gate {
    closed: Mutex<()>,
    arrivals: AtomicUsize,
}

struct Request {
    method: String,
    target: String,
    headers: BTreeMap<String, String>,
    body: Vec<u8>,
}

/// The status, further headers, and the body.
type Response = (u16, String, Vec<u8>);

impl Bucket {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let bucket = Self { endpoint, state: Arc::default(), puts: Arc::default() };
        let (state, puts) = (bucket.state.clone(), bucket.puts.clone());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (state, puts) = (state.clone(), puts.clone());
                std::thread::spawn(move || serve(&stream, &state, &puts));
            }
        });
        bucket
    }

    /// Points a command at this store, with credentials that it accepts.
    pub fn offer_to<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env("AWS_ENDPOINT_URL", &self.endpoint).env("NO_PROXY", "127.0.0.1");
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", "the tests' key")
    }

    /// Keeps puts waiting until the result is dropped.
    pub fn stall_puts(&self) -> impl Drop {
        self.puts.closed.lock()
    }

    /// Never answers the next request, and keeps its connection open.
    pub fn ignore_a_request(&self) {
        self.state.lock().ignores_next = true;
    }

    /// From now on, closes the connection in the middle of every other listing.
    pub fn cut_listings(&self) {
        self.state.lock().cuts_listings = true;
    }

    /// Answers the next listings of an hour's moments with 200, and these.
    pub fn list_moments_as(&self, pages: &[&'static str]) {
        self.state.lock().false_pages.extend(pages);
    }

    /// Answers the next puts with these codes.
    pub fn refuse_puts(&self, codes: &[&'static str]) {
        self.state.lock().refusals.extend(codes);
    }

    /// Answers the next read of each object with this code, as a bad request.
    pub fn refuse_reads(&self, code: &'static str) {
        let state = &mut *self.state.lock();
        state.read_refusals.extend(state.objects.keys().map(|name| (name.clone(), code)));
    }

    /// Adds the empty object with which a console shows a new folder.
    pub fn mark_folder(&self, name: &str) {
        self.state.lock().objects.insert(format!("{name}/"), Vec::new());
    }

    pub fn remove_all(&self, containing: &str) {
        self.state.lock().objects.retain(|name, _| !name.contains(containing));
    }

    pub fn last_authorization(&self) -> String {
        self.state.lock().authorization.clone()
    }

    pub fn puts(&self) -> usize {
        self.puts.arrivals.load(SeqCst)
    }

    pub fn requests(&self) -> usize {
        self.state.lock().requests
    }

    pub fn names(&self) -> Vec<String> {
        self.state.lock().objects.keys().cloned().collect()
    }
}

fn serve(mut stream: &TcpStream, state: &Mutex<State>, puts: &Gate) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let request = read_request(&mut reader)?;
        if std::mem::take(&mut state.lock().ignores_next) {
            continue;
        }
        if request.method == "PUT" {
            puts.arrivals.fetch_add(1, SeqCst);
            drop(puts.closed.lock());
        }
        let (status, headers, body) = state.lock().answer(request);
        let head = format!(
            "HTTP/1.1 {status} Status\r\nContent-Length: {}\r\nETag: \"0\"\r\n{headers}\r\n",
            body.len()
        );
        if state.lock().cuts(&body) {
            return stream.write_all(&[head.as_bytes(), &body[..body.len() / 2]].concat());
        }
        stream.write_all(&[head.into_bytes(), body].concat())?;
    }
}

fn read_request(reader: &mut BufReader<&TcpStream>) -> io::Result<Request> {
    let mut lines = reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let first = lines.next().ok_or(io::ErrorKind::UnexpectedEof)?;
    let header = |line: String| line.split_once(": ").map(|(k, v)| (k.to_lowercase(), v.into()));
    let headers: BTreeMap<String, String> = lines.filter_map(header).collect();
    let mut body = vec![0; headers.get("content-length").map_or(0, |text| text.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let mut words = first.split(' ').map(String::from);
    Ok(Request { method: words.next().unwrap(), target: words.next().unwrap(), headers, body })
}

fn failure(status: u16, code: &str) -> Response {
    let body = format!("<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code></Error>");
    (status, String::new(), body.into())
}

impl State {
    fn answer(&mut self, Request { method, target, headers, body }: Request) -> Response {
        self.requests += 1;
        self.authorization.clone_from(&headers["authorization"]);
        let (path, query) = target.split_once('?').unwrap_or((&target, ""));
        if !headers["authorization"].contains(&format!("Credential={KEY_ID}/")) {
            return failure(403, "InvalidAccessKeyId");
        } else if self.requests.is_multiple_of(BUSY_EVERY) {
            return failure(503, "SlowDown");
        }
        match (method.as_str(), path.strip_prefix("/ledger/")) {
            ("GET", _) if query.contains("moments%2F0") && !self.false_pages.is_empty() => {
                (200, String::new(), self.false_pages.remove(0).into())
            }
            ("GET", _) if path == "/ledger" => self.list(query),
            ("GET", Some(name)) => match self.read_refusals.remove(name) {
                Some(code) => failure(400, code),
                None => self.get(name, headers.get("range")),
            },
            ("PUT", Some(name)) => {
                if let Some(code) = self.refusals.pop() {
                    return failure(if code == "OperationAborted" { 409 } else { 400 }, code);
                }
                // As in a bucket with Object Lock.
                let checksum = BASE64_STANDARD.encode(digest(&SHA256, &body));
                if headers.get("x-amz-checksum-sha256") != Some(&checksum) {
                    return failure(400, "BadDigest");
                }
                self.objects.insert(name.into(), body);
                (200, String::new(), Vec::new())
            }
            _ => failure(404, "NoSuchBucket"),
        }
    }

    fn cuts(&mut self, body: &[u8]) -> bool {
        let may_cut = self.cuts_listings && body.starts_with(b"<ListBucketResult>");
        self.has_cut ^= may_cut;
        may_cut && self.has_cut
    }

    fn get(&self, name: &str, range: Option<&String>) -> Response {
        let Some(object) = self.objects.get(name) else { return failure(404, "NoSuchKey") };
        match range.and_then(|range| range.strip_prefix("bytes=")?.split_once('-')) {
            None => (200, String::new(), object.clone()),
            Some((first, last)) => {
                let header = format!("Content-Range: bytes {first}-{last}/{}\r\n", object.len());
                (206, header, object[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        }
    }

    fn list(&self, query: &str) -> Response {
        let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix=")).unwrap_or("");
        let prefix = percent_decode_str(prefix).decode_utf8().unwrap();
        let matching = self.objects.iter().filter(|(name, _)| name.starts_with(&*prefix));
        let has_delimiter = query.split('&').any(|pair| pair.starts_with("delimiter="));
        let entries = matching.map(|(name, object)| {
            if has_delimiter && let Some((folder, _)) = name[prefix.len()..].split_once('/') {
                return format!(
                    "<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                );
            }
            format!(
                "<Contents><Key>{name}</Key><Size>{}</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
                object.len()
            )
        });
        let entries = BTreeSet::from_iter(entries);
        let list = format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries));
        (200, String::new(), list.into())
    }
}
