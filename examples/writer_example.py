#!/usr/bin/python3
"""Uploads standard input to `haul serve --network udp` as it is read, through the C interface."""

import argparse
import ctypes
import os
import sys

LINK_POLICIES = ["any", "prefer_unmetered", "unmetered_only"]

library = ctypes.CDLL("libhaul.so.0")
library.haul_get_error_message.restype = ctypes.c_char_p


class UploadOptions(ctypes.Structure):
    _fields_ = [("servers", ctypes.c_char_p), ("credentials_directory", ctypes.c_char_p),
                ("network", ctypes.c_char_p), ("interfaces", ctypes.c_char_p)]


class UploadPolicy(ctypes.Structure):
    _fields_ = [("priority", ctypes.c_int), ("links", ctypes.c_int),
                ("metered_interfaces", ctypes.c_char_p)]


class UploadStatus(ctypes.Structure):
    _fields_ = [("size", ctypes.c_uint64), ("committed_offset", ctypes.c_uint64),
                ("sha256", ctypes.c_char * 65)]


def check_result(result: int) -> None:
    if result != 0:
        print(library.haul_get_error_message().decode(errors="replace"), file=sys.stderr)
        sys.exit(result)


def upload_standard_input(options: UploadOptions, name: bytes,
                          policy: UploadPolicy) -> UploadStatus:
    writer = ctypes.c_void_p()
    status = UploadStatus()
    check_result(library.haul_upload_writer_create(ctypes.byref(options), name,
                                                   ctypes.byref(policy), ctypes.byref(writer)))
    try:
        while data := os.read(sys.stdin.fileno(), 1 << 18):
            check_result(library.haul_upload_writer_write(writer, data, ctypes.c_size_t(len(data))))
        check_result(library.haul_upload_writer_finish(writer, ctypes.byref(status)))
    finally:
        library.haul_upload_writer_destroy(writer)
    return status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("servers", "credentials_directory", "name", "--interfaces", "--metered"):
        parser.add_argument(name, type=os.fsencode)
    parser.add_argument("--priority", type=int, default=0)
    parser.add_argument("--links", choices=LINK_POLICIES, default="any")
    arguments = parser.parse_args()
    status = upload_standard_input(
        UploadOptions(arguments.servers, arguments.credentials_directory, b"udp",
                      arguments.interfaces), arguments.name,
        UploadPolicy(arguments.priority, LINK_POLICIES.index(arguments.links), arguments.metered))
    print(f"saved {status.size} bytes with SHA-256 {status.sha256.decode()}")


if __name__ == "__main__":
    main()
