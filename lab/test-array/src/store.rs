//! The folder of volumes.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tandem_protocol::ArrayError;

use crate::ServerError;
use crate::volume::Volume;
use tandem_array::VolumeInfo;
use tandem_array::is_volume_name;

pub(crate) struct Store {
    dir: PathBuf,
    /// Locked, because two arrays would each keep a fence of their own in memory.
    lock: File,
    /// Only volumes whose file has existed, so that callers cannot fill it with made-up names.
    volumes: Mutex<HashMap<String, Arc<Volume>>>,
}

impl Store {
    pub(crate) fn open(dir: PathBuf) -> Result<Self, ServerError> {
        let failed = |source| ServerError::Dir { dir: dir.clone(), source };
        let lock = fs::create_dir_all(&dir).and_then(|()| File::open(&dir)).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { dir, lock, volumes: Mutex::default() }),
            Err(TryLockError::WouldBlock) => Err(ServerError::InUse(dir)),
            Err(TryLockError::Error(source)) => Err(failed(source)),
        }
    }

    pub(crate) fn volume(&self, name: &str) -> Result<Arc<Volume>, ArrayError> {
        if let Some(volume) = self.volumes.lock().get(name) {
            return Ok(volume.clone());
        }
        let path = self.path(name)?;
        if !path.exists() {
            let dir = self.dir.display();
            return Err(ArrayError::Broken(format!("the array has no {name}.raw in {dir}")));
        }
        let mut volumes = self.volumes.lock();
        let number = volumes.len();
        let new = || Arc::new(Volume::new(path, number));
        Ok(volumes.entry(name.to_owned()).or_insert_with(new).clone())
    }

    pub(crate) fn inspect(&self, name: &str) -> Result<VolumeInfo, ArrayError> {
        self.volume(name)?.inspect()
    }

    pub(crate) fn create(&self, name: &str, size_bytes: u64) -> Result<VolumeInfo, ArrayError> {
        let failed = |error| ArrayError::Broken(format!("cannot create {name}.raw: {error}"));
        let is_new = match File::create_new(self.path(name)?) {
            Ok(_) => true,
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => false,
            Err(error) => return Err(failed(error)),
        };
        let info = self.volume(name)?.size_blank(size_bytes, is_new)?;
        self.lock.sync_all().map_err(failed)?;
        Ok(info)
    }

    fn path(&self, name: &str) -> Result<PathBuf, ArrayError> {
        is_volume_name(name)
            .then(|| self.dir.join(format!("{name}.raw")))
            .ok_or_else(|| ArrayError::Broken("that is not a volume's name".into()))
    }
}
