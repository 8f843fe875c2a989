# A fleet's day, from the documentation alone

## Problem

Each layer had its own tests, but nothing ran the agent, the `packet` network, a cluster, S3 export
and power loss together, and the documentation had only been read beside the source. The trial was
first set up by hand from the README, `docs/` and `--help`, and every obstacle was recorded.
`benchmarks/operator_day.py` now repeats it; `tests/test_operator_day.py` runs 150 files in 45 s.

## Set-up

Three servers with a static map, each in its own namespace, export to a versioned MinIO bucket and
call a webhook. All limits and timeouts have their defaults. Each of two trucks has an emulator with
Wi-Fi (100 Mbit/s), a metered modem (15 Mbit/s) and a modem with a 20 MB quota (10 Mbit/s).
Incidents have priority 9. Video is `prefer_unmetered` on one truck and `unmetered_only` on the other.

Each truck writes 500 files in place during the day: three of 120 MB, one of 60 MB, 20 clips, 20
incidents, 20 empty files, 15 with odd names (control characters, invalid UTF-8, 255 bytes, a path of
908 bytes), and telemetry.

| Time | Event |
|---|---|
| 25 s | Departure: Wi-Fi stops answering, and its interface stays up |
| 45 s | The server with the most open uploads loses its link, then gets SIGKILL |
| 65 to 140 s | A tunnel, longer than the upload deadline |
| 155 to 160 s | Both agents get SIGKILL, and restart while that server is still down |
| 180 s | Arrival: Wi-Fi returns |
| 185 s | The server restarts |

SIGKILL keeps the page cache, so this does not test the loss of unsynced writes; the simulated disk
does.

## Result

`benchmarks/operator_day.py --seed N`, on an AMD EPYC with 32 vCPUs under KVM, shared with other load.
The seeds ran on successive builds, as the fixes below were made.

| Seed | Files | Objects | Webhook deliveries | Arrival to empty spools and servers | Incident latency, median and maximum | Largest use of the 20 MB quota |
|---|---|---|---|---|---|---|
| 1 | 1,000, 995 MB | 1,000 | 1,009 | 21.5 s | 1.14 s, 3.05 s | 20.04 MB |
| 2 | 1,000, 991 MB | 1,000 | 1,004 | 20.1 s | 1.07 s, 6.18 s | 20.04 MB |
| 3 | 1,000, 990 MB | 1,000 | 1,036 | 20.0 s | 0.82 s, 1.77 s | 20.03 MB |
| 4 | 1,000, 991 MB | 1,000 | 1,015 | 20.2 s | 0.68 s, 1.87 s | 20.03 MB |
| 5 | 1,000, 994 MB | 1,000 | 1,004 | 20.4 s | 0.97 s, 2.43 s | 20.03 MB |

Every file had exactly one object version with the right SHA-256, the bucket held no other upload,
and `haul list` agreed with the webhook. Incident latency runs from the file's close to its `saved`
log line, for incidents written with coverage and at least 5 s before an outage. Seed 2's maximum is
an incident written 2 s after the tunnel, behind eleven older ones. Webhook deliveries above 1,000
are retries with the same `id`, or new completions of files that a truck offered again; a consumer
that wants each file once must deduplicate by `export_key`.

The short day also passed with 15 further seeds, nine of them three at a time on two cores.

To show that the checks can fail, one run had no rules and no quota, and its bucket was altered
afterwards. It reported the replaced content, the second version, the extra object, both exceeded
quotas and four videos sent over modems.

## Obstacles

No file was lost, duplicated or damaged, even in the first run, and the README's quick start ran as
printed. Every obstacle was in what an operator is told.

| Obstacle | Fix |
|---|---|
| 67 s into the tunnel, `haul status` showed the truck as `connected`, because a dead connection still existed | It shows the age of the last report or handshake |
| One server's old report of a truck hid another's new one: 64 files and no link, against 225 files and a working modem | The newest report wins |
| After its power loss, a truck with 271 files reported an empty spool for 10 s, so `HaulTruckSilent` could have missed it | A new backlog is reported at once |
| A mistyped `[link.NAME]` silently left the real modem unmetered and without a quota | The agent logs each link's policy, and warns if a configured link is absent while another has no settings |
| `unmetered_only` without any metered link passed `config check` | A warning |
| With a missing bucket, servers gave no warning before the first upload | A probe at the start sets the export warning |
| `config check` accepted another server's certificate, and `serve` then failed to bind an address that was not in the file | Both name the mismatch; bind errors name their setting |
| The agent logged neither lost links nor recoveries | One line for each link state and each continued class |
| A class that waited for Wi-Fi was `connecting`; classes had no backlog, and the last error no age | The state `awaiting_link`, a file count and the age |
| `agent status` refused `--config` | It reads `state_dir` from the file |
| With a server down, the head of `haul status` said only `ready` | A `Warning` line |
| Peer failures were logged by address, and neither the peer's return nor the end of catch-up at all | All three are logged, by name |
| The emulator's page did not say how to run several trucks or servers | It describes one emulator and one NAT per truck |
| A class that only awaited Wi-Fi logged `error uploads failed` at the upload deadline | One warning that it waits for an unmetered link |

## Behaviour that surprises, and stays

- A class sends its oldest file first, so a 60 MB file held back all telemetry of its class until
  after the tunnel. A rule that gives telemetry priority 1 puts it in a class ahead.
- The default `links = "any"` uses metered modems beside a working Wi-Fi. To avoid that, end the rules
  with `pattern = "*"` and `links = "prefer_unmetered"`.
