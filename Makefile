# Debian's interpreter, which sees Debian's python3-* packages.
PYTHON := /usr/bin/python3
JOBS ?= $(shell nproc)
# System tests mostly wait for emulated links, so even two cores run several at once.
SYSTEM_TEST_JOBS ?= $(shell echo $$(( $(JOBS) < 8 ? 4 : $(JOBS) / 2 )))
export PATH := $(CURDIR)/build/tools/bin:$(PATH)

.PHONY: build test demo lint clean

# Builds build/release/haul. Installs nothing: run scripts/install_packages.sh build first.
build:
	cmake --preset release
	cmake --build build/release --parallel $(JOBS) --target haul

test:
	scripts/install_packages.sh test
	scripts/install_minio.sh
	cmake --preset release
	cmake --build build/release --parallel $(JOBS)
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure --no-tests=error
	$(PYTHON) -m pytest --numprocesses $(SYSTEM_TEST_JOBS) --durations 10 -m "not exclusive"
	$(PYTHON) -m pytest -m exclusive

demo:
	scripts/install_packages.sh demo
	$(MAKE) build
	PYTHONPATH=tests $(PYTHON) -u scripts/demo.py

lint:
	scripts/install_packages.sh develop
	JOBS=$(JOBS) scripts/lint.sh

clean:
	rm -rf build
