# An overtaken upload failed during an outage of less than 60 s

**Found by.** `haul stress transport --seed 70027128`, the only P5 violation in 30,000 new seeds. 0.2.0 fails it too.

**How it showed.** One of seven files failed 57.4 s after the last commit, while the server was paused.

**Cause.** An upload has its own deadline of 61 s once a later one has overtaken it. The end of an outage cancelled that
deadline, but it kept running during the outage. A file that had been overtaken long before thus failed in a short outage.

**Fix.** The deadline is cancelled once the server has been silent for 2 s and no connection works. The deadline of the whole queue still
applies. Silence alone would not do: an idle server that stalls one upload is silent too.

**Cost.** None.

**Test.** `ClientTest.AnOvertakenUploadSurvivesAnOutageBelowTheTimeout`.
