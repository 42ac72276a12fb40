# A TAK user who was disconnected for seconds missed a MAYDAY

- **Found by:** model testers, with taky.
- **Symptom:** What arrived in the gap never came. A deleted safety zone stayed, or returned, because taky ignores deletions in its store.
- **Cause:** A pong proves that the server has an event, not that a user has. The history was repeated only for a user whose report had gone stale.
- **Fix:** Each change is repeated after the next two position reports of each user, oldest first, and before any new chat. ATAK keeps one chat
  for each `messageId` (`ChatDatabase.addChat`, `addOrAckChatLine` in ATAK-CIV 4.6.0.5). A deletion first replaces taky's stored marker with one
  that is stale in 3 s, and is repeated at each refresh.

| Option | Outcome |
|---|---|
| Learn of the reconnection | taky sends nothing at a disconnection (`client_disconnect`). |
| Chat receipts | ATAK sends them only in a conversation with one contact (`GeoChatService.onCotEvent`). |
| The whole history at each refresh | Not built: 500 chats a minute for each user, and up to 60 s late. |
| Repeat after each user's reports | Chosen. It is no proof either: a user whose connection failed right after both reports still missed the chat. |
| More repeats after reports | Rejected: any fixed count fails the same way, and the cost grows with the users. |
| Also repeat each change at ages that double from 15 s | Added. These repeats do not depend on reports and never end, so a link that works again after a time T has the change by 2T + 15 s, plus a ping interval. |

These repeats first [overtook a reconnected user's replay](bug-tak-repeat-overtakes-replay.md).

- **Cost:** With one user, a change is sent three times. With many, at most once more every 5 s until each has reported twice.
  The doubling adds 13 repeats in a change's first day, whatever the number of users.
- **Test:** `test_user_who_was_briefly_disconnected_gets_what_it_missed`, `test_user_whose_link_loses_each_replay_gets_a_chat_later`,
  `test_chat_is_repeated_without_a_report`.
- **Still open:** Each chat's repeats have their own times, so those that a link has lost can arrive newest first. Repeating all earlier chats with each
  would cost the whole history every few seconds. `test_chats_that_a_failing_link_has_lost_arrive_in_order_at_the_next_report` is the expected failure.
- **No fix without receipts:** The gateway reads the same reports whenever the loss began and ended. So any chat that it sends may be the first to arrive after a loss of all
  earlier ones, and only the whole history before each chat would keep the order. That is 0.4 MB for each chat. Each has its send time.
