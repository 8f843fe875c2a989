# The agent on a real truck's host

| Problem | Options | Choice |
|---|---|---|
| A dead FUSE mount blocked the one spool thread | A fixed pool only postpones it; a thread per mount needs a `stat` of the mount, which blocks too | Threads on demand, with at most four reads per device and one scan job per directory. A scan ends without a directory that has not answered for 10 s. |
| Eight refused files suspended their class, and were the first to be tried again | No suspension would let a full server refuse 100,000 files every 5 min over a metered link | Files with fewer failures go first. After 64 refusals in a row, the lane tries the newest file every 5 s. |
| Modems swap names at boot | The MAC address is absent on raw-IP modems and random on others; the IMEI needs ModemManager | The device's path on its bus, or else the MAC address. New hardware under an absent link's name inherits it. |
| Empty directories exhaust the inodes | Deleting all would break a recorder that expects `incidents/` to exist; a setting alone leaves the default broken | By default only long numbered series, and only under pressure. `empty_dir_timeout` covers other layouts. |
| The reserve for priority 9 | On top of the quota would exceed the plan | Inside it, and held back only if a rule has priority 9. Such files share the other files' connections until a link is in its reserve, so an urgent clip needs no handshake. |
| A deadline for a file dated 1970 | Run time alone makes 48 h last five shifts; the stored lower bound jumps by months at the first contact | The first observation is stored as run time, and as wall time once a trusted clock is known. The age is the greater difference. |
| A truck clock a year ahead refused every server | Trusting the server's time alone lets one wrong server do the same | Certificates expire by the stored bound, which takes the lesser of the two clocks. A server's time outside its own certificate is ignored. |
| An ignition cut lost 0.5% of the month's count, 250 MB at 50 GB | Counting ahead would overbill | Every journal write carries the counts, and 512 KiB of unsaved bytes force one. |
