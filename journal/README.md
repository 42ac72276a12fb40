# Journal

Each `bug-*.md` describes one bug: who found it, how it showed, its cause, the fix and its test. The
[known issues](../README.md#known-issues) list those that are open. Each other file describes one design
decision, with the options that were tried and their numbers.

## Sessions of the last round

The round has four. One that was cut off before it handed in does not count.

| Session | Date | Work |
|---|---|---|
| 1 | 2027-01-09 | The bugs known at `5bce3e4`, and the first testers' finds. It includes the work of one try that was cut off. |
| 2 | 2027-01-09 | The collapse under overload, a dead radio's last values, and the finds of six more testers. |
| 3 | 2027-01-09 | False gone reports, a dead radio's last values, avoidable gap notices, slow convergence, and more testers' finds. |
| 4 | 2027-01-09 | Regressions of session 3, restores, message order across a lost disk, and more testers' finds. |
