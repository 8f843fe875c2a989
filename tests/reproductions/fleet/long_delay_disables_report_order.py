"""F9: after one report was delayed by over five minutes, a briefly delayed one replaces later ones.

A proxy holds the datagrams of an agent, which is killed and reports again directly. The proxy then
delivers them. This happens twice: first with a delay of 400 s, which a time namespace and
libfaketime simulate, then with one of a few seconds. With --control the first delay is 100 s.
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


def start_agent(agent, address, offset_s):
    agent.write_config([SimpleNamespace(address=address)], harness.ON_REQUEST)
    clock = harness.FakeClock(offset_s)
    agent.start(("unshare", "--time", "--monotonic", offset_s, *clock.prefix))


def delay_report(server, agent, port, first_offset_s, second_offset_s):
    """Returns the state of a configuration that was applied after the delayed report."""
    proxy = Proxy(server, port)
    start_agent(agent, proxy.address, first_offset_s)
    agent.run_control("pause")
    time.sleep(8)
    proxy.is_holding = True
    agent.add_file(f"backlog-{port}.bin", port * 1000)
    agent.run_control("resume")
    agent.run_control("pause")
    time.sleep(8)
    agent.stop(signal.SIGKILL)
    start_agent(agent, server.address, second_offset_s)
    server.set_configuration(f"# {port}\n", "--truck", harness.TRUCK)
    server.wait_until_applied("truck_configuration")
    time.sleep(3)
    proxy.is_holding = False
    time.sleep(3)
    state = server.get_document("truck_configuration").get("state")
    agent.stop()
    return state


def run_delays():
    server = harness.Server().start()
    server.wait_until_ready()
    agent = harness.Agent([server], harness.ON_REQUEST)
    offset_s = 100 if harness.IS_CONTROL else 400
    states = [
        delay_report(server, agent, 7900, 0, offset_s),
        delay_report(server, agent, 7901, offset_s, offset_s),
    ]
    return states[1] == "applied", f"{states=}"


harness.run_scenario(run_delays)
