.PHONY: build

build:
	cmake --preset release
	cmake --build build/release --target haul
