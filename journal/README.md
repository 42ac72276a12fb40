# Journal

Each `bug-*.md` describes one bug: who found it, how it showed, its cause, the fix and its test. The
[known issues](../README.md#known-issues) list those that are open. Each other file describes one design
decision, with the options that were tried and their numbers.
