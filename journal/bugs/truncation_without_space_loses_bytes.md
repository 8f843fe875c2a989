# Without space for a capture, a truncation loses uncommitted bytes (open)

**Found by** the developers, as limit C of the guarantees.

**How it shows.** The spool has no space for a capture, so the agent uploads the log itself. A truncation then destroys the bytes that no server has committed. A gap record reports them.

**Why no complete fix exists.** No unprivileged reader can delay a truncation while a writer has the file open, so the bytes need a second copy before it. Without a link, they grow beyond any memory or reserve.

| Option, none built | Why not |
|---|---|
| Capture only the uncommitted tail | It helps only with a link. A capture and its hash are a prefix of the generation throughout the agent |
| Keep the tail in memory | It is bounded too, and is lost at the power-off that ends each trip |
| Capture below `min_free_space` | It takes the space that the recorder was promised |

**Test.** `SpaceTest.TruncationLosesNoByteOfALogWithoutACapture`, an expected failure.
