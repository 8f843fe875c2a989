# Debian's interpreter, which sees Debian's python3-* packages.
PYTHON := /usr/bin/python3
JOBS ?= $(shell nproc)
# System tests mostly wait for emulated links, so even two cores run several at once.
SYSTEM_TEST_JOBS ?= $(shell echo $$(( $(JOBS) < 8 ? 4 : $(JOBS) * 3 / 4 )))
# An exclusive test has at most ten busy threads, and needs a processor for each.
EXCLUSIVE_TEST_JOBS ?= $(shell echo $$(( $$(nproc) < 20 ? 1 : $$(nproc) / 10 )))
SCRIPT_JOBS ?= $(shell echo $$(( $(JOBS) < 4 ? 2 : $(JOBS) / 2 )))
export PATH := $(CURDIR)/build/tools/bin:$(PATH)

.PHONY: build build-tests test check demo lint clean

# Builds build/release/haul. Installs nothing: run scripts/install_packages.sh build first.
build:
	cmake --preset release
	cmake --build build/release --parallel $(JOBS) --target haul

build-tests:
	scripts/install_packages.sh test
	scripts/install_object_stores.sh
	cmake --preset release
	cmake --build build/release --parallel $(JOBS)

# The exclusive tests wait until no stage of .ci/run holds the lock.
test: build-tests
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure --no-tests=error
	$(PYTHON) -m pytest --numprocesses $(SYSTEM_TEST_JOBS) --durations 20 \
	  -m "not (exclusive or script or heavy)"
	flock build/load.lock $(PYTHON) -m pytest --numprocesses $(EXCLUSIVE_TEST_JOBS) \
	  --partition-processors --durations 10 -m exclusive
	$(PYTHON) -m pytest --numprocesses $(SCRIPT_JOBS) --durations 10 -m script

# Builds and runs the tests of one layer in the development build: make check LAYER=server/cluster
LAYER_NAME = $(subst /,_,$(patsubst src/%,%,$(LAYER:/=)))
check:
	$(if $(LAYER),,$(error name a directory of src/, as in: make check LAYER=server/cluster))
	test -f build/dev/build.ninja || cmake --preset dev
	cmake --build build/dev --parallel $(JOBS) --target $(LAYER_NAME)_test
	ctest --test-dir build/dev --parallel $(JOBS) --output-on-failure --no-tests=error \
	  --tests-regex '^$(LAYER_NAME)_[0-9]+$$'

demo:
	scripts/install_packages.sh demo
	$(MAKE) build
	PYTHONPATH=tests $(PYTHON) -u scripts/demo.py

lint:
	scripts/install_packages.sh develop
	JOBS=$(JOBS) scripts/lint.sh

clean:
	rm -rf build
