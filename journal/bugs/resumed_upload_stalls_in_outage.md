# A resumed upload waited for its deadline while two replicas were down

**Found by** an independent test of replication under faults, `record/resumed_upload_stalls_in_outage.py`: the interrupted file took 85 to 104 s, and a new one 11 s.

**Cause.** The entry server asks an agent for a new epoch only if one replica has reported that it may commit. The surviving replica sends no status before it has adopted the earlier attempt's bytes,
and that adoption needs the new replica, which needs the new epoch.

**Fix.** A replica that may commit sends an `AdoptionNotice` when it starts an adoption. The file is saved after 11 s.

Rejected: a status without the held size, which a quorum would count as a commit at offset 0; and asking without any report, which would make an agent beside a blocked disk take a new id every second.

**Cost.** One more message from each replica when an upload resumes.

**Test.** `SevenServerTest.AnAgentIsToldToTakeANewEpochWhileAnAdoptionLacksItsQuorum`.
