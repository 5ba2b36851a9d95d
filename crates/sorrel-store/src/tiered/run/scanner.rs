//! Sequential reads of a whole run.

use std::ops::Range;

use super::Run;
use super::format::{BODY_BYTES, ENTRY_BYTES, Entry, PAGE_BYTES, PAGE_ENTRIES, decode_entry};
use crate::StoreError;

const PAGES_PER_READ: u32 = 32;
const BODIES_PER_READ: u32 = 128;

/// Reads the entries of a run in order, and their bodies on request.
pub(in crate::tiered) struct RunScanner<'a> {
    run: &'a Run,
    next_entry_index: u32,
    pages: Vec<u8>,
    bodies: Vec<u8>,
    body_indexes: Range<u32>,
}

impl<'a> RunScanner<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self {
            run,
            next_entry_index: 0,
            pages: Vec::new(),
            bodies: Vec::new(),
            body_indexes: 0..0,
        }
    }

    /// Returns the next entry. The directory tells how many each mailbox has.
    pub fn read_entry(&mut self) -> Result<(u128, Entry), StoreError> {
        let page_index = self.next_entry_index / PAGE_ENTRIES;
        if self
            .next_entry_index
            .is_multiple_of(PAGES_PER_READ * PAGE_ENTRIES)
        {
            let remaining_count =
                self.run.descriptor.entry_count.div_ceil(PAGE_ENTRIES) - page_index;
            self.pages
                .resize(remaining_count.min(PAGES_PER_READ) as usize * PAGE_BYTES, 0);
            self.run.read_pages(&mut self.pages, page_index)?;
        }
        let page = &self.pages[(page_index % PAGES_PER_READ) as usize * PAGE_BYTES..];
        let encoded =
            &page.as_chunks::<ENTRY_BYTES>().0[(self.next_entry_index % PAGE_ENTRIES) as usize];
        self.next_entry_index += 1;
        Ok(decode_entry(encoded))
    }

    /// Returns a body as it is on disk, unverified.
    pub fn read_sealed_body(&mut self, body_index: u32) -> Result<&[u8], StoreError> {
        if !self.body_indexes.contains(&body_index) {
            let body_count = BODIES_PER_READ.min(self.run.descriptor.cell_count - body_index);
            self.bodies.resize(body_count as usize * BODY_BYTES, 0);
            self.run.read_bytes(
                &mut self.bodies,
                self.run.descriptor.get_body_offset(body_index),
            )?;
            self.body_indexes = body_index..body_index + body_count;
        }
        Ok(
            &self.bodies[(body_index - self.body_indexes.start) as usize * BODY_BYTES..]
                [..BODY_BYTES],
        )
    }
}
