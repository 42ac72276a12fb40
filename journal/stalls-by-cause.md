# Why messages and copies stall in the fault search

**Problem.** Outside duty cycle limits, 36 of 4,423 seeds had a message that did not arrive in 20 minutes of connection to a holder, and 239 a stuck copy.
We recorded every frame and its receivers in 19 of the former and 5 of the latter, and read the frames of about half of them. For the others we read only the links' delivery ratios and the queues' lengths.

| Cause | Seeds | State |
|---|---|---|
| The reader or holder is behind a relay whose parent receives about a fifth of its turns or less | 3004443, 3000801, 3003149, 3000498, 3003553, 3004220, 3000950, 3000364, 3000557 | A better parent helps where there is one. Otherwise it is the link's capacity |
| On such a link, renewed requests starve all others | 3004443 | [Fixed](bug-renewed-requests-starve-answers.md) |
| A requested message waits behind a radio's other offers | 3001626 | [Fixed](bug-requested-offer-waits.md) |
| After many lost disks or restarts, several relays have 15 to 140 records queued for over 10 minutes, and their turns are full | 3002604, 3002331, 3001748, 3001390, 3002912, 3001894, 3001642, 3000594; copies 3003177, 3004282 | Overload |
| Two repeaters exchange a backlog of long cells over a link that loses 20 to 40% | 3001603 | Overload. Each also repeats what it has just received |
| On a single path, answers and summaries leave no room for rows. A reader that has rebooted then shows none of an owner's cells | copies 3002506 | Overload: messages go first. One relay sent no row of its grandchild for 15 minutes |
| An owner has adopted its name after a lost disk, and a wiped reader has it only as `last_known` | copies 3000567 | Rule 8. All stores agree |

Seed 3002858 was not classified. The seeds have the options `--fire-day`, and mostly `--roster` and `--season`.

**Wrong guess.** Many stalled messages have the number 1 or 2, or go to a repeater. We found no rule that depends on either. A sender's later messages wait for its first, and a summary has the oldest keys in its largest range.

**What the fixes gain.** 41 failing seeds, each with two other random streams, so that neither side profits from their selection. The last column has all changes of this period, also those to parents and gap notices.

| Runs of 82 with | Before | Starved answers alone | All |
|---|---|---|---|
| `message_stalled` | 10 (42 messages) | 8 (39) | 8 (20) |
| `loss_without_gap_notice` | 4 (46) | 1 (4) | 2 (6) |
| `held_message_withheld` | 3 (33) | 1 (2) | 1 (1) |
| `undelivered_message` | 33 (1,385) | 34 (1,455) | 27 (1,119) |
| `stuck_copy` | 32 (1,287) | 32 (1,051) | 29 (1,200) |

**The limit.** A handheld may use 10% of the air, which is one turn of 110 bytes in 13 s. In an overloaded group of five, 57% of the messages in turns were new to no receiver, and the group gained about one message in 10 s at each node.
Less repetition is a change of the transport, and [earlier ones](backlogs-in-small-meshes.md) did not pay.

**A stall also withholds.** In seed 9102990, a reader holds 13 messages behind stalled ones of the same sender, which the checker reports as `held_message_withheld`. Its test allows that kind only for such a pair.
