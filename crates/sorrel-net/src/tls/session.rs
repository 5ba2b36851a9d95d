//! One TLS connection on the unbuffered API of rustls, over any nonblocking stream.
//!
//! Records pass through buffers that a thread's connections share. A connection keeps only an
//! incomplete record, and what its stream has not accepted.

use std::io::{self, Read, Write};

use bytes::{Buf, BytesMut};
use rustls::CommonState;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};

/// The most bytes of one read, and the most plaintext of one write.
const CHUNK_BYTES: usize = 128 << 10;

/// Bounds an incomplete record or handshake message, and the overhead of a chunk's records.
const MARGIN_BYTES: usize = 64 << 10;

/// The scratch space of one thread.
pub struct TlsBuffers(Box<[u8]>);

pub(super) enum Connection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
    /// A proxy has terminated TLS.
    Plain,
}

pub(super) struct Session {
    connection: Connection,
    /// rustls may have changed these bytes, and refers to them by offset.
    incomplete_input: Vec<u8>,
    unsent: BytesMut,
    written_bytes: u64,
    is_input_closed: bool,
    /// rustls must not be called after an error.
    has_failed: bool,
}

/// What to do once the input is used up.
enum Output<'a> {
    None,
    Data(&'a [u8], &'a mut [u8]),
    CloseNotify(&'a mut [u8]),
}

enum Progress {
    Continue,
    PeerClosed,
    /// With the length of the records for [`Output`].
    Done(usize),
}

impl Default for TlsBuffers {
    fn default() -> Self {
        Self(vec![0; CHUNK_BYTES + MARGIN_BYTES].into())
    }
}

impl Session {
    pub fn new(connection: Connection) -> io::Result<Self> {
        let mut session = Self {
            connection,
            incomplete_input: Vec::new(),
            unsent: BytesMut::new(),
            written_bytes: 0,
            is_input_closed: false,
            has_failed: false,
        };
        session.process_records(&mut [], &mut BytesMut::new(), Output::None)?;
        Ok(session)
    }

    pub fn get_state(&self) -> &CommonState {
        match &self.connection {
            Connection::Client(connection) => connection,
            Connection::Server(connection) => connection,
            Connection::Plain => {
                unreachable!("a plain connection has no handshake and no TLS error")
            }
        }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn has_incomplete_input(&self) -> bool {
        !self.incomplete_input.is_empty()
    }

    /// Reads once, and appends to `plaintext`. Returns the bytes read, and whether more may be readable.
    ///
    /// The end of the input is an error of the kind `UnexpectedEof`, after the last plaintext.
    pub fn receive(
        &mut self,
        mut stream: impl Read + Write,
        buffers: &mut TlsBuffers,
        plaintext: &mut BytesMut,
    ) -> io::Result<(usize, bool)> {
        let offset = self.incomplete_input.len();
        let read_bytes = match self.is_input_closed {
            true => 0,
            false => stream.read(&mut buffers.0[offset..offset + CHUNK_BYTES])?,
        };
        if read_bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let input = &mut buffers.0[..offset + read_bytes];
        input[..offset].copy_from_slice(&self.incomplete_input);
        plaintext.reserve(input.len());
        let result = self.process_records(input, plaintext, Output::None);
        // That includes the alert for an error. A failed write recurs, and must not cost the plaintext.
        let _ = self.flush(&mut stream);
        let remainder = &input[result?.0..];
        if remainder.len() > MARGIN_BYTES {
            let message = format!("a TLS message exceeds max_bytes={MARGIN_BYTES}");
            return Err(self.fail(message));
        }
        self.incomplete_input = remainder.to_vec();
        Ok((
            read_bytes,
            read_bytes == CHUNK_BYTES || self.is_input_closed,
        ))
    }

    /// Encrypts `plaintext`, and writes as much as `stream` accepts.
    pub fn send(
        &mut self,
        mut stream: impl Write,
        buffers: &mut TlsBuffers,
        plaintext: &[u8],
    ) -> io::Result<()> {
        plaintext.chunks(CHUNK_BYTES).try_for_each(|chunk| {
            let record_bytes = self.encrypt_output(Output::Data(chunk, &mut buffers.0))?;
            self.write_records(&mut stream, &buffers.0[..record_bytes])
        })
    }

    pub fn send_close_notify(
        &mut self,
        stream: impl Write,
        buffers: &mut TlsBuffers,
    ) -> io::Result<()> {
        let record_bytes = self.encrypt_output(Output::CloseNotify(&mut buffers.0))?;
        self.write_records(stream, &buffers.0[..record_bytes])
    }

    /// Writes as much as `stream` accepts. Returns whether nothing is left.
    pub fn flush(&mut self, stream: impl Write) -> io::Result<bool> {
        if !self.unsent.is_empty() {
            let written_bytes = write_available(stream, &self.unsent)?;
            self.written_bytes += written_bytes as u64;
            self.unsent.advance(written_bytes);
            if self.unsent.is_empty() {
                self.unsent = BytesMut::new();
            }
        }
        Ok(self.unsent.is_empty())
    }

    fn write_records(&mut self, stream: impl Write, records: &[u8]) -> io::Result<()> {
        if !self.unsent.is_empty() {
            self.unsent.extend_from_slice(records);
            return self.flush(stream).map(drop);
        }
        let written_bytes = write_available(stream, records)?;
        self.written_bytes += written_bytes as u64;
        self.unsent.extend_from_slice(&records[written_bytes..]);
        Ok(())
    }

    fn encrypt_output(&mut self, output: Output<'_>) -> io::Result<usize> {
        // It has no complete record, so it yields no plaintext.
        let mut input = std::mem::take(&mut self.incomplete_input);
        let (used_bytes, record_bytes) =
            self.process_records(&mut input, &mut BytesMut::new(), output)?;
        input.drain(..used_bytes);
        self.incomplete_input = input;
        Ok(record_bytes)
    }

    /// Returns the used bytes of `input`, and the length of the records for `output`.
    fn process_records(
        &mut self,
        input: &mut [u8],
        plaintext: &mut BytesMut,
        mut output: Output<'_>,
    ) -> io::Result<(usize, usize)> {
        if self.has_failed {
            return Err(io::ErrorKind::NotConnected.into());
        }
        let mut used_bytes = 0;
        loop {
            match self.run_step(&mut input[used_bytes..], plaintext, &mut output) {
                Ok((discard, Progress::Done(record_bytes))) => {
                    return Ok((used_bytes + discard, record_bytes));
                }
                Ok((discard, progress)) => {
                    used_bytes += discard;
                    self.is_input_closed |= matches!(progress, Progress::PeerClosed);
                }
                Err(error) => {
                    self.has_failed = true;
                    while self.get_state().wants_write()
                        && self.run_step(&mut [], plaintext, &mut Output::None).is_ok()
                    {
                    }
                    return Err(error);
                }
            }
        }
    }

    fn run_step(
        &mut self,
        input: &mut [u8],
        plaintext: &mut BytesMut,
        output: &mut Output<'_>,
    ) -> io::Result<(usize, Progress)> {
        let unsent = &mut self.unsent;
        match &mut self.connection {
            Connection::Client(client) => {
                handle_status(client.process_tls_records(input), plaintext, unsent, output)
            }
            Connection::Server(server) => {
                handle_status(server.process_tls_records(input), plaintext, unsent, output)
            }
            Connection::Plain => {
                plaintext.extend_from_slice(input);
                let byte_count = match output {
                    Output::Data(data, records) => (&mut **records).write(data)?,
                    Output::None | Output::CloseNotify(_) => 0,
                };
                Ok((input.len(), Progress::Done(byte_count)))
            }
        }
    }

    fn fail(&mut self, message: String) -> io::Error {
        self.has_failed = true;
        io::Error::new(io::ErrorKind::InvalidData, message)
    }
}

/// Returns the bytes to discard from the input, and what follows.
fn handle_status<Data>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<'_, '_, Data>,
    plaintext: &mut BytesMut,
    unsent: &mut BytesMut,
    output: &mut Output<'_>,
) -> io::Result<(usize, Progress)> {
    let convert_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
    let progress = match state.map_err(convert_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record.map_err(convert_error)?;
                plaintext.extend_from_slice(record.payload);
                discard += record.discard;
            }
            Progress::Continue
        }
        ConnectionState::EncodeTlsData(mut data) => {
            append_encoding(&mut data, unsent)?;
            Progress::Continue
        }
        ConnectionState::TransmitTlsData(data) => {
            // Later records queue behind `unsent`.
            data.done();
            Progress::Continue
        }
        ConnectionState::PeerClosed => Progress::PeerClosed,
        ConnectionState::WriteTraffic(mut traffic) => {
            let result = match output {
                Output::None => Ok(0),
                Output::Data(data, records) => traffic.encrypt(data, records),
                Output::CloseNotify(records) => traffic.queue_close_notify(records),
            };
            Progress::Done(result.map_err(io::Error::other)?)
        }
        ConnectionState::BlockedHandshake | ConnectionState::Closed
            if !matches!(output, Output::Data(..)) =>
        {
            Progress::Done(0)
        }
        _ => return Err(io::ErrorKind::NotConnected.into()),
    };
    Ok((discard, progress))
}

fn append_encoding<Data>(
    data: &mut EncodeTlsData<'_, Data>,
    unsent: &mut BytesMut,
) -> io::Result<()> {
    let offset = unsent.len();
    if let Err(EncodeError::InsufficientSize(error)) = data.encode(&mut []) {
        unsent.resize(offset + error.required_size, 0);
        data.encode(&mut unsent[offset..])
            .map_err(io::Error::other)?;
    }
    Ok(())
}

/// Writes until `stream` blocks. Only that guarantees a later edge.
fn write_available(mut stream: impl Write, bytes: &[u8]) -> io::Result<usize> {
    let mut written_bytes = 0;
    while written_bytes < bytes.len() {
        match stream.write(&bytes[written_bytes..]) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => written_bytes += byte_count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written_bytes)
}
