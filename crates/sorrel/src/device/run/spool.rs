//! Holds the sends of a device that is not added yet, so that the input can be read to its end.

use std::fs::File;
use std::io;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use sorrel_client::SendOptions;
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES};
use sorrel_wire::codec;

/// A blob with its options.
type Send = (SendOptions, Vec<u8>);

/// A queue in a file without a name. Its key stays in memory, since the device may be encrypted.
pub struct SendSpool {
    directory: PathBuf,
    file: Option<File>,
    key: AeadKey,
    /// Each entry is its length, a nonce and a ciphertext.
    read_offset: u64,
    write_offset: u64,
}

impl SendSpool {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file: None,
            key: AeadKey::new(&rand::random()),
            read_offset: 0,
            write_offset: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.read_offset == self.write_offset
    }

    /// After an error, the queue is unchanged.
    pub fn push_send(&mut self, options: &SendOptions, data: &[u8]) -> io::Result<()> {
        let mut file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        let (nonce, mut sealed): (Nonce, _) = (rand::random(), codec::encode(&(options, data)));
        sealed.extend([0; TAG_BYTES]);
        self.key.seal(nonce, &[], &mut sealed);
        let entry = [&(sealed.len() as u64).to_le_bytes()[..], &nonce, &sealed].concat();
        file.seek(SeekFrom::Start(self.write_offset))?;
        file.write_all(&entry)?;
        self.write_offset += entry.len() as u64;
        Ok(())
    }

    pub fn pop_send(&mut self) -> io::Result<Option<Send>> {
        let Some(mut file) = self.file.as_ref().filter(|_| !self.is_empty()) else {
            return Ok(None);
        };
        let mut offset = self.read_offset;
        let mut read_next = |buffer: &mut [u8]| {
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(buffer)?;
            offset += buffer.len() as u64;
            io::Result::Ok(())
        };
        let (mut length, mut nonce) = ([0; 8], [0; NONCE_BYTES]);
        read_next(&mut length)?;
        read_next(&mut nonce)?;
        let mut sealed = vec![0; u64::from_le_bytes(length).min(self.write_offset) as usize];
        read_next(&mut sealed)?;
        self.read_offset = offset;
        let plaintext = (self.key.open(nonce, &[], &mut sealed)).map_err(io::Error::other)?;
        codec::decode(plaintext).map(Some).map_err(io::Error::other)
    }
}
