//! The libFuzzer entry point of `sorrel_fuzz::wire_frames`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::wire_frames::run_input(input));
