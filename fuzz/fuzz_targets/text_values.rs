//! The libFuzzer entry point of `sorrel_fuzz::text_values`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::text_values::run_input(input));
