# An observer of the first handshake can join or reset a connection (open)

**Found by.** Code review (RT12).

**How it showed.** Not reproduced with a script; it follows from RFC 8684 section 3.1, which sends both keys in the clear.

**Cause.** The HMAC of a join and the key of MP_FASTCLOSE prove only knowledge of those keys.

**Why it stays open.** P3 refuses an unknown token, a bad HMAC and a refused policy. This observer has the token and a correct
HMAC, and its packets are the same as the truck's own from a new address. Keys derived from TLS would end it, but not within RFC
8684, which the brief prescribes and Linux speaks. The observer was on the first path, where it could already reset the subflow.
It reads only ciphertext, any byte that it injects fails a TLS record, and no offset counts as saved without a message inside TLS.
The truck then opens a new connection with new keys.

**Test.** None: no promise gives a result to expect. The simulation covers the consequences, with resets, forged DATA_ACKs and
rewritten records.

An independent review found the argument sound for peers that follow the RFCs.
