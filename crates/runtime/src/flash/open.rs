//! Opening flash: claim it, then recognise it or format it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tandem_log::{FlashId, HostId};

use super::format;
use super::superblock::{MIN_FLASH_BYTES, Superblock, length};
use crate::FlashSettings;

/// A daemon that was just killed keeps its claim until its last write has landed.
const CLAIM_PATIENCE: Duration = Duration::from_secs(3);

/// Why flash cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum FlashError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("another process is using it, or it is mounted: stop that first")]
    InUse,
    #[error(
        "it holds data but no intact Tandem superblock: check the path; to discard the data, \
         delete the file or zero the device's first and last MiB"
    )]
    Foreign,
    #[error("it is not formatted: a host formats it when it first starts")]
    Blank,
    #[error("it belongs to host {0}: check the path, or start this daemon as {0}")]
    OtherHost(HostId),
    #[error("its format is version {0}, which this program does not know: upgrade Tandem")]
    UnknownVersion(u32),
    #[error("it was formatted with sectors of {0} bytes: set the sector size to that")]
    OtherSectorSize(u64),
    #[error("sectors of {0} bytes will not do: use 512 or 4096, and no less than the device's")]
    BadSectorSize(u64),
    #[error("{0} bytes are too few to format: set a flash size of 4M or more")]
    TooSmall(u64),
    #[error("the device has {length} bytes, not {size_bytes}: check the path and the flash size")]
    DeviceTooSmall { length: u64, size_bytes: u64 },
    #[error("cannot allocate {size_bytes} bytes: {error}; make room, or set a smaller flash size")]
    NoRoom { size_bytes: u64, error: io::Error },
}

/// Formatted flash that this process alone has open. Whoever writes to it must sync.
pub struct Medium {
    pub file: File,
    pub is_device: bool,
    pub superblock: Superblock,
}

impl Medium {
    /// Opens `host`'s flash, and formats it if it is missing or blank.
    pub fn open(host: HostId, settings: &FlashSettings) -> Result<Self, FlashError> {
        if !matches!(settings.sector_bytes, 512 | 4096) {
            return Err(FlashError::BadSectorSize(settings.sector_bytes));
        }
        let path = &settings.path;
        let is_device = fs::metadata(path).is_ok_and(|meta| meta.file_type().is_block_device());
        let file = claim(path, is_device)?;
        let superblock = match Superblock::read_copies(&file)? {
            [Some(superblock), _] | [_, Some(superblock)] => {
                check(&superblock, host, settings)?;
                restore_size(&file, is_device, superblock.size_bytes)?;
                superblock
            }
            [None, None] if format::is_blank(&file)? => clear(&file, is_device, host, settings)?,
            [None, None] if format::was_flash(&file) => salvage(&file, is_device, host, settings)?,
            [None, None] => return Err(FlashError::Foreign),
        };
        format::label(&file);
        // A host reports what it reads as durable, and the last run may have died in mid-write.
        file.sync_all()?;
        superblock.write_copies(&file)?;
        if !is_device {
            File::open(directory(&fs::canonicalize(path)?))?.sync_all()?;
        }
        Ok(Self { file, is_device, superblock })
    }
}

fn directory(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new("."))
}

fn claim(path: &Path, is_device: bool) -> Result<File, FlashError> {
    fs::create_dir_all(directory(path))?;
    // On a block device, O_EXCL also keeps out mounts and volume managers.
    let flags = if is_device { libc::O_EXCL } else { libc::O_CREAT };
    let started = Instant::now();
    while started.elapsed() < CLAIM_PATIENCE {
        match File::options().read(true).write(true).mode(0o600).custom_flags(flags).open(path) {
            Ok(file) => match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error.into()),
            },
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
            Err(error) => return Err(error.into()),
        }
        sleep(Duration::from_millis(10));
    }
    Err(FlashError::InUse)
}

fn check(found: &Superblock, host: HostId, settings: &FlashSettings) -> Result<(), FlashError> {
    if found.host != host {
        return Err(FlashError::OtherHost(found.host));
    }
    if found.geometry.sector_bytes != settings.sector_bytes {
        return Err(FlashError::OtherSectorSize(found.geometry.sector_bytes));
    }
    if settings.size_bytes.is_some_and(|size_bytes| size_bytes != found.size_bytes) {
        tracing::warn!(found.size_bytes, "flash keeps the size that it was formatted with");
    }
    Ok(())
}

/// A file that was copied back may be sparse, or cut short. To the protocol the missing part is
/// like an older copy: it asks other hosts for the records that it does not find.
fn restore_size(file: &File, is_device: bool, size_bytes: u64) -> Result<(), FlashError> {
    let length = length(file)?;
    if is_device {
        return fit_device(length, size_bytes);
    }
    if length < size_bytes {
        tracing::warn!(length, size_bytes, "the flash file was cut short");
        file.set_len(size_bytes)?;
    }
    if let Err(error) = format::allocate(file, size_bytes) {
        tracing::warn!(%error, "cannot reserve the flash file's space, so writes to it may fail");
    }
    Ok(())
}

fn fit_device(length: u64, size_bytes: u64) -> Result<(), FlashError> {
    if length < size_bytes {
        return Err(FlashError::DeviceTooSmall { length, size_bytes });
    }
    Ok(())
}

fn new_superblock(
    file: &File,
    host: HostId,
    settings: &FlashSettings,
) -> Result<Superblock, FlashError> {
    let size_bytes = settings.size_bytes.unwrap_or(length(file)?);
    if size_bytes < MIN_FLASH_BYTES {
        return Err(FlashError::TooSmall(size_bytes));
    }
    Ok(Superblock::new(FlashId(crate::random()?), host, size_bytes, settings.sector_bytes))
}

/// Flash that has lost both superblocks comes back as new flash, so no takeover counts on it.
/// Its records stay, because each proves itself, and one may be the last copy.
fn salvage(
    file: &File,
    is_device: bool,
    host: HostId,
    settings: &FlashSettings,
) -> Result<Superblock, FlashError> {
    let superblock = new_superblock(file, host, settings)?;
    // The label outlives a file's being overwritten with something else.
    if !format::has_a_record(file, &superblock) {
        return Err(FlashError::Foreign);
    }
    tracing::warn!(flash = %superblock.flash, "both superblocks are damaged: joining as new flash");
    restore_size(file, is_device, superblock.size_bytes)?;
    Ok(superblock)
}

fn clear(
    file: &File,
    is_device: bool,
    host: HostId,
    settings: &FlashSettings,
) -> Result<Superblock, FlashError> {
    let superblock = new_superblock(file, host, settings)?;
    let Superblock { flash, size_bytes, .. } = superblock;
    tracing::info!(path = %settings.path.display(), size_bytes, %flash, "formatting flash");
    if is_device {
        fit_device(length(file)?, size_bytes)?;
        format::clear_device(file, &superblock)?;
    } else {
        format::clear_file(file, size_bytes)?;
    }
    Ok(superblock)
}
