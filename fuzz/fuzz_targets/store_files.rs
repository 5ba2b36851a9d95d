//! The libFuzzer entry point of `sorrel_fuzz::store_files`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::store_files::run_input(input));
