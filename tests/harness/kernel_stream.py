"""`haul pipe --plaintext` on a kernel Multipath TCP socket: kernel_stream.py MODE HOST PORT.

MODE `listen` copies one client to stdout, `echo` returns it, and `connect` sends stdin. The suffix
`-tcp` selects plain TCP.
"""

import socket
import sys

BLOCK_SIZE = 1 << 16
SOL_MPTCP = 284
MPTCP_INFO = 1
CHECKSUM_FLAG_OFFSET = 42


def report_connection(connection: socket.socket) -> None:
    """Prints mptcpi_csum_enabled of struct mptcp_info to stderr."""
    if connection.proto == socket.IPPROTO_MPTCP:
        information = connection.getsockopt(SOL_MPTCP, MPTCP_INFO, 64)
        print(f"checksums={information[CHECKSUM_FLAG_OFFSET]}", file=sys.stderr, flush=True)


def main(mode: str, host: str, port: int) -> None:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    protocol = socket.IPPROTO_TCP if mode.endswith("-tcp") else socket.IPPROTO_MPTCP
    mode = mode.removesuffix("-tcp")
    with socket.socket(family, socket.SOCK_STREAM, protocol) as endpoint:
        if mode == "connect":
            endpoint.connect((host, port))
            with open(0, "rb", buffering=0) as source:
                while block := source.read(BLOCK_SIZE):
                    endpoint.sendall(block)
            report_connection(endpoint)
            endpoint.shutdown(socket.SHUT_WR)
            sys.exit(0 if endpoint.recv(1) == b"" else 1)
        endpoint.bind((host, port))
        endpoint.listen()
        with endpoint.accept()[0] as client, open(1, "wb") as output:
            report_connection(client)
            while block := client.recv(BLOCK_SIZE):
                if mode == "listen":
                    output.write(block)
                    output.flush()
                else:
                    client.sendall(block)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]))
