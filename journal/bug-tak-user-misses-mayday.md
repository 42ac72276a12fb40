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
| Repeat after each user's reports | Chosen. It is no proof either: a user whose connection fails right after both reports gets the chat only when a report has gone stale or the gateway reconnects. |

- **Cost:** With one user, a change is sent three times. With many, at most once more every 5 s until each has reported twice.
- **Test:** `test_user_who_was_briefly_disconnected_gets_what_it_missed`.
