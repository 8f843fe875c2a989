# The cluster's figures of release 0.3.0

Two questions remain that one machine cannot answer, since its servers share the processors, the disk and the loopback interface.

1. Does each of 100 servers commit 90% of what each of 10 does?
2. Do 40 servers keep 120,000 trucks saving through the loss of a zone and one more server, and does every file reach the archive?

## Ten servers against a hundred

100 virtual machines of 4 vCPUs each ran one server and one generator, alternately as ten clusters of 10 and as one of 100, so both sizes had the same machines and
the same network. Commit cd2137f3; no export; 20 s a run, and three files of each generator were read back.

    run_fleet.py load N --duration 20 --threads 2 --trucks 120 --connections 120 --busy-connections 24 --file-rate 0 --truck-mbit 50 --rtt-ms 20 --verify 3

| Three runs each | 10 servers | 100 servers |
|---|---|---|
| Gbit/s per server | 0.533, 0.547, 0.533 | 0.412, 0.402, 0.406 |
| The server's CPU-seconds per GB | 11.5 to 12.1 | 13.1 to 13.5 |
| Messages between servers per MB | 26 to 27 | 33 |
| Busiest entry server over the mean | 1.3 to 1.6 | 1.7 to 2.0 |
| First run: bytes stored, and sent to peers, per committed byte | 2.85, 1.84 | 2.99, 1.99 |
| First run: cores for the server; the generator, tunnel and kernel; idle; the hypervisor | 0.83; 2.33; 0.37; 0.47 | 0.70; 2.22; 0.63; 0.45 |

**That is 76%, as with 0.2.0, and misses the target of 90%.** Per CPU-second of the server it is 89%, where 0.2.0 had about 63%. Two causes are measured:

- Ten servers send 7% fewer bytes through the tunnel per committed byte. Their third copies fall behind, and a tenth of the trucks reach the server on their own machine.
- A hundred servers batch less, so each byte costs 12% more of their time, and they are idle more often while the busiest entry server has twice the mean load.

The server is only a fifth of each machine's time, so this set-up mostly measures the tunnel. I did not separate the rest.
