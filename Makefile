.PHONY: build demo test lint tools

build:
	cargo build --release --locked

# The fraud pipeline in examples/, through a scale-up, a crash and a scale-down, to its audit.
demo: build
	target/release/anabranch-demo

test: tools lint
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

# Installs what the tests need beyond Rust, a C compiler and make, or says how to.
tools:
	@scripts/require rustfmt clippy etcd
