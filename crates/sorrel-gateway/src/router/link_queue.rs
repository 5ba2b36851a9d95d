//! The frames that wait for a link.

use serde::Serialize;
use sorrel_net::link::FrameBuffer;
use sorrel_wire::frame::NodeId;

/// The other end of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    /// A relay node.
    Node(NodeId),
    /// The notifier.
    Notifier,
}

/// What the caller does with an open link.
pub enum LinkDirective<'a> {
    /// Nothing is due.
    Wait,
    /// Send these frames, as far as the socket takes them.
    Send(&'a mut FrameBuffer),
    /// Close the link, and report that like any other end.
    Close,
}

/// Its owner bounds it.
#[derive(Default)]
pub(super) struct LinkQueue {
    frames: FrameBuffer,
    /// It has a meaning only while there are frames.
    is_due: bool,
    pub is_closed: bool,
}

impl LinkQueue {
    /// Unless `is_due`, the frame waits for one that is, or for [`Self::flush_frames`].
    pub fn push_frame(&mut self, frame: &impl Serialize, is_due: bool) {
        self.is_due = is_due || (self.is_due && self.get_queued_bytes() > 0);
        (self.frames.push_frame(frame)).expect("a frame fits a device's message, and so a link's");
        self.is_due |= self.frames.has_full_message();
    }

    pub fn flush_frames(&mut self) {
        self.is_due = true;
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.frames.get_queued_bytes()
    }

    pub fn get_directive(&mut self) -> LinkDirective<'_> {
        if self.is_closed {
            LinkDirective::Close
        } else if self.is_due && self.get_queued_bytes() > 0 {
            LinkDirective::Send(&mut self.frames)
        } else {
            LinkDirective::Wait
        }
    }
}
