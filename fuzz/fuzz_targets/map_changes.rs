//! The libFuzzer entry point of `sorrel_fuzz::map_changes`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sorrel_fuzz::map_changes::run_input(input));
