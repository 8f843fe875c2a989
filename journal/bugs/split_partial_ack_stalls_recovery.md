# A partial ACK in two parts stalled the recovery without SACK

**Found by.** `haul stress transport --seed 1783`, after the [controller's revision](../expiring-verdicts.md), which changed no rule of this recovery.

**Cause.** Without SACK, an ACK counted as partial only if it covered a retransmitted segment. At 7.676 s, middleboxes acknowledged a retransmission and then,
within a millisecond, the bytes up to the next hole. The first ACK declared the following segments lost. The second arrived before any of them was sent again,
so it counted as an ordinary ACK: it revealed no hole, discarded the count of duplicate ACKs, and gave an RTT sample that included the wait behind the hole.
Duplicate ACKs start no retransmission during a recovery, so the hole waited for the timeout at 9.804 s.

**Fix.** An ACK is also partial if it covers a segment that was declared lost. The result no longer depends on whether the pacer has released the retransmission.
The seed's longest pause fell from 2.484 to 0.879 s. Of 3,000 seeds from 5000, the same four fail before and after.

**Test.** `SenderWithoutSackTest.RetransmitsTheNextHoleAfterASplitPartialAck`, and the seed in `tests/test_stress.py`.
