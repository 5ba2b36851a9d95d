# shellcheck shell=bash
# Sourced from the repository root. Puts a Rust for other targets on PATH, and installs it into target/ first.
# conda-forge has no standard library of 1.95 for WebAssembly.
cross_prefix=${SORREL_CROSS_RUST:-$PWD/target/cross-rust}
[[ -x $cross_prefix/bin/cargo ]] || micromamba create --yes --quiet --no-deps --prefix "$cross_prefix" \
    --channel conda-forge {rust,rust-src,rust-std-x86_64-unknown-linux-gnu,rust-std-wasm32-unknown-unknown}=1.96.0
export PATH=$cross_prefix/bin:$PATH

# Runs Cargo for a target whose standard library it compiles from source. Optimizing would only cost time.
run_cross_cargo() {
    RUSTC_BOOTSTRAP=1 cargo -Zbuild-std=std,panic_unwind --locked --config profile.dev.debug=false \
        --config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0' "$@"
}
