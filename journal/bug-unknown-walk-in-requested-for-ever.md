# A reader requested the last status of an unknown walk-in for ever

**Found by** reading the code.

**Cause.** A reader requests a stopped owner's last text cells until it reports the owner gone. A walk-in whose identity
never arrives gets no such report, so the request was renewed in every lap.

**Fix.** The requests end 15 minutes after the shutdown notice arrives. Digests still repair the entries later.

**Test.** `test_last_status_of_an_unknown_walk_in_is_requested_only_until_the_gone_timeout`.
