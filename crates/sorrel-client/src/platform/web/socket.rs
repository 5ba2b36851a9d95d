//! A device's connection on the host's `WebSocket`.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use js_sys::{Array, Uint8Array};
use sorrel_net::AccessToken;
use sorrel_net::device::web::{SUBPROTOCOL, TOKEN_SUBPROTOCOL_PREFIX, parse_refusal};
use sorrel_net::device::{ConnectError, SocketError, TransferSample};
use sorrel_wire::frame::MAX_MESSAGE_BYTES;
use tokio::sync::mpsc;
use wasm_bindgen::prelude::*;
use web_sys::{BinaryType, CloseEvent, MessageEvent, WebSocket};

use super::{Sleep, describe_exception, sleep};

/// No event reports that the socket's output has left, so it is polled.
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// It has the methods of the native socket that the driver uses.
pub struct MessageSocket {
    socket: WebSocket,
    /// The subscription's credit and the open requests bound what an honest gateway sends.
    inputs: mpsc::UnboundedReceiver<Input>,
    _listeners: [Closure<dyn FnMut(JsValue)>; 2],
    max_ping_interval: Duration,
    received_bytes: u64,
    queued_bytes: u64,
    /// As of the last poll.
    unflushed_bytes: usize,
    flush_timer: Option<Pin<Box<Sleep>>>,
    /// The bytes that had left at the last sample, if others had not.
    sampled_bytes: Option<u64>,
}

enum Input {
    Text(String),
    Binary(Uint8Array),
    Close { code: u16, reason: String },
}

impl MessageSocket {
    pub(super) async fn connect(
        address: String,
        token: &AccessToken,
    ) -> Result<Self, ConnectError> {
        let token = format!("{TOKEN_SUBPROTOCOL_PREFIX}{token}");
        let subprotocols = Array::of2(&SUBPROTOCOL.into(), &token.into());
        let socket = WebSocket::new_with_str_sequence(&address, &subprotocols)
            .map_err(|exception| ConnectError::Io(convert_exception(exception)))?;
        let mut socket = Self::listen(socket);
        match socket.inputs.recv().await {
            Some(Input::Text(text)) if let Ok(interval_s) = text.parse::<u16>() => {
                socket.max_ping_interval = Duration::from_secs(interval_s.into());
                Ok(socket)
            }
            Some(Input::Close { code, reason }) => Err(parse_refusal(code, &reason)),
            _ => Err(ConnectError::Io(io::Error::other(SocketError::Malformed))),
        }
    }

    pub fn get_max_ping_interval(&self) -> Duration {
        self.max_ping_interval
    }

    pub fn get_unflushed_bytes(&self) -> usize {
        self.unflushed_bytes
    }

    /// A page sees only complete messages. A heartbeat counts as one byte.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn queue_message(&mut self, message: Bytes) -> Result<(), SocketError> {
        self.queued_bytes += message.len() as u64;
        self.unflushed_bytes += message.len();
        // Node's socket keeps its argument, so it must not be a view of this module's memory.
        let result = self
            .socket
            .send_with_js_u8_array(&Uint8Array::from(&*message));
        Ok(result.map_err(convert_exception)?)
    }

    pub async fn flush(&mut self) -> Result<(), SocketError> {
        poll_fn(|context| self.poll_flush(context)).await;
        Ok(())
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, SocketError>> {
        let _ = self.poll_flush(context);
        Poll::Ready(match ready!(self.inputs.poll_recv(context)) {
            Some(Input::Binary(message)) if message.length() as usize > MAX_MESSAGE_BYTES => {
                Err(SocketError::MessageTooLarge)
            }
            Some(Input::Binary(message)) => {
                self.received_bytes += u64::from(message.length().max(1));
                Ok(message.to_vec().into())
            }
            Some(Input::Text(_)) => Err(SocketError::Malformed),
            Some(Input::Close { code, .. }) => Err(SocketError::from_close_code(code)),
            None => Err(SocketError::Closed),
        })
    }

    pub fn sample_transfer(&mut self) -> TransferSample {
        let backlog_bytes = u64::from(self.socket.buffered_amount());
        let sent_bytes =
            (backlog_bytes > 0).then(|| self.queued_bytes.saturating_sub(backlog_bytes));
        match (
            std::mem::replace(&mut self.sampled_bytes, sent_bytes),
            sent_bytes,
        ) {
            (_, None) => TransferSample::Idle,
            (Some(previous), Some(current)) if current > previous => TransferSample::Advancing,
            _ => TransferSample::Waiting,
        }
    }

    fn listen(socket: WebSocket) -> Self {
        let (sender, inputs) = mpsc::unbounded_channel();
        let listeners = [convert_message, convert_close].map(|convert_event| {
            let sender = sender.clone();
            Closure::new(move |event| drop(sender.send(convert_event(event))))
        });
        socket.set_binary_type(BinaryType::Arraybuffer);
        socket.set_onmessage(Some(listeners[0].as_ref().unchecked_ref()));
        socket.set_onclose(Some(listeners[1].as_ref().unchecked_ref()));
        Self {
            socket,
            inputs,
            _listeners: listeners,
            max_ping_interval: Duration::ZERO,
            received_bytes: 0,
            queued_bytes: 0,
            unflushed_bytes: 0,
            flush_timer: None,
            sampled_bytes: None,
        }
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.unflushed_bytes > 0 {
            self.unflushed_bytes = self.socket.buffered_amount() as usize;
            if self.unflushed_bytes > 0 {
                let timer =
                    (self.flush_timer).get_or_insert_with(|| Box::pin(sleep(FLUSH_POLL_INTERVAL)));
                ready!(timer.as_mut().poll(context));
            }
            self.flush_timer = None;
        }
        Poll::Ready(())
    }
}

impl Drop for MessageSocket {
    fn drop(&mut self) {
        self.socket.set_onmessage(None);
        self.socket.set_onclose(None);
        let _ = self.socket.close();
    }
}

fn convert_message(event: JsValue) -> Input {
    let data = event.unchecked_into::<MessageEvent>().data();
    (data.as_string()).map_or_else(|| Input::Binary(Uint8Array::new(&data)), Input::Text)
}

fn convert_close(event: JsValue) -> Input {
    let event = event.unchecked_into::<CloseEvent>();
    Input::Close {
        code: event.code(),
        reason: event.reason(),
    }
}

fn convert_exception(exception: JsValue) -> io::Error {
    io::Error::other(describe_exception(&exception))
}
