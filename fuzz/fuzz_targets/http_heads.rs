//! The libFuzzer entry point of `sorrel_fuzz::http_heads`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::http_heads::run_input(input));
