# The fault search on thousands of fresh seeds

**Question.** Which wrong answers does the fault search give on fresh seeds of every size, how often, and do the fixes remove them? A few hundred seeds cannot rank
kinds that show once in a thousand, and 32 shared cores run no more than that in time. So each search runs on borrowed machines, which are returned when it ends.

The second search asked the same of the first fixes, together with the whole runs of [the rules for weak links](weak-links-at-full-size.md).

The third search asked it of the frozen transport, together with the reference scenarios on three seeds and the slow fault tests, whose figures the manual gives.
