//! The libFuzzer entry point of `sorrel_fuzz::gateway_link`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::gateway_link::run_input(input));
