# Verifying the new core at scale

## The question

The new core is accepted when 10,000 fresh soak seeds show no safety violation, and the twelve reference scenarios no
false or late gone report on three seeds. On 32 cores, 1,100 `tiny` seeds found four safety violations of three different
causes, each in one or two seeds. So rarer ones are likely, and only a search ten times as large, with the larger size
classes, can show them. That search and the 36 reference runs need about 50 core-hours for each version of the code.

The smallest cluster that gives one answer in about ten minutes has 100 to 300 cores. The runs are independent, and
deterministic for a seed and a commit, so each failure is replayed on one machine.
