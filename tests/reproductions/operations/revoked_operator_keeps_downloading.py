"""S4: a download that began before a revocation continues to the end of the file.

Steps: an operator starts the download of a 128 MiB file through the admin API, and reads 1 MiB.
Revoke the certificate, install crl.pem, and wait until the server refuses it. Read on.
Expected: the server closes the connection, as it does for revoked trucks and servers.
Actual: it sends the whole file.
--control: the download starts after the revocation.
"""
import http.client
import os
import shutil
import signal
import ssl
import time

from harness import (HAUL, IS_CONTROL, TRUCK, Server, get_credentials, require_condition,
                     run_command, run_isolated)

FILE_SIZE = 128 << 20


def start_download(server):
    credentials = get_credentials("operator", "operator")
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    context.check_hostname = False
    connection = http.client.HTTPSConnection(server.admin, context=context, timeout=30)
    connection.request("GET", f"/v1/upload/content?truck={TRUCK}&name=clip.mp4")
    return connection.getresponse()


def check():
    server = Server(1).start().wait_until_ready()
    server.send_file("clip.mp4", os.urandom(FILE_SIZE))
    get_credentials("operator", "operator")
    if not IS_CONTROL:
        response = start_download(server)
        response.read(1 << 20)
    run_command(HAUL, "credentials", "revoke", "--dir", "ca", "--name", "operator")
    shutil.copy("ca/crl.pem", server.credentials)
    server.handle.send_signal(signal.SIGHUP)
    require_condition(lambda: server.run_admin("list").returncode == 1, 20, "the refusal")
    time.sleep(5)
    byte_count = 0
    try:
        if IS_CONTROL:
            response = start_download(server)
        while block := response.read(1 << 20):
            byte_count += len(block)
    except (OSError, http.client.HTTPException):
        pass
    # Socket buffers hold less than half of the file.
    return byte_count > FILE_SIZE // 2, f"byte_count={byte_count} was read after the revocation"


run_isolated(check)
