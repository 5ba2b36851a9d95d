//! The file operations of the global `sorrelHost`. `typescript/host.ts` of the npm package describes them.

use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use wasm_bindgen::prelude::*;

use crate::platform::describe_exception;

#[wasm_bindgen]
extern "C" {
    pub type HostFile;

    /// One of SQLite's files, which are always open.
    #[wasm_bindgen(extends = HostFile)]
    pub type DatabaseFile;

    pub type HostStatus;
    pub type Volume;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = getDatabaseFile, catch)]
    pub fn get_database_file(name: &str) -> Result<DatabaseFile, JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = openFile, catch)]
    pub fn open_file(
        name: &str,
        should_create: bool,
        must_be_new: bool,
    ) -> Result<HostFile, JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = readFileSize, catch)]
    pub fn read_file_size(name: &str) -> Result<f64, JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = readStatus, catch)]
    pub fn read_status(name: &str) -> Result<HostStatus, JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = setModificationTime, catch)]
    pub fn set_modification_time(name: &str, time_ms: f64) -> Result<(), JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = removeFile, catch)]
    pub fn remove_file(name: &str) -> Result<(), JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = syncDirectory, catch)]
    pub fn sync_directory() -> Result<(), JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = readDatabaseId, catch)]
    pub fn read_database_id() -> Result<String, JsValue>;

    #[wasm_bindgen(js_namespace = sorrelHost, js_name = readVolume, catch)]
    pub fn read_volume() -> Result<Volume, JsValue>;

    #[wasm_bindgen(method, js_name = read, catch)]
    pub fn read_at(this: &HostFile, buffer: &mut [u8], offset: f64) -> Result<usize, JsValue>;

    #[wasm_bindgen(method, js_name = write, catch)]
    pub fn write_at(this: &HostFile, buffer: &[u8], offset: f64) -> Result<usize, JsValue>;

    #[wasm_bindgen(method, js_name = truncate, catch)]
    pub fn set_size(this: &HostFile, size_bytes: f64) -> Result<(), JsValue>;

    #[wasm_bindgen(method, js_name = getSize, catch)]
    pub fn get_size(this: &HostFile) -> Result<f64, JsValue>;

    #[wasm_bindgen(method, catch)]
    pub fn flush(this: &HostFile) -> Result<(), JsValue>;

    #[wasm_bindgen(method, catch)]
    pub fn close(this: &HostFile) -> Result<(), JsValue>;

    #[wasm_bindgen(method, js_name = applyWrites, catch)]
    pub fn apply_writes(this: &DatabaseFile) -> Result<(), JsValue>;

    #[wasm_bindgen(method, getter, js_name = fileIndex)]
    pub fn get_file_index(this: &HostStatus) -> f64;

    #[wasm_bindgen(method, getter, js_name = changeTimeMs)]
    pub fn get_change_time_ms(this: &HostStatus) -> f64;

    #[wasm_bindgen(method, getter, js_name = modificationTimeMs)]
    pub fn get_modification_time_ms(this: &HostStatus) -> f64;

    #[wasm_bindgen(method, getter, js_name = allocatedBytes)]
    pub fn get_allocated_bytes(this: &HostStatus) -> f64;

    #[wasm_bindgen(method, getter, js_name = freeBytes)]
    pub fn get_free_bytes(this: &Volume) -> f64;

    #[wasm_bindgen(method, getter, js_name = totalBytes)]
    pub fn get_total_bytes(this: &Volume) -> f64;

    #[wasm_bindgen(method, getter, js_name = linuxType)]
    pub fn get_linux_type(this: &Volume) -> Option<f64>;
}

pub fn get_file_name(path: &Path) -> &str {
    (path.file_name().and_then(|name| name.to_str())).unwrap_or_default()
}

/// Node sets a time with less precision than it reads one, so only whole milliseconds compare equal.
pub fn convert_time(time_ms: f64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.round() as u64)
}

pub fn convert_exception(exception: JsValue) -> io::Error {
    let message = describe_exception(&exception);
    let kind = match message.split(':').next() {
        Some("QuotaExceededError") => io::ErrorKind::StorageFull,
        Some("NotFoundError") => io::ErrorKind::NotFound,
        Some("InvalidModificationError") => io::ErrorKind::AlreadyExists,
        Some("NotSupportedError") => io::ErrorKind::Unsupported,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, message)
}
