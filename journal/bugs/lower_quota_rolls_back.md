# A quota below the month's usage was rolled back

**Found by** an independent trial of the manual. `fleet configure` with a `monthly_quota` below the usage of a truck's only link ended as
`rolled_back: no server was reachable within 30 s`, although every server was ready. The truck kept uploading, so the office could not cap a truck that overspent.

**Cause.** A trial could use an exhausted link's allowance of 32 KiB only if the previous connection had needed it too. That was meant to catch a mistyped quota.

**Fix.** A trial may always use an exhausted link, and the allowance starts after it. The rollback exists to keep a truck reachable, and an exhausted link stays so: it fetches orders every six hours.
`monthly_quota = 0` has no allowance and still rolls back; the error now names the settings to check.

**Rejected.** A clearer error alone would leave the office without the cap. The first fix charged the trial to the allowance, which passed at 1 MB/s. But the meter is read every
20 ms, so at 10 MB/s the last bytes of the stopped upload used it up.

**Cost.** A quota that is too low by mistake stops that link's uploads for up to six hours after its correction, and stops no rollout. `fleet status` shows `blocked_by: quota`.

**Test.** `test_quota_below_the_months_usage_applies_and_stops_a_running_upload`.
