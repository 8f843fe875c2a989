"""Applies a workload's `host_pauses` to real processes, with SIGSTOP and SIGCONT."""

import contextlib
import random
import signal
import threading
from collections.abc import Iterator

from harness import Process


@contextlib.contextmanager
def pause_processes(processes: list[Process], pauses: dict[str, float] | None,
                    seed: int) -> Iterator[None]:
    is_finished = threading.Event()

    def pause_repeatedly(process: Process, generator: random.Random) -> None:
        assert pauses is not None
        mean_interval_s = (pauses.get("mean_interval_ms") or 100) / 1000
        max_duration_s = pauses.get("max_duration_ms", 5) / 1000
        while not is_finished.wait(generator.expovariate(1 / mean_interval_s)):
            process.send_signal(signal.SIGSTOP)
            is_finished.wait(generator.uniform(0, max_duration_s))
            process.send_signal(signal.SIGCONT)

    threads = [threading.Thread(target=pause_repeatedly,
                                args=(process, random.Random(f"{seed} {index}")))
               for index, process in enumerate(processes) if pauses is not None]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()
