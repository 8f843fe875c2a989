# Three checks that changed before 0.2.0

**Found by** a review of the journal (RS47 to RS49). A developer who wrote none of the changes judged them.

**RS47: the document test runs 400 seeds, not 200.** Its property is that every confirmed write survives; the required 1,000
confirmations only keep it from passing vacuously. A write now needs three of five syncs, not two, so with half of all messages lost fewer are confirmed.
The first 200 seeds and every fault are unchanged, so the change was right. But it halved the floor per seed. The seeds confirm 1,492
writes, and the floor is now 1,300.

**RS48: the fleet benchmark accepts exit code 3 from a repeated request.** If a server dies during `request --wait`, the request stays in force, the
truck saves and deletes the clip, and a second request rightly matches nothing (F3). The benchmark accepts 3 only after 75, and then
compares the downloaded clip. A clip is `on_request`, so a lost request fails that comparison. The change was right, but had never run. With three
servers and three agents on one machine, a server was killed while requests waited: 8 repetitions exited with 3, and all 66 clips were intact.

**RS49: the slow-connection test waits 240 s for its starting condition.** That wait ends when the server has reset 100 connections for memory.
It measures how fast the generator runs, which nothing promises. The condition, the workload and the other truck's 15 s are unchanged, and the load
lasts 300 s, so it still covers those 15 s. The change was right.
