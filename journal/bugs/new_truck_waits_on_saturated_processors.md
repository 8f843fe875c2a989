# On saturated processors, a new truck's urgent file takes 3 s

**Found by** `haul stress overload`, on 100 seeds from 990171000.

**How it shows.** Seven fail. In 990171003, 990171023, 990171079 and 990171087, a new truck's urgent file takes 2.7 to 2.9 s, against a limit of about 2.6. Two of those took 1.3 to 1.5 s before
[the links' admission](../link-admission.md) and [the backoff](../overload-backoff.md), and 1.8 to 1.9 with the first alone. 990171027 and 990171039 regain 89% of their goodput instead of 90. In 990171043, one truck waits for 5 s afterwards.

**Open,** and not traced. Before these changes, about 3 seeds of 100 failed.
