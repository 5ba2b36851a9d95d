//! SQLite's file system, on the files that the host has opened.
//!
//! A browser opens and deletes files only asynchronously. So the database and its two companions always
//! exist, and an empty one counts as absent.

use std::cell::Cell;
use std::sync::Once;

use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::{
    AccessMode, DeviceCharacteristics, LockLevel, OpenOptions, OpenRequest, OpenedFile,
    SQLiteIoMethods, SQLiteVfs, SyncOptions, VfsError, VfsErrorCode, VfsFile, VfsResult, VfsStore,
    register_vfs,
};
use wasm_bindgen::prelude::*;

use crate::platform::describe_exception;

/// It differs from a native device's, whose directory has other locks.
pub(in crate::storage) const DATABASE_FILE_NAME: &str = "device.db";

const WAL_FILE_NAME: &str = "device.db-wal";

#[wasm_bindgen]
extern "C" {
    /// A `DeviceFile` of the npm package.
    type HostFile;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = getFile, catch)]
    fn get_file(name: &str) -> Result<HostFile, JsValue>;

    /// Returns a text that differs in a copy of the files, if the host can tell.
    #[wasm_bindgen(js_namespace = sorrelHost, js_name = getInstanceId)]
    fn get_instance_id() -> Option<String>;

    #[wasm_bindgen(method, js_name = read, catch)]
    fn read_at(this: &HostFile, buffer: &mut [u8], offset: f64) -> Result<usize, JsValue>;

    #[wasm_bindgen(method, js_name = write, catch)]
    fn write_at(this: &HostFile, buffer: &[u8], offset: f64) -> Result<usize, JsValue>;

    #[wasm_bindgen(method, js_name = truncate, catch)]
    fn set_size(this: &HostFile, size_bytes: f64) -> Result<(), JsValue>;

    #[wasm_bindgen(method, js_name = getSize, catch)]
    fn get_size(this: &HostFile) -> Result<f64, JsValue>;

    #[wasm_bindgen(method, catch)]
    fn flush(this: &HostFile) -> Result<(), JsValue>;
}

thread_local! {
    static LAST_ERROR: Cell<Option<String>> = const { Cell::new(None) };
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

pub(super) fn compute_instance_id() -> Option<u128> {
    let hash = blake3::hash(get_instance_id()?.as_bytes());
    Some(u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
}

pub(super) fn is_wal_empty() -> bool {
    matches!(
        FileSystem::access(&(), WAL_FILE_NAME, AccessMode::Exists),
        Ok(false)
    )
}

/// Returns the host's last exception, which SQLite's errors omit.
pub(super) fn take_last_error() -> Option<String> {
    LAST_ERROR.take()
}

fn convert_result<T>(result: Result<T, JsValue>, code: VfsErrorCode) -> VfsResult<T> {
    result.map_err(|exception| {
        let message = describe_exception(&exception);
        let is_full = message.starts_with("QuotaExceededError");
        LAST_ERROR.set(Some(message.clone()));
        VfsError::new(
            if is_full { VfsErrorCode::Full } else { code },
            message.into(),
        )
    })
}

impl VfsFile for HostFile {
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
    type File = HostFile;
    type AppData = ();

    fn open_file((): &(), request: OpenRequest<'_>) -> VfsResult<OpenedFile<HostFile>> {
        let name = request.filename.map_or("", |name| name.path());
        let file = convert_result(get_file(name), VfsErrorCode::CantOpen)?;
        // SQLite recovers a commit whose worker was killed before the flush, and does not flush it.
        convert_result(file.flush(), VfsErrorCode::IoSync)?;
        let access = request.options.access();
        Ok(OpenedFile { file, access })
    }

    fn close_file((): &(), _: Option<&str>, _: HostFile, _: OpenOptions) -> VfsResult<()> {
        Ok(())
    }

    fn access((): &(), name: &str, _mode: AccessMode) -> VfsResult<bool> {
        let size_bytes = get_file(name).and_then(|file| file.get_size());
        Ok(convert_result(size_bytes, VfsErrorCode::IoAccess)? > 0.0)
    }

    fn full_pathname((): &(), name: &str) -> VfsResult<String> {
        Ok(name.to_owned())
    }

    fn delete_file((): &(), name: &str, _should_sync_directory: bool) -> VfsResult<()> {
        let result = get_file(name).and_then(|file| file.set_size(0.0).and_then(|()| file.flush()));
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
