//! Copies of the offers' files, on a disk that outlasts a reboot. A thread of their own writes them,
//! because a data thread must not wait for that disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

/// A copy's path, and its new text or `None` if it is to go.
type Change = (PathBuf, Option<Vec<u8>>);

pub struct Copies {
    dir: PathBuf,
    changes: Sender<Change>,
    #[cfg_attr(not(test), expect(dead_code, reason = "the daemon never waits for it"))]
    thread: JoinHandle<()>,
}

impl Copies {
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let (directory, (changes, queue)) = (File::open(dir)?, mpsc::channel::<Change>());
        let run = move || {
            for (path, text) in queue {
                if let Err(error) = apply(&path, text).and_then(|()| directory.sync_all()) {
                    tracing::warn!(?path, %error, "cannot keep an offer's time through a reboot");
                }
            }
        };
        let thread = thread::Builder::new().name("offers".into()).spawn(run)?;
        Ok(Self { dir: dir.to_owned(), changes, thread })
    }

    pub fn write(&self, original: &Path, text: Vec<u8>) {
        self.send(original, Some(text));
    }

    pub fn remove(&self, original: &Path) {
        self.send(original, None);
    }

    fn send(&self, original: &Path, text: Option<Vec<u8>>) {
        let path = self.dir.join(original.file_name().expect("an offer's path names a file"));
        self.changes.send((path, text)).expect("the thread outlives its sender");
    }

    /// Waits until every change has been made.
    #[cfg(test)]
    pub fn finish(self) {
        drop(self.changes);
        self.thread.join().unwrap();
    }
}

fn apply(path: &Path, text: Option<Vec<u8>>) -> io::Result<()> {
    match text {
        // Every start notes its offers again, and a power cut must not then tear a good copy.
        Some(text) if fs::read(path).is_ok_and(|present| present == text) => Ok(()),
        Some(text) => super::replace(path, &text)?.sync_all(),
        None => match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        },
    }
}
