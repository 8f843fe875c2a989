# A stolen server key can revoke any certificate

**Status:** open. No code was changed.

**Found by:** recorded by the developers (RS22), from the design. There is no script.

**How it shows:** Replicated revocations are unsigned, so the holder of a server's key can add any serial number. It can also
tell a truck that its files are saved, after which the truck deletes them.

**Why unsigned revocations cannot be refused in this release:** Two promises require accepting them.

1. In a rolling upgrade, a list may be installed on a server of 0.2.0, and must apply on all. That server sends bare serial
   numbers, authenticated only by its key. A thief with that key can send the same bytes, so no recipient can accept one and
   refuse the other.
2. No later list undoes a revocation. Those that 0.2.0 has stored have no signature, their `crl.pem` may be gone, and after a
   rotation so is the key that could sign them. A new server must still take them from its peers.

Refusing them would readmit revoked holders, which is worse than a denial of service by someone who can already remove every
file. A fix takes two releases: one that stores signed lists beside the serial numbers and has the operator install the current
list once more, and a later one that ignores the unsigned ones.

**Why false commits cannot be detected:** A truck has one authenticated peer, its entry server, and a single server has no other
witness. In a cluster, signed acknowledgements from two replicas would be a new protocol, which 0.2.0 servers do not speak; the
thief would claim to be one. The same key can remove the saved files in any case.

**What limits it:** [Security](../../docs/security.md#threats) states the threat and the recovery. Revoking the server's
certificate ends both abilities on each host that has the list.

An independent review accepted this for the default of this release, but not as a proof: a setting could refuse new unsigned
revocations once all servers are upgraded. That was not tried.
