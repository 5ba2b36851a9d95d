//! Generates the Kotlin, Swift or Python source from the compiled library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
