//! The libFuzzer entry point of `sorrel_fuzz::device_messages`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::device_messages::run_input(input));
