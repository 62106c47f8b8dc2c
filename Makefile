# Every target installs what it needs first, so each works alone on a fresh checkout.

export PATH := $(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin
LAB := target/release/tandem-lab
PGO := target/pgo

.NOTPARALLEL:
.PHONY: help deps build-deps run-deps binaries build pgo check test known-issues demo lint openapi reference fixtures deb upgrades packages sim sweep storms release-storm real-storm full-size chaos audit power-cuts flood alerts migrations adoptions pacemaker openstack paths fibre-channel ceph checkpoints restarts fuzz bench clean

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  make %-11s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

deps: ## Install every missing package, those for the tests included
	@scripts/install-deps test

build-deps:
	@scripts/install-deps build

run-deps:
	@scripts/install-deps run

binaries: build-deps
	cargo build --release --locked --package tandem --package tandem-lab --package tandem-array

build: run-deps binaries ## Build tandem and tandem-lab into target/release, ready to run a local cluster

pgo: build ## Build the faster, profile-guided tandem into target/pgo; takes two more builds
	scripts/build-pgo $(LAB) $(PGO)

demo: build ## Write under load, kill an owner, move a disk, verify every block
	@$(LAB) demo

check: lint ## Lint, and run the unit tests and the simulator's; takes about a minute
	cargo nextest run --locked --workspace -E 'kind(lib) | package(=tandem-protocol) | package(=tandem-sim)'

test: deps ## Run every test
	@scripts/run-tests

known-issues: deps build ## Show each bug that is still open, on real processes; needs root
	@lab/known-issues/run

lint: build-deps ## Check formatting, and run clippy, ruff and mypy
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	cp Cargo.lock fuzz/
	cargo fmt --manifest-path fuzz/Cargo.toml --check
	cargo clippy --manifest-path fuzz/Cargo.toml --no-default-features -- -D warnings
	scripts/lint-python

openapi: build-deps ## Generate docs/openapi.json from the code
	cargo run --quiet --locked --package tandem-admin --example openapi >target/openapi.json
	mv target/openapi.json docs/

reference: build-deps ## Generate docs/settings.md from the code
	cargo run --quiet --locked --package tandem-admin --example settings >target/settings.md
	mv target/settings.md docs/

fixtures: run-deps ## Freeze this build's messages, entries and flash; only for a version that no release has shipped
	cargo test --locked --package tandem-e2e --test fixtures -- --ignored freeze

deb: pgo ## Build the two Debian packages into target/debian
	@packaging/build-deb $(PGO)/tandem $(LAB) target/debian

upgrades: deps ## Upgrade a dirty cluster from 0.5.0 under load, go back, and commit
	@scripts/test-upgrades

packages: deps deb ## Install, upgrade, roll back and purge the packages on systemd containers, under running guests; needs root
	@scripts/install-deps containers
	packaging/test/run target/debian

bench: deps pgo ## Measure Tandem beside the floor and its peers, and redraw docs/plots
	scripts/bench $(PGO)/tandem-lab $(BASELINE)

sim: binaries ## Run 100,000 simulator seeds
	$(LAB) sim --seeds 0..100000

sweep: ## Run the simulator's tests under 100 shifts of their seeds
	@scripts/sweep-seeds 1 100

storms: binaries ## Simulate the storms on 240 hosts, and redraw their plots; takes a few hours
	scripts/storms $(LAB)

release-storm: ## Simulate rounds of maintenance on 48 and 12 hosts, as every release must; takes a quarter of an hour
	cargo test --locked --package tandem-sim --test storms -- --ignored --nocapture

real-storm: deps build ## Kill a host and a rack, and run a wave of maintenance, on 12 real hosts in debt; needs root
	python3 -B lab/storm/verdicts_test.py
	lab/storm/run rehearse --kit target/storm

full-size: build ## Measure a fail-over, a restart and the index at 3 TB; needs 10 GB of RAM
	$(LAB) bench full-size-failover
	$(LAB) bench full-size-restart
	cargo run --release --locked --package tandem-protocol --example full_size

chaos: build ## Check the promises through an hour of faults on real processes
	$(LAB) chaos --duration 1h --netns

audit: deps build ## Check every promise from outside while processes fail under load, for MINUTES (10); needs root
	lab/audit/audit.py --minutes $(or $(MINUTES),10)

flood: build ## Overload a host on a block device and 1 Gbit/s links for ten minutes; needs root
	$(LAB) bench flood

power-cuts: build ## Play every fault scenario and random faults on io_uring, with drives that lose unsynced writes
	$(LAB) chaos --flash device --scenario all
	$(LAB) chaos --flash file --scenario all
	$(LAB) chaos --flash device --duration 20m --netns
	$(LAB) chaos --flash file --duration 10m --netns

alerts: deps ## Fire each alert by its real fault, and sit out the rules' real waits; takes 20 minutes
	ALERTS=in-full cargo test --locked --package tandem-e2e --test monitoring -- --nocapture --test-threads 16

migrations: deps ## Migrate real guests 100 times while daemons are killed; takes SEED and QEMU=backports
	cargo test --locked --package tandem-e2e --test guests -- --ignored --nocapture a_hundred_migrations

adoptions: deps ## Kill `guest adopt` and `guest release` at each step, on iSCSI and Ceph; needs root
	cargo test --locked --package tandem-e2e --test guests -- --ignored --nocapture adoption::

pacemaker: deps ## Have Pacemaker restart a dead host's guest on another; needs root
	cargo test --locked --package tandem-e2e --test guests -- --ignored --nocapture pacemaker::

openstack: binaries ## Run a scenario and tempest on a real OpenStack, for each of TYPES (vhost nbd lio tgt); needs root
	@scripts/install-deps containers
	lab/openstack/run target/openstack target/release $(TYPES)

paths: deps ## Fail the active one of two iSCSI portals twenty times under load, and time guests' waits
	cargo test --locked --package tandem-e2e --test arrays -- --ignored --nocapture paths::

fibre-channel: deps ## Fail FCoE paths and kill carriers under load, and adopt a guest that is on such a LUN; needs root
	cargo test --locked --package tandem-e2e --test arrays --test guests -- --ignored --nocapture --test-threads 1 fibre_channel
	cargo test --locked --package tandem-array --test kernel -- --ignored --test-threads 1 fibre_channel

ceph: deps build ## Play the fault scenarios and random faults on a real Ceph, and time ten migrations; needs root
	cargo test --release --locked --package tandem-e2e --test arrays -- --ignored --nocapture ceph::
	$(LAB) chaos --array ceph --scenario all
	$(LAB) chaos --array ceph --duration 10m --netns

checkpoints: deps ## Time a busy guest's writes while checkpoints are made, read and put on the array
	cargo test --locked --package tandem-e2e --test checkpoints -- --ignored --nocapture

restarts: deps ## Restart the source's daemon in 50 long migrations, and time guests' waits; takes SEED and QEMU=backports
	cargo test --locked --package tandem-e2e --test guests -- --ignored --nocapture fifty_long_migrations

fuzz: build-deps ## Fuzz each decoder for FUZZ_SECONDS (60); needs a nightly toolchain
	@fuzz/run $(FUZZ_SECONDS)

clean: ## Remove everything built
	cargo clean
