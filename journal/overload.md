# The transport under overload

**Question for many machines.** One hour of 640 nodes takes 50 core-minutes, and shortened runs have hidden a regression. Which rows and records does each
reference scenario send, and which of the variants below are better on whole hours, on three seeds?
A second question: do 10,000 fresh seeds of the fault search, which take 10 core-hours, show a wrong answer?
