# A stolen truck key can exhaust its truck's version order

**Found by** code review. A key can claim the highest epoch, after which no agent of that truck name can start. Other trucks and saved files are not affected.

**No fix was found that keeps the other promises.** Until its revocation the thief is the truck. A limit on one request's step only multiplies the requests: 2,097,151 reservations take minutes to hours. A limit by time would refuse an agent
that restarts in a loop, and tie the order to clocks. Replicas cannot refuse unreserved epochs, since a write needs no current replica. And resetting the order would let old attempts and tombstones outrank new ones.

The replacement takes a new name, as docs/security.md says. A default `truck_quota` was not added here: any fixed value refuses some legitimate fleet's uploads.

An independent review did not accept this as a proof. It proposed a bound on each step above the highest epoch that a replica
knows, with a rate limit. That was not tried.
