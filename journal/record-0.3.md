# The record of 0.3 against its promises

**Problem.** The records of 0.2 covered none of the operations that 0.3 adds, and never checked P2's 2 s, P3, P6 or P9.
These checks were written from the brief and the manual, without the code. They extend three tools:

| Tool | Set-up |
|---|---|
| `tests/fault_record/record_history.py` | One to six servers on loop disks, with about 12 to 25 concurrent clients, under 25 kinds of faults, often two at once |
| `scripts/run_audit.py`, `run_outage_audit.py` | The [shift change](audit.md), and twelve servers that lose a zone and one more |
| `scripts/run_transport_audit.py` | Real packets: failing paths, joins in a capture, and cells shared with the kernel's flows |
