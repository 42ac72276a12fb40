# Meshes often need more than 120 s to converge after faults (open)

**Found by** the fault search. From seed 5100001, 22 of the first 500 `tiny` and `small` cases failed, and 28 of the first
45 `medium` ones; at `5bce3e4`, 29 of those 45. After the later fixes, 27 of the 45 failed, and 21 of 500 fresh `tiny` and
`small` cases from seed 6200001. All failures were then late convergence or stuck copies.

**Fixed.** A relay without spare airtime advertised one digest in an otherwise empty turn, and a matching digest from one
side of a chain postponed its own for the other side. One difference went unnoticed for 280 s. Both are changed
(`test_idle_relay_without_spare_airtime_advertises_several_digests`), but the number of failed cases did not fall: 19
before, 21 after.

**Traced, and not fixed.**

- Hundreds of short messages and receipts, each repeated by every relay, exceed what the turns carry in 120 s.
- With 30 or more nodes, three to four own entries compete for each window. A long message needs eight windows, and no
  relay says which fragments it lacks.
- Recruited radios take the colours that repeaters had reused, and collide with repeaters that they do not hear.
- A gap notice needs over 80 s without any sign of a holder, which leaves little of the 120 s.

**Test.** `test_medium_meshes_converge` in tests/soak/test_quick_seeds.py, a slow expected failure.
