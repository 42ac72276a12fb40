# A shorter manual

## The problem

Each fixed bug had added its special case to the docs. They reached 39,000 words, over half of the README was
a list of bugs, and releases were named by commit hashes, because all of them had the version 0.1.0.

## What went where

A fact stays in the manual if a user needs it to do a task or to avoid a wrong conclusion.

| Other facts | Went to |
|---|---|
| Exact definitions of metrics, violations, exemptions, faults and audit findings | The docstrings of their packages |
| Lists of a command's options | `--help`, which already had them |
| How unusual files are read, and what the gateways do in rare cases | [input-rules.md](input-rules.md), [gateway-rules.md](gateway-rules.md) |
| Figures of earlier commits | [earlier-measurements.md](earlier-measurements.md) |
| The changelog's lists of fixes | Nowhere new: each has a `bug-*.md` |

The history format and the text coding stay whole, because other programs are written from them.

The two charts against flooding showed the previous protocol, and were removed with the script that pasted
them into the docs. `cellmesh compare` and `cellmesh capacity` draw them for any version.

## Version numbers

No stored format contains the package's version. It is part of the handshake between machines and of the keys
of unfinished sweeps, but both also hash the source, and so changed with every commit already.
