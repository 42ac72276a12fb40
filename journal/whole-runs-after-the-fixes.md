# Whole runs after the fixes of 0.6.0

**Question.** The fixes were checked on small meshes. Do the 14 reference scenarios, at full size and on three seeds, have a safety violation or a false gone
report under the stricter checker, and what did the fixes cost them? Each of the 42 runs takes a core for about 15 minutes, so they ran on a cluster.
