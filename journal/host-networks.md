# Addresses and firewalls of real hosts

| Problem in 0.1.1 | Options | Choice |
|---|---|---|
| A link-local or static address was preferred to the route's | Reimplement RFC 6724 and the IPv4 rules; ask the kernel through a connected UDP socket | Ask, for routes of the main table. A policy table is usually selected by the source address, so the question has no answer there; its `src`, the scope and the gateway's subnet decide |
| A firewall that rejects with a RST killed every connection on raw-IP modems, because AF_PACKET hid the SYN from connection tracking | The server's eBPF bypass (needs Linux 6.6 and two capabilities); a raw IP socket, as on Ethernet | The raw IP socket. AF_PACKET remains for IPv6 without a route. The extra CPU time was not measured |
| The same firewall on a server | Send through the IP layer, which routes each ACK; name the rule | Without the bypass, the server logs the rule |
| A firewall's refusal showed only as a timeout after 61 s | | Counts by errno, and one warning for each |
| Several addresses of one server | Rotate after unanswered SYNs; try all at once | At once, at most four. Rotation would try a dead address when a path returns, which costs up to 3 s |
| NAT64 | Only RFC 7050; only the well-known prefix | Both at once. The system has one resolver, which may belong to another carrier |
| Strict `rp_filter` dropped `udp` replies on every link but the routed one | A connected socket (the filter runs before any socket lookup); a routing rule (needs `CAP_NET_ADMIN`, and changes the host); a packet socket | The packet socket, where the link is strict and the process has `CAP_NET_RAW`. Otherwise one warning after 1 s without a reply |

## The two networks in 0.3

Host names are resolved in the background, and again after failures. An IPv6-only link reaches IPv4 servers through
NAT64, with `64:ff9b::/96` or the prefix that `ipv4only.arpa` reveals.

**Server.** Each packet thread has a 32 MiB ring per address family, to which a BPF program steers its connections.
Replies return to the interface and link address that a packet came from. `0.0.0.0` and `[::]` follow up to 256 of the
host's addresses.

On `udp`, `allowed_prefixes` and `denied_prefixes` apply to the datagram's source.
