# One agent seed stalled after three of five servers were destroyed

**Found by** a sweep of 20,000 agent seeds at 3770e58. Its number was not recorded, and the sweep was not repeated.

**Cause,** by reading. Two servers remained, and a map needs three, so the simulated operator could neither declare a server lost nor add one. The cluster rightly waited. Seed 10067945 had stalled in the same way.

**Fix.** None in the product. Four minutes after that commit, 64203ec made the simulated operator start a destroyed server on an empty disk in that state, as a real one must.
