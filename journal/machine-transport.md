# The transport between machines

## Problem

Machines spoke our own handshake and record layer: salts, HKDF and ChaCha20-Poly1305. Nobody else had
reviewed it, and it had no forward secrecy, although it carries the nodes' private keys. Users know
only `CELLMESH_TOKEN`, and that had to stay.

## Options

| Option | Result |
|---|---|
| TLS with a pre-shared key | The natural fit, but `ssl` has it from Python 3.13, and we support 3.11. `sslpsk3` would add a dependency for it. |
| Noise `NNpsk0` | The last releases of `noiseprotocol` and `dissononce` are from 2020 and 2019. Messages end at 64 KiB, so we would still write a record layer. |
| TLS with any certificate, then a proof of the token | The proof and its channel binding are a handshake of our own again. |
| Mutual TLS with one certificate derived from the token | Standard library and `cryptography` only. **Chosen.** |

ALPN replaces the first message that named the mode. A host of the wrong mode is now refused in the
handshake; before, it took one of a run's `--hosts` slots.

As before, anyone who reaches the port can test guesses of the token offline. Each guess now costs one
scrypt instead of one HKDF.

## Cost

Two processes on loopback, old and new alternately, three times each, on a shared 32-core machine.
Round trips are medians of 3,000.

| | Own handshake | TLS |
|---|---|---|
| First connection, with the key derivation | 6.3, 6.5, 6.7 ms | 88, 79, 78 ms |
| Round trip of 200 bytes | 117, 101, 95 µs | 121, 111, 109 µs |
| Round trip of 20,000 bytes | 150, 140, 127 µs | 166, 165, 153 µs |

It has not been run between real machines.
