# Copies are stale or stuck

**Open.** Found by the checker on the reference scenarios.

A cycle of `millbrook` takes 183 s, and telemetry ranks below every fix, so 372,034 pairs are stuck.
At the slowest modem settings, the cold start alone takes over 15 minutes.
