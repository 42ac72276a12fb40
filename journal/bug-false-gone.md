# Running radios are reported gone

**Open under overload and faults.** Found by the checker on the reference scenarios.

Liveness sets of 100 bits covered the roster too slowly. A set may now grow to one bit for each owner as
it ages, which removes the reports of `millbrook`. An owner that no relay hears for 15 minutes is still
reported gone: 1,221 reports on `implosion` (3,300 s), 489 on `churn` and 8,258 on `surge` (2,400 s).
