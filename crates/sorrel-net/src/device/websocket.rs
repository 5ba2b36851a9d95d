//! The WebSocket frames of a server (RFC 6455, section 5), without I/O.
//!
//! The libraries read into a buffer of each connection. Here a payload is copied once, into its
//! message, and an idle connection has no buffer.

use bytes::Buf;
use sorrel_wire::frame::MAX_MESSAGE_BYTES;

use super::SocketError;

/// The longest header of a server's frame.
pub const MAX_HEADER_BYTES: usize = 10;

const MASK_BYTES: usize = 4;
const MAX_CONTROL_BYTES: u64 = 125;
const FINAL_BIT: u8 = 0x80;
const MASK_BIT: u8 = 0x80;

/// Ends an endless message of empty fragments, which no rate limit would see.
const MAX_FRAMES_PER_MESSAGE: usize = MAX_MESSAGE_BYTES / 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Opcode {
    Continuation = 0,
    Text = 1,
    Binary = 2,
    Close = 8,
    Ping = 9,
    Pong = 10,
}

/// A complete input of a client.
#[derive(Debug, PartialEq, Eq)]
pub enum WebSocketInput {
    /// A binary message.
    Message(Vec<u8>),
    /// A ping, with the payload for its pong.
    Ping(Vec<u8>),
    /// A pong.
    Pong,
    /// A close frame, with its code.
    Close(Option<u16>),
}

/// Decodes a client's bytes, however they are divided. After an error, drop it.
#[derive(Default)]
pub struct WebSocketDecoder {
    header: [u8; MAX_HEADER_BYTES + MASK_BYTES],
    header_bytes: usize,
    /// Is set once the header is complete.
    frame: Option<Frame>,
    message: Vec<u8>,
    /// The data frames of `message` that have started.
    frame_count: usize,
    control_payload: Vec<u8>,
}

struct Frame {
    opcode: Opcode,
    is_final: bool,
    /// It starts at the next byte of the payload.
    mask: [u8; MASK_BYTES],
    remaining_bytes: usize,
}

impl WebSocketDecoder {
    /// Consumes `input` up to the end of the next complete input. It returns `None` only if that is all.
    pub fn decode_next(
        &mut self,
        input: &mut &[u8],
    ) -> Result<Option<WebSocketInput>, SocketError> {
        loop {
            let mut frame = match self.frame.take() {
                Some(frame) => frame,
                None if self.fill_header(input) => self.start_frame()?,
                None => return Ok(None),
            };
            let output = match frame.opcode {
                Opcode::Binary | Opcode::Continuation => &mut self.message,
                _ => &mut self.control_payload,
            };
            let (part, remainder) = input.split_at(frame.remaining_bytes.min(input.len()));
            append_unmasked(output, part, frame.mask);
            *input = remainder;
            frame.remaining_bytes -= part.len();
            if frame.remaining_bytes > 0 {
                frame.mask.rotate_left(part.len() % MASK_BYTES);
                self.frame = Some(frame);
                return Ok(None);
            }
            if frame.is_final {
                let payload = std::mem::take(output);
                return Ok(Some(match frame.opcode {
                    Opcode::Ping => WebSocketInput::Ping(payload),
                    Opcode::Pong => WebSocketInput::Pong,
                    Opcode::Close => WebSocketInput::Close(decode_close_code(&payload)?),
                    _ => {
                        self.frame_count = 0;
                        WebSocketInput::Message(payload)
                    }
                }));
            }
        }
    }

    /// Returns whether it has a part of a frame or of a message.
    pub fn has_partial_input(&self) -> bool {
        self.header_bytes > 0 || self.frame.is_some() || self.frame_count > 0
    }

    /// Returns whether the header is complete.
    fn fill_header(&mut self, input: &mut &[u8]) -> bool {
        while self.header_bytes < self.get_header_length() {
            let Ok(byte) = input.try_get_u8() else {
                return false;
            };
            self.header[self.header_bytes] = byte;
            self.header_bytes += 1;
        }
        true
    }

    fn get_header_length(&self) -> usize {
        match self.header[..self.header_bytes].get(1) {
            // A frame without a mask is an error.
            None | Some(..MASK_BIT) => 2,
            Some(0xfe) => 4 + MASK_BYTES,
            Some(0xff) => MAX_HEADER_BYTES + MASK_BYTES,
            Some(_) => 2 + MASK_BYTES,
        }
    }

    fn start_frame(&mut self) -> Result<Frame, SocketError> {
        let mut header = &self.header[..std::mem::take(&mut self.header_bytes)];
        let first_byte = header.get_u8();
        let payload_bytes = match header.get_u8() {
            ..MASK_BIT => return Err(SocketError::Malformed),
            0xfe => header.get_u16().into(),
            0xff => header.get_u64(),
            byte => (byte & !MASK_BIT).into(),
        };
        let is_final = first_byte & FINAL_BIT != 0;
        let is_control = is_final && payload_bytes <= MAX_CONTROL_BYTES;
        // No extension is negotiated, so the reserved bits are zero.
        let opcode = match first_byte & !FINAL_BIT {
            0 if self.frame_count > 0 => Opcode::Continuation,
            2 if self.frame_count == 0 => Opcode::Binary,
            8 if is_control => Opcode::Close,
            9 if is_control => Opcode::Ping,
            10 if is_control => Opcode::Pong,
            _ => return Err(SocketError::Malformed),
        };
        if let Opcode::Binary | Opcode::Continuation = opcode {
            self.frame_count += 1;
            if payload_bytes > (MAX_MESSAGE_BYTES - self.message.len()) as u64
                || self.frame_count > MAX_FRAMES_PER_MESSAGE
            {
                return Err(SocketError::MessageTooLarge);
            }
            match opcode {
                Opcode::Binary => self.message.reserve_exact(payload_bytes as usize),
                _ => self.message.reserve(payload_bytes as usize),
            }
        }
        Ok(Frame {
            opcode,
            is_final,
            mask: header.get_u32().to_be_bytes(),
            remaining_bytes: payload_bytes as usize,
        })
    }
}

/// Checks the payload of a close frame (RFC 6455, sections 5.5.1 and 7.4).
fn decode_close_code(mut payload: &[u8]) -> Result<Option<u16>, SocketError> {
    match payload.try_get_u16() {
        Err(_) if payload.is_empty() => Ok(None),
        Ok(code @ (1000..=1003 | 1007..=1014 | 3000..=4999)) if str::from_utf8(payload).is_ok() => {
            Ok(Some(code))
        }
        _ => Err(SocketError::Malformed),
    }
}

/// Writes a header in front of the payload, which follows the first [`MAX_HEADER_BYTES`] of `buffer`.
/// Returns the frame.
pub(super) fn prepend_header(opcode: Opcode, buffer: &mut [u8]) -> &[u8] {
    let payload_bytes = (buffer.len() - MAX_HEADER_BYTES) as u64;
    let (length_code, length_bytes) = match payload_bytes {
        ..=125 => (payload_bytes as u8, 0),
        126..=0xffff => (126, 2),
        _ => (127, 8),
    };
    buffer[2..MAX_HEADER_BYTES].copy_from_slice(&payload_bytes.to_be_bytes());
    let frame = &mut buffer[MAX_HEADER_BYTES - 2 - length_bytes..];
    (frame[0], frame[1]) = (FINAL_BIT | opcode as u8, length_code);
    frame
}

/// Returns a frame with a copy of `payload`.
pub(super) fn encode_frame(opcode: Opcode, payload: &[u8]) -> Vec<u8> {
    prepend_header(opcode, &mut [&[0; MAX_HEADER_BYTES], payload].concat()).to_vec()
}

pub(super) fn encode_close_frame(code: u16, reason: &str) -> Vec<u8> {
    encode_frame(
        Opcode::Close,
        &[&code.to_be_bytes(), reason.as_bytes()].concat(),
    )
}

/// The loop over words compiles to vector instructions, also without link-time optimization.
fn append_unmasked(output: &mut Vec<u8>, input: &[u8], mask: [u8; MASK_BYTES]) {
    let offset = output.len();
    output.extend_from_slice(input);
    let (words, remainder) = output[offset..].as_chunks_mut::<MASK_BYTES>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    (remainder.iter_mut().zip(mask)).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use futures_util::{SinkExt, StreamExt};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio_websockets::{ClientBuilder, Config, Message};

    use super::*;

    fn decode_all(mut input: &[u8]) -> Result<Vec<WebSocketInput>, SocketError> {
        let mut decoder = WebSocketDecoder::default();
        std::iter::from_fn(|| decoder.decode_next(&mut input).transpose()).collect()
    }

    #[tokio::test]
    async fn decodes_the_frames_of_a_library_however_they_are_divided() {
        let mut rng = StdRng::seed_from_u64(1);
        for frame_bytes in [3, 125, 126, 70_000, MAX_MESSAGE_BYTES] {
            let (mut bytes, mut expected) = (Vec::new(), Vec::new());
            let builder = ClientBuilder::new().config(Config::default().frame_size(frame_bytes));
            let mut client = builder.take_over(tokio::io::join(tokio::io::empty(), &mut bytes));
            for length in [0, 1, 125, 126, 0xffff, 0x10000, MAX_MESSAGE_BYTES] {
                let payload = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
                client.send(Message::binary(payload.clone())).await.unwrap();
                client.send(Message::ping("ab")).await.unwrap();
                expected.extend([
                    WebSocketInput::Message(payload),
                    WebSocketInput::Ping("ab".into()),
                ]);
            }
            drop(client);
            let (mut decoder, mut actual, mut rest) =
                (WebSocketDecoder::default(), Vec::new(), &bytes[..]);
            while !rest.is_empty() {
                let max_bytes = [3, 300][rng.random_range(0..2)];
                let mut part = rest
                    .split_off(..rng.random_range(1..=max_bytes).min(rest.len()))
                    .unwrap();
                actual.extend(std::iter::from_fn(|| {
                    decoder.decode_next(&mut part).unwrap()
                }));
            }
            assert!(actual == expected && !decoder.has_partial_input());
        }
    }

    #[tokio::test]
    async fn library_decodes_each_form_of_the_length() {
        for length in [0, 125, 126, 0xffff, 0x10000] {
            let payload = vec![7; length];
            let frame = encode_frame(Opcode::Binary, &payload);
            let mut client =
                ClientBuilder::new().take_over(tokio::io::join(&frame[..], tokio::io::sink()));
            assert!(**client.next().await.unwrap().unwrap().as_payload() == payload);
        }
    }

    #[test]
    fn passes_a_control_frame_between_fragments() {
        let input = b"\x02\x81\0\0\0\0a\x8a\x80\0\0\0\0\x80\x81\0\0\0\0b\x88\x82\0\0\0\0\x03\xe8";
        let expected = [
            WebSocketInput::Pong,
            WebSocketInput::Message("ab".into()),
            WebSocketInput::Close(Some(1000)),
        ];
        assert_eq!(decode_all(input).unwrap(), expected);
    }

    #[test]
    fn rejects_invalid_and_oversize_frames() {
        let invalid_inputs: [&[u8]; 10] = [
            b"\x88\x81\0\0\0\0\x03",
            b"\x88\x82\0\0\0\0\x03\xed",
            b"\x88\x83\0\0\0\0\x03\xe8\xff",
            b"\x82\x00",
            b"\x81\x80\0\0\0\0",
            b"\xc2\x80\0\0\0\0",
            b"\x80\x80\0\0\0\0",
            b"\x02\x80\0\0\0\0\x82\x80\0\0\0\0",
            b"\x09\x80\0\0\0\0",
            b"\x89\xfe\0\x7e\0\0\0\0",
        ];
        for input in invalid_inputs {
            assert!(
                matches!(decode_all(input), Err(SocketError::Malformed)),
                "input={input:x?}"
            );
        }
        let first_fragment = b"\x02\x81\0\0\0\0a".as_slice();
        let empty_fragments = b"\0\x80\0\0\0\0".repeat(MAX_FRAMES_PER_MESSAGE);
        for continuation in [
            &empty_fragments[..],
            b"\x80\xff\0\0\0\0\0\x02\0\0\0\0\0\0",
            &[&b"\x80"[..], &[0xff; 13]].concat(),
        ] {
            let result = decode_all(&[first_fragment, continuation].concat());
            assert!(matches!(result, Err(SocketError::MessageTooLarge)));
        }
    }
}
