//! The objects that the worker holds.

use std::cell::RefCell;
use std::rc::Rc;

use js_sys::{Function, Promise};
use sorrel_client::{Client, ClientError, EventStream, Progress};
use tokio::sync::{Mutex, watch};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, future_to_promise};

use crate::admission::Admission;
use crate::arguments::Arguments;
use crate::error::CallError;
use crate::options::{read_config, read_options};
use crate::values::ToJs;

/// The worker forwards events as they come, so the stream holds only those of a few commits.
const EVENT_CAPACITY: usize = 65_536;

/// The one open device of a worker.
#[wasm_bindgen]
pub struct Device {
    client: Client,
    admission: Rc<Admission>,
    progress: RefCell<watch::Receiver<Progress>>,
}

/// A subscription to a device's events.
#[wasm_bindgen]
pub struct Events(Mutex<EventStream>);

#[wasm_bindgen]
impl Device {
    /// Opens the host's files. `mode` is `create`, `link` or `open`, and `location` names them in errors.
    pub async fn start(
        mode: String,
        location: String,
        options: JsValue,
        fetch_tokens: Function,
    ) -> Result<Device, CallError> {
        let arguments = Arguments(options);
        let options = read_options(&arguments, fetch_tokens)?;
        let client = if mode == "open" {
            Client::open(location, options).await?
        } else {
            let (relay_url, config) = (arguments.read("relayUrl")?, read_config(&arguments)?);
            match mode == "create" {
                true => Client::create(location, &relay_url, config, options).await?,
                false => Client::link(location, &relay_url, config, options).await?,
            }
        };
        let progress = client.watch_progress().into();
        Ok(Self {
            client,
            admission: Rc::default(),
            progress,
        })
    }

    /// Runs a method of the package's `Client`. Calls start in their order. Once `cancellation` has resolved,
    /// the call takes no further step, and fails.
    pub fn call(
        &self,
        method: String,
        arguments: JsValue,
        cancellation: Option<Promise>,
    ) -> Promise {
        let (client, admission) = (self.client.clone(), Rc::clone(&self.admission));
        future_to_promise(async move {
            let call = admission.run_call(client, &method, Arguments(arguments));
            let Some(cancellation) = cancellation else {
                return Ok(call.await?);
            };
            tokio::select! {
                biased;
                _ = JsFuture::from(cancellation) => Err(CallError::from(ClientError::Closed).into()),
                result = call => Ok(result?),
            }
        })
    }

    /// Returns the link code, until the device is in a group.
    #[wasm_bindgen(js_name = getLinkCode)]
    pub fn get_link_code(&self) -> JsValue {
        self.client.get_link_code().to_js()
    }

    /// Returns the current progress.
    #[wasm_bindgen(js_name = getProgress)]
    pub fn get_progress(&self) -> JsValue {
        self.progress.borrow().borrow().to_js()
    }

    /// Returns whether the progress has changed since the previous call.
    #[wasm_bindgen(js_name = takeProgressChange)]
    pub fn take_progress_change(&self) -> bool {
        (self.progress.borrow_mut().borrow_and_update()).has_changed()
    }

    /// Waits until [`Self::take_progress_change`] would return true. Returns false once the device has closed.
    #[wasm_bindgen(js_name = waitForProgress)]
    pub async fn wait_for_progress(&self) -> bool {
        let mut progress = self.progress.borrow().clone();
        progress.changed().await.is_ok()
    }

    /// Subscribes to the events from now on.
    #[wasm_bindgen(js_name = subscribeEvents)]
    pub async fn subscribe_events(&self) -> Result<Events, CallError> {
        Ok(Events(
            self.client.subscribe_events(EVENT_CAPACITY).await?.into(),
        ))
    }

    /// Commits the calls made so far, and releases the files.
    pub async fn close(&self) {
        self.admission.wait_for_earlier_calls().await;
        self.client.close().await;
    }
}

#[wasm_bindgen]
impl Events {
    /// Waits for an event, and returns an array of all that are queued.
    #[wasm_bindgen(js_name = receiveEvents)]
    pub async fn receive_events(&self) -> Result<JsValue, CallError> {
        let mut stream = self.0.lock().await;
        let mut events = vec![stream.receive_event().await?];
        // The next call reports the end of the stream.
        events.extend(std::iter::from_fn(|| stream.poll_event().ok()?));
        Ok(events.to_js())
    }
}
