# Backlogs and storms in the message window

Senders repeated records that a repeater already had, while their echo waited for that repeater's turn.
A backlog now goes on with its next records, and among many senders a retry waits for the echo.
