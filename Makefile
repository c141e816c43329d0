CONFIGURE = cmake -S . -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING

.PHONY: all install-library release archive wheel jar up deb compare mutants audit audit-programs promises lint format clean
.PHONY: check test test-all test-long test-stalled test-plain test-sanitized test-threads test-fuzz test-spec test-audit test-clients
.PHONY: test-etcd test-faults test-upgrade test-deb test-installs test-kubernetes

all:
	@tools/install build
	@test -f build/build.ninja || $(CONFIGURE) -B build -DTIDELOCK_TESTS=OFF
	@cmake --build build --target tidelock

install-library: all
	@cmake --build build --target tidelock_archive tidelock_c
	@cmake --install build --component library $(PREFIX:%=--prefix %)
	@cmake --install build --component c-library $(PREFIX:%=--prefix %)
	$(if $(PREFIX),,@ldconfig)

# Everything that users install, in build/release.
release: archive deb wheel jar
	@rm -rf build/release
	@install -D -m 644 -t build/release build/tidelock-linux.tar.gz build/tidelock.deb build/wheels/*.whl build/jar/*.jar
	@cd build/release && sha256sum * | tee SHA256SUMS

archive: all
	@tools/install archive
	@deploy/portable/make-archive build

jar:
	@tools/install jar
	@rm -rf build/jar
	@mvn --quiet --batch-mode --file clients/java -Dbuild.folder=$(CURDIR)/build/jar package

# The Python client for other machines: auditwheel adds the shared libraries that it needs.
wheel:
	@tools/install build wheel
	@rm -rf build/wheels build/wheel-tools/plain
	@python3 -m venv build/wheel-tools
	@build/wheel-tools/bin/pip install --quiet auditwheel patchelf
	@build/wheel-tools/bin/pip wheel --quiet --wheel-dir build/wheel-tools/plain ./clients/python
	@PATH=$$PWD/build/wheel-tools/bin:$$PATH auditwheel repair -w build/wheels build/wheel-tools/plain/*.whl

up: all
	@exec build/tidelock up $(if $(PROXIES),--proxies $(PROXIES))

deb: all
	@cmake --build build --target tidelock_c
	@deploy/debian/make-package build

check:
	@tools/install build test lint
	@tests/run check

test:
	@echo "make test: unit tests, the simulator, real processes and the four clients."
	@echo "It installs a C++ toolchain and libraries, Go, Python, Java and HAProxy with apt, where they are missing,"
	@echo "and the clients' test tools with go and pip. With the build it takes about 15 minutes on"
	@echo "four cores, and 4 GB of disk."
	@tools/install build test clients
	@tests/run sim plain clients

test-all:
	@echo "make test-all: make test, and the dashboards, sanitizers, audit, fuzzers, models and lint."
	@echo "It installs what make test does, and Chromium, Prometheus, Patroni, Clang and Spin. It takes"
	@echo "over an hour on four cores, or 30 to 45 minutes on 32, and 30 GB of disk."
	@tools/install build test clients dashboards audit etcd faults fuzz spec lint
	@tests/run all

# Not part of `make test-all`: the long sweeps, more seeds, and the simulator and real servers again under the sanitizers.
test-long:
	@tools/install build test dashboards
	@tests/run long

# Not part of `make test-all`: the tests of real servers, with their threads held up at random.
test-stalled:
	@tools/install build test
	@tests/run stalled

test-plain:
	@tools/install build test dashboards
	@tests/run sim plain dashboards

test-sanitized:
	@tools/install build test dashboards
	@tests/run stories-sanitized sweeps-sanitized units-sanitized servers-sanitized

test-threads:
	@tools/install build test
	@tests/run threads

test-fuzz test-spec test-audit test-clients test-etcd test-faults: test-%:
	@tools/install build test $*
	@tests/run $*

test-upgrade:
	@tools/install build test audit faults
	@tests/run upgrade

audit: audit-programs
	@tests/audit/run build 6 --rounds 8
	@tests/audit/run build 2 --rounds 8 --load tests/audit/background.toml
	@tests/audit/run build 2 --steady --load tests/audit/bursts.toml

# Not part of `make test-all`, since it measures real time. See tests/promises/README.md.
promises: audit-programs
	@tools/install faults promises
	@tests/promises/run
	@tests/faults/judge holds busy_python.py
	@for crowd in large-gangs small-gangs hand-offs adoptions; do tests/faults/judge holds crowd_beside_a_holder.py $$crowd || exit; done

audit-programs:
	@tools/install build test audit
	@$(CONFIGURE) -B build -DTIDELOCK_TESTS=ON
	@cmake --build build --target tidelock-audit large_holder

# Not part of `make test-all`, since it boots a container, which not every machine allows.
test-deb: deb
	@tools/install container
	@tests/package/run build/tidelock.deb

# Not part of `make test-all`, since it builds the Python client twice more.
test-installs: release
	@tools/install faults clients
	@tests/package/installs build

# Not part of `make test-all`, since Debian has no kube-apiserver. It needs that, etcd, kubectl,
# kube-controller-manager and kube-scheduler on the PATH, or else micromamba to fetch them.
test-kubernetes: export PATH := $(PATH):$(CURDIR)/build/kubernetes/bin
test-kubernetes:
	@command -v kube-apiserver >/dev/null || micromamba create --quiet --yes \
	  --prefix $(CURDIR)/build/kubernetes -c conda-forge etcd kubernetes-client kubernetes-server
	@tests/support/apart tests/package/api_server.py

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
	@tools/known-issues
	@tools/lint

format:
	@tools/install lint
	@tools/lint --format

clean:
	rm -rf build build-*
