"""F9: a report that is delayed by seconds replaces no later one.

A single server's clock, which was 10 minutes fast, is corrected during the truck's session. A proxy
then holds a report of the agent, which is killed and reports again directly. The proxy delivers the
old report. --control omits the server's step.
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


def run_delay():
    clock = harness.FakeClock(0 if harness.IS_CONTROL else 600)
    server = harness.Server().start(clock.prefix)
    server.wait_until_ready()
    proxy = Proxy(server, 7900)
    agent = harness.Agent([SimpleNamespace(address=proxy.address)], harness.ON_REQUEST).start()
    agent.run_control("pause")
    time.sleep(3)
    clock.set_offset(0)
    time.sleep(8)
    proxy.is_holding = True
    agent.add_file("backlog.bin")  # The change of the backlog causes a report.
    time.sleep(8)
    agent.stop(signal.SIGKILL)
    agent.write_config([server], harness.ON_REQUEST)
    agent.start()
    server.set_configuration("# comment\n", "--truck", harness.TRUCK)
    server.wait_until_applied("truck_configuration")
    time.sleep(3)
    proxy.is_holding = False
    time.sleep(10)
    state = server.get_document("truck_configuration").get("state")
    return state == "applied", f"{state=}"


harness.run_scenario(run_delay)
