//! Writes a node's audit log, as one JSON object a line.
//!
//! A thread of its own writes. If it falls behind, the sessions that add entries wait, unless the disk has
//! stalled. Each has added its entry by then, so no fixed room is enough for a disk that works. Entries that
//! find no room, or that can't be written, are counted, and a later line says how many were lost.

use std::collections::VecDeque;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use baton_model::heap;
use baton_node::{AuditEntry, AuditLog, AuditSink};
use serde_json::{Value, json};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};

/// How much may wait for a disk that has stalled.
const MOST_BYTES: usize = 64 << 20;
/// Even the most sessions' entries of this length are little more.
const SHORT_BYTES: usize = 4 << 10;
/// From so much on, sessions wait.
const BEHIND_BYTES: usize = 2 << 20;
/// About the most in one write, so that a long one means a stall.
const PIECE_BYTES: usize = 1 << 20;
/// They wait for no write that has taken longer.
const STALL: Duration = Duration::from_secs(2);
/// Between two writes, so that a busy node makes few of them.
const PAUSE: Duration = Duration::from_millis(10);
/// How long a node that stops waits for its last entries.
const PATIENCE: Duration = Duration::from_secs(5);

/// Dropping it writes out what is waiting.
pub struct AuditFile(Arc<Queue>);

#[derive(Default)]
struct Queue {
    node: u16,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Each has whole lines.
    pieces: VecDeque<Vec<u8>>,
    bytes: usize,
    lost: usize,
    writing_since: Option<Instant>,
}

impl State {
    fn has_stalled(&self) -> bool {
        self.writing_since.is_some_and(|it| it.elapsed() >= STALL)
    }
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(0o600).open(path)
}

impl AuditFile {
    pub fn open(path: PathBuf, node: u16) -> Result<Self> {
        let file = open(&path).with_context(|| format!("cannot write {}", path.display()))?;
        let queue = Arc::new(Queue { node, ..Queue::default() });
        let own = queue.clone();
        std::thread::Builder::new().name("audit".into()).spawn(move || own.drain(&path, file))?;
        Ok(Self(queue))
    }

    pub fn log(&self) -> AuditLog {
        AuditLog(self.0.clone())
    }
}

impl AuditSink for Queue {
    fn write(&self, entry: &AuditEntry<'_>) {
        self.add(&self.line(json!(entry)));
    }

    fn is_behind(&self) -> bool {
        let state = self.lock();
        state.bytes > BEHIND_BYTES && !state.has_stalled()
    }
}

impl Drop for AuditFile {
    fn drop(&mut self) {
        let is_busy = |state: &mut State| state.writing_since.is_some() || state.bytes > 0;
        drop(self.0.changed.wait_timeout_while(self.0.lock(), PATIENCE, is_busy));
    }
}

impl Queue {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under it")
    }

    fn line(&self, mut entry: Value) -> Vec<u8> {
        let (fields, mut time) = (entry.as_object_mut().expect("it is an object"), String::new());
        SystemTime.format_time(&mut Writer::new(&mut time)).expect("a string takes any text");
        fields.retain(|_, value| !value.is_null());
        fields.extend([("time".into(), time.into()), ("node".into(), self.node.into())]);
        format!("{entry}\n").into_bytes()
    }

    fn add(&self, line: &[u8]) {
        let mut state = self.lock();
        // A node that is short of memory gives up long entries first.
        let is_too_long = || line.len() > SHORT_BYTES && !heap::has_room(PIECE_BYTES);
        if state.bytes > MOST_BYTES && (state.has_stalled() || is_too_long()) {
            state.lost += 1;
            return;
        } else if state.bytes == 0 {
            self.changed.notify_all();
        }
        state.bytes += line.len();
        match state.pieces.back_mut().filter(|it| it.len() + line.len() <= PIECE_BYTES) {
            Some(piece) => piece.extend(line),
            None => state.pieces.push_back(line.to_vec()),
        }
    }

    fn drain(&self, path: &Path, mut file: File) {
        let mut has_failed = false;
        loop {
            let waited = self.changed.wait_while(self.lock(), |it| it.bytes == 0 && it.lost == 0);
            let mut state = waited.expect("nothing panics under it");
            let mut lines = state.pieces.pop_front().unwrap_or_default();
            let lost = std::mem::take(&mut state.lost);
            state.bytes -= lines.len();
            state.writing_since = Some(Instant::now());
            drop(state);
            let count = lines.iter().filter(|byte| **byte == b'\n').count();
            if lost > 0 {
                lines.extend(self.line(json!({ "event": "lost", "count": lost })));
            }
            let written = append(path, &mut file, &lines);
            if let Err(error) = &written
                && !has_failed
            {
                tracing::error!(%error, path = %path.display(), "cannot write the audit log");
            }
            has_failed = written.is_err();
            let mut state = self.lock();
            state.lost += if has_failed { lost + count } else { 0 };
            state.writing_since = None;
            let may_pause = state.pieces.len() <= 1;
            drop(state);
            self.changed.notify_all();
            if may_pause {
                std::thread::sleep(PAUSE);
            }
        }
    }
}

/// Opens the path anew if the file has been rotated away. A failure leaves no part of a line in a file.
fn append(path: &Path, file: &mut File, lines: &[u8]) -> io::Result<()> {
    let identity = |it: &std::fs::Metadata| (it.dev(), it.ino());
    if path.metadata().ok().as_ref().map(identity) != Some(identity(&file.metadata()?)) {
        *file = open(path)?;
    }
    let before = file.metadata()?;
    if !before.is_file() {
        return file.write_all(lines);
    }
    file.write_all(lines).inspect_err(|_| _ = file.set_len(before.len()))?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entries(path: &Path) -> Vec<Value> {
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn sessions_wait_for_a_disk_that_is_behind_but_not_for_one_that_has_stalled() {
        let queue = Queue::default();
        queue.add(&vec![b' '; BEHIND_BYTES]);
        assert!(!queue.is_behind());
        queue.add(b"\n");
        assert!(queue.is_behind());
        queue.lock().writing_since = Some(Instant::now() - STALL);
        assert!(!queue.is_behind());
    }

    #[test]
    fn only_a_disk_that_has_stalled_loses_what_many_sessions_add_at_once() {
        let (queue, line) = (Queue::default(), vec![b' '; 100_000]);
        (0..1000).for_each(|_| queue.add(&line));
        assert_eq!(queue.lock().lost, 0);
        assert!(queue.lock().pieces.iter().all(|piece| piece.len() <= PIECE_BYTES));
        queue.lock().writing_since = Some(Instant::now() - STALL);
        queue.add(b"\n");
        assert_eq!(queue.lock().lost, 1);
    }

    #[test]
    fn it_follows_a_rotation_and_counts_what_it_could_not_write() {
        let top = tempfile::tempdir().unwrap();
        let [folder, moved] = ["logs", "moved"].map(|name| top.path().join(name));
        std::fs::create_dir(&folder).unwrap();
        let audit = AuditFile::open(folder.join("audit"), 7).unwrap();
        let write = |user| {
            audit.0.write(&AuditEntry { event: "login", user: Some(user), ..Default::default() });
            drop(AuditFile(audit.0.clone()));
        };
        write("line\nbreak");
        std::fs::rename(&folder, &moved).unwrap();
        write("unseen");
        std::fs::create_dir(&folder).unwrap();
        write("later");
        let [first] = &entries(&moved.join("audit"))[..] else { panic!("not just one entry") };
        assert_eq!((&first["user"], &first["node"]), (&json!("line\nbreak"), &json!(7)));
        let later = entries(&folder.join("audit"));
        assert!(later.iter().any(|it| it["event"] == "lost" && it["count"] == 1), "{later:?}");
        assert!(later.iter().any(|it| it["user"] == "later"), "{later:?}");
    }
}
