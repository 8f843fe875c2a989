# Retained logs beyond 1,024 lost lines

**Found by:** an independent test of the journal's known issues

**How it showed:** Of 1,100 saved logs that could not be deleted, about 50 lost an appended line, without a gap record.

**Cause:** A watch holds a descriptor, so further logs had none.

**Fix:** The agent also polls the stat of every retained log: every 200 ms, or every 10 µs for each of them. That also covers a missing inotify.

**Cost:** Five stats a second for each such log, up to 100,000 in all.

**Test:** The reproduction `retained_logs_beyond_limit_lose_lines.py`.
