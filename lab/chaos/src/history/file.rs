//! Histories on disk: one JSON event a line, one recorder a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use itertools::Itertools;

use super::{Event, Fact, Moment, Sink};

/// Writes a history to a new file.
pub struct Writer(BufWriter<File>);

impl Writer {
    /// Creates the file, and refuses to replace one.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path)
            .with_context(|| format!("cannot create {}: name a new file", path.display()))?;
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
        File::open(folder.unwrap_or(Path::new(".")))?.sync_all()?;
        Ok(Self(BufWriter::new(file)))
    }
}

pub(super) fn write_line(out: &mut impl Write, event: &Event) -> io::Result<()> {
    serde_json::to_writer(&mut *out, event)?;
    out.write_all(b"\n")
}

impl Sink for Writer {
    fn put(&mut self, event: Event) -> io::Result<()> {
        write_line(&mut self.0, &event)
    }

    fn secure(&mut self) -> io::Result<()> {
        self.0.flush()?;
        self.0.get_ref().sync_data()
    }
}

/// The events of several files in order of time, read as they are needed.
pub fn merged(paths: &[PathBuf]) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
    let readers: Vec<_> = paths.iter().map(|path| Reader::open(path)).try_collect()?;
    let time = |event: &Result<Event>| event.as_ref().ok().map(|event| event.at);
    Ok(readers.into_iter().kmerge_by(move |a, b| time(a) < time(b)))
}

/// Reads one file, and ends it with [`Fact::Silence`].
struct Reader {
    path: PathBuf,
    lines: io::Split<BufReader<File>>,
    last: Option<Moment>,
}

impl Reader {
    fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path: path.into(), lines: BufReader::new(file).split(b'\n'), last: None })
    }

    fn read(&mut self) -> Result<Option<Event>> {
        if let Some(line) = self.lines.next().transpose()? {
            match serde_json::from_slice::<Event>(&line) {
                Ok(event) => {
                    self.last = Some(event.at);
                    return Ok(Some(event));
                }
                // A power cut may tear the last line, but no other.
                Err(error) if self.lines.next().is_some() => return Err(error.into()),
                Err(_) => {}
            }
        }
        Ok(self.last.take().map(|at| Event { at, fact: Fact::Silence }))
    }
}

impl Iterator for Reader {
    type Item = Result<Event>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().with_context(|| format!("{} is not a history", self.path.display())).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(folder: &Path, clock: u32, times: &[u64], tail: &str) -> PathBuf {
        let path = folder.join(clock.to_string());
        let mut writer = Writer::create(&path).unwrap();
        for &ns in times {
            let event = Event { at: Moment { ns, clock }, fact: Fact::Damaged("d".into()) };
            writer.put(event).unwrap();
        }
        writer.0.write_all(tail.as_bytes()).unwrap();
        writer.secure().unwrap();
        path
    }

    #[test]
    fn files_merge_by_time_and_a_torn_last_line_is_left_out() {
        let folder = tempfile::tempdir().unwrap();
        let files =
            [history(folder.path(), 1, &[1, 5], "{\"at\":{"), history(folder.path(), 2, &[3], "")];
        let events = merged(&files).unwrap().map(Result::unwrap);
        let seen: Vec<_> = events.map(|e| (e.at.ns, e.fact == Fact::Silence)).collect();
        assert_eq!(seen, [(1, false), (3, false), (3, true), (5, false), (5, true)]);
    }

    #[test]
    fn damage_in_the_middle_of_a_file_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let files = [history(folder.path(), 1, &[1], "rubbish\nmore\n")];
        assert!(merged(&files).unwrap().any(|event| event.is_err()));
    }
}
