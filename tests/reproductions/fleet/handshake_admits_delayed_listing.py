"""F5: a listing that is delayed by seconds replaces no later one.

A proxy holds a listing of an agent, which is killed and lists its spool again directly. The truck
runs `haul send`, and the proxy then delivers the old listing. --control omits `haul send`.
"""

import select
import signal
import socket
import threading
import time
from types import SimpleNamespace

import harness


class Proxy:
    def __init__(self, server, port):
        self.address, self.is_holding = f"127.0.0.1:{port}", False
        self.target = ("127.0.0.1", int(server.address.split(":")[1]))
        self.listener = socket.socket(type=socket.SOCK_DGRAM)
        self.listener.bind(("127.0.0.1", port))
        threading.Thread(target=self.forward_datagrams, daemon=True).start()

    def forward_datagrams(self):
        upstreams, queue = {}, []
        while True:
            for source in select.select([self.listener, *upstreams.values()], [], [], 0.05)[0]:
                datagram, address = source.recvfrom(65536)
                if source is self.listener:
                    if address not in upstreams:
                        upstreams[address] = socket.socket(type=socket.SOCK_DGRAM)
                    queue.append((upstreams[address], datagram))
                else:
                    [client] = (key for key, value in upstreams.items() if value is source)
                    self.listener.sendto(datagram, client)
            while queue and not self.is_holding:
                upstream, datagram = queue.pop(0)
                upstream.sendto(datagram, self.target)


def list_spool_names(server):
    listing = server.read_objects("list", "--on-truck", "--truck", harness.TRUCK)
    return [entry["name"] for entry in listing]


def run_delay():
    server = harness.Server().start()
    server.wait_until_ready()
    proxy = Proxy(server, 7900)
    agent = harness.Agent([SimpleNamespace(address=proxy.address)], harness.ON_REQUEST).start()
    time.sleep(10)
    proxy.is_holding = True
    old_path = agent.add_file("old.mp4")
    time.sleep(8)
    agent.stop(signal.SIGKILL)
    old_path.unlink()
    agent.add_file("new.mp4")
    agent.write_config([server], harness.ON_REQUEST)
    agent.start()
    harness.wait_until(lambda: list_spool_names(server) == ["new.mp4"], "the later listing")
    if not harness.IS_CONTROL and server.send_file(agent.credentials) != 0:
        raise RuntimeError("haul send failed")
    proxy.is_holding = False
    time.sleep(10)
    names = list_spool_names(server)
    return names == ["new.mp4"], f"{names=}"


harness.run_scenario(run_delay)
