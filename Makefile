CONFIGURE = cmake -S . -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
CTEST = ctest --output-on-failure --no-tests=error -j $(shell nproc)

.PHONY: all install-library up deb compare mutants audit audit-programs lint format clean
.PHONY: test test-plain test-sanitized test-threads test-fuzz test-spec test-audit test-deb test-clients

all:
	@tools/install build
	@test -f build/build.ninja || $(CONFIGURE) -B build -DTIDELOCK_TESTS=OFF
	@cmake --build build --target tidelock

install-library: all
	@cmake --build build --target tidelock_archive
	@cmake --install build --component library $(PREFIX:%=--prefix %)

up: all
	@exec build/tidelock up $(if $(PROXIES),--proxies $(PROXIES))

deb: all
	@deploy/debian/make-package build

test: test-plain test-sanitized test-threads test-fuzz test-spec test-audit test-clients lint

test-plain:
	@tools/install build test
	@$(CONFIGURE) -B build -DTIDELOCK_TESTS=ON
	@cmake --build build
	@$(CTEST) --test-dir build

test-sanitized:
	@tools/install build test
	@$(CONFIGURE) -B build-sanitized -DTIDELOCK_SANITIZE=ON
	@cmake --build build-sanitized
	@$(CTEST) --test-dir build-sanitized

test-threads:
	@tools/install build test
	@$(CONFIGURE) -B build-threads -DTIDELOCK_SANITIZE_THREADS=ON
	@tests/threads/run build-threads

test-fuzz:
	@tools/install build test fuzz
	@$(CONFIGURE) -B build-fuzz -DCMAKE_CXX_COMPILER=clang++-16 -DTIDELOCK_SANITIZE=ON -DTIDELOCK_FUZZ=ON
	@cmake --build build-fuzz --target fuzzers
	@$(CTEST) --test-dir build-fuzz/tests/fuzz

test-spec:
	@tools/install build test
	@spec/check --jobs $(shell nproc)

test-audit: audit-programs
	@tests/audit/run build 2

test-clients:
	@tools/install build test clients
	@$(CONFIGURE) -B build -DTIDELOCK_TESTS=ON
	@cmake --build build --target contender contest with_cluster
	@tests/clients/run build

audit: audit-programs
	@tests/audit/run build 6 --rounds 8
	@tests/audit/run build 2 --rounds 8 --load tests/audit/background.toml
	@tests/audit/run build 2 --rounds 2 --steady --load tests/audit/bursts.toml

audit-programs:
	@tools/install build test audit
	@$(CONFIGURE) -B build -DTIDELOCK_TESTS=ON
	@cmake --build build --target tidelock-audit

# Not part of `make test`, since it boots a container, which not every machine allows.
test-deb: deb
	@tools/install container
	@tests/package/run build/tidelock.deb

# For example: make compare COMPARE="--quick --systems etcd". See bench/peers/README.md.
compare: all
	@tools/install compare
	@bench/peers/compare $(COMPARE)

mutants:
	@tools/install build test
	@tests/mutants/run

lint: all
	@tools/install lint
	@tools/layers
	@tools/docs
	@tools/lint

format:
	@tools/install lint
	@tools/lint --format

clean:
	rm -rf build build-*
