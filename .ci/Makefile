# The steps of .ci/run and their dependencies. journal/measurements/ci-time.md has their durations.
STEPS := check-format install-tools lint-scripts lint-deployment lint-workspace lint-peer-driver build-tests \
    test-workspace check-promises test-operations test-unified-push build-bindings test-bindings \
    check-release-features check-phone-dependencies test-benchmarks build-releases test-regressions \
    test-controls build-web test-web test-windows check-phones
.PHONY: all $(STEPS)
all: $(STEPS)

SHELL := bash
export TIMEFORMAT = $@ took %0R s
# Otherwise Cargo and the C builds would take this Make's options as theirs.
unexport MAKEFLAGS MFLAGS

# Cargo locks its target directory, so each concurrent build needs its own.
OWN_TARGET = $(if $(IS_CONCURRENT),CARGO_TARGET_DIR="$(CURDIR)/target/$@")
# Tests of real processes have timeouts, so the builds beside them get a tenth of their CPU weight.
LOW_PRIORITY := nice -n 10
# Each of the two large suites saturates the machine. Together they would slow the tests by a factor of four.
EXCLUSIVE := mkdir -p target && flock --close target/test-suites.lock
# No step waits for the linters, so they leave the cores to the builds.
CLIPPY := nice -n 19 cargo clippy --locked --all-targets
PEER_DRIVER := --manifest-path benchmarks/peers/driver/Cargo.toml

check-format:
	cargo fmt --check
	cargo fmt --check $(PEER_DRIVER)

check-release-features:
	scripts/build-release --check-features

check-phone-dependencies:
	.ci/$@

# Nothing runs from its own directory, so there the C libraries and the macros need no optimization.
UNOPTIMIZED := $(if $(IS_CONCURRENT),--config 'profile.dev.package."*".opt-level=0')
lint-workspace:
	time $(OWN_TARGET) $(CLIPPY) $(UNOPTIMIZED) -- -D warnings

# The driver is a workspace of its own, so that the product does not depend on the peers' clients.
lint-peer-driver:
	time $(OWN_TARGET) $(CLIPPY) $(PEER_DRIVER) -- -D warnings

build-tests:
	time cargo test --locked --no-run

RUNNER := --config 'target."cfg(unix)".runner="$(CURDIR)/.ci/run-test-executable"'
test-workspace: build-tests
	time { $(EXCLUSIVE) cargo test --locked --no-fail-fast $(RUNNER); }

build-bindings: install-tools
	time $(OWN_TARGET) $(LOW_PRIORITY) .ci/$@

build-releases build-web lint-scripts:
	time $(LOW_PRIORITY) .ci/$@

install-tools lint-deployment check-promises test-operations test-unified-push test-bindings test-benchmarks \
        test-web test-windows check-phones:
	time .ci/$@

test-regressions:
	time { $(EXCLUSIVE) .ci/$@; }

# An expected failure shows its bug only if the same test passes without the trigger.
test-controls:
	time .ci/test-regressions --control -m known_issue

lint-scripts lint-deployment test-benchmarks: install-tools
check-promises test-operations test-unified-push test-bindings: install-tools build-tests
test-bindings: build-bindings
build-web check-phones: install-tools
test-windows: install-tools build-tests
test-web: build-web build-tests
test-regressions test-controls: install-tools build-tests build-bindings build-releases build-web
