//! SQLite's file system, on the files that the host has opened.
//!
//! A browser opens and deletes files only asynchronously. So the database and its two companions always
//! exist, and an empty one counts as absent.

use std::cell::Cell;
use std::io;
use std::sync::Once;

use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::{
    AccessMode, DeviceCharacteristics, LockLevel, OpenOptions, OpenRequest, OpenedFile,
    SQLiteIoMethods, SQLiteVfs, SyncOptions, VfsError, VfsErrorCode, VfsFile, VfsResult, VfsStore,
    register_vfs,
};
use wasm_bindgen::JsValue;

use super::host::{self, DatabaseFile, convert_exception};

thread_local! {
    static LAST_ERROR: Cell<Option<io::Error>> = const { Cell::new(None) };
    static HAS_WRITE_REFUSAL: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Default)]
struct FileSystem;

/// Makes it SQLite's default.
#[allow(unsafe_code, reason = "SQLite's interface for file systems is in C")]
pub(super) fn register_file_system() {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the module has one thread, and the library's default callbacks agree on their layouts.
        let registration = unsafe { register_vfs::<FileSystem, FileSystem>("host", (), true) };
        registration.expect("the name is unused").into_raw();
    });
}

/// Returns the host's last exception, which SQLite's errors omit.
pub fn take_last_error() -> io::Error {
    LAST_ERROR.take().unwrap_or(io::ErrorKind::Other.into())
}

/// Returns whether a write has failed for lack of space since the last call. A browser has no other sign of that.
pub fn take_write_refusal() -> bool {
    HAS_WRITE_REFUSAL.take()
}

/// Like SQLite's file system for Unix, it reports only a failed write as a full disk. So a failed flush,
/// after which the log may hold the whole commit, is always an I/O error.
fn convert_result<T>(result: Result<T, JsValue>, code: VfsErrorCode) -> VfsResult<T> {
    result.map_err(|exception| {
        let error = convert_exception(exception);
        let is_full =
            matches!(code, VfsErrorCode::IoWrite) && error.kind() == io::ErrorKind::StorageFull;
        let message = error.to_string();
        HAS_WRITE_REFUSAL.set(HAS_WRITE_REFUSAL.get() || is_full);
        LAST_ERROR.set(Some(error));
        VfsError::new(
            if is_full { VfsErrorCode::Full } else { code },
            message.into(),
        )
    })
}

impl VfsFile for DatabaseFile {
    /// It is SQLite's default on Unix and Windows. Without it, a commit ends with padding after its flush,
    /// and later reads that padding, which the host's write buffer may have failed to store.
    fn device_characteristics(&self) -> DeviceCharacteristics {
        DeviceCharacteristics::POWERSAFE_OVERWRITE
    }

    fn read(&mut self, buffer: &mut [u8], offset: u64) -> VfsResult<usize> {
        convert_result(self.read_at(buffer, offset as f64), VfsErrorCode::IoRead)
    }

    fn write(&mut self, buffer: &[u8], offset: u64) -> VfsResult<()> {
        match convert_result(self.write_at(buffer, offset as f64), VfsErrorCode::IoWrite)? {
            written_bytes if written_bytes == buffer.len() => Ok(()),
            _ => Err(VfsError::new(VfsErrorCode::Full, "short write".into())),
        }
    }

    fn truncate(&mut self, size_bytes: u64) -> VfsResult<()> {
        convert_result(self.set_size(size_bytes as f64), VfsErrorCode::IoTruncate)
    }

    fn sync(&mut self, _options: SyncOptions) -> VfsResult<()> {
        convert_result(self.apply_writes(), VfsErrorCode::IoWrite)?;
        convert_result(self.flush(), VfsErrorCode::IoSync)
    }

    fn size(&self) -> VfsResult<u64> {
        convert_result(self.get_size(), VfsErrorCode::IoStat).map(|size_bytes| size_bytes as u64)
    }

    fn lock(&mut self, _level: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn unlock(&mut self, _level: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn check_reserved_lock(&self) -> VfsResult<bool> {
        Ok(false)
    }
}

impl VfsStore for FileSystem {
    type File = DatabaseFile;
    type AppData = ();

    fn open_file((): &(), request: OpenRequest<'_>) -> VfsResult<OpenedFile<DatabaseFile>> {
        let name = request.filename.map_or("", |name| name.path());
        let file = convert_result(host::get_database_file(name), VfsErrorCode::CantOpen)?;
        let access = request.options.access();
        Ok(OpenedFile { file, access })
    }

    fn close_file((): &(), _: Option<&str>, _: DatabaseFile, _: OpenOptions) -> VfsResult<()> {
        Ok(())
    }

    fn access((): &(), name: &str, _mode: AccessMode) -> VfsResult<bool> {
        let size_bytes = host::get_database_file(name).and_then(|file| file.get_size());
        Ok(convert_result(size_bytes, VfsErrorCode::IoAccess)? > 0.0)
    }

    fn full_pathname((): &(), name: &str) -> VfsResult<String> {
        Ok(name.to_owned())
    }

    fn delete_file((): &(), name: &str, _should_sync_directory: bool) -> VfsResult<()> {
        let result = host::get_database_file(name)
            .and_then(|file| file.set_size(0.0).and_then(|()| file.flush()));
        convert_result(result, VfsErrorCode::IoDelete)
    }
}

impl SQLiteIoMethods for FileSystem {
    type Store = Self;
}

impl SQLiteVfs<Self> for FileSystem {
    type Os = WasmOsCallback;

    fn os((): &()) -> &WasmOsCallback {
        &WasmOsCallback
    }
}
