# Gone reports over weak links, at full size

**Question.** Do the rules for weak links remove the wrong gone reports at 640 nodes, and what do they cost? A wrong report shows in one run of three, and a run takes 20 minutes,
so the answer needs about 60 whole runs. They ran on borrowed machines, which were returned afterwards.
