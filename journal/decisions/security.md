# Security and protocol versions

## The problem

Any node that listened off loopback gave full access to whoever could connect. The gateway already refused cross-origin requests and foreign `Host` headers, but the nodes' profiling listener had neither check. Nothing compared versions, so a node of another release would have ignored unknown fields of a Raft command and diverged.

## Certificates

| Option | Verdict |
|---|---|
| A certificate per machine, for its host name | Lost. Every node may do everything, and there is no revocation, so the name protects nothing. Each new store would need the authority's key. |
| Any certificate of the authority | Lost. With a company's authority, every laptop would be a node, and so would Prometheus. |
| One DNS name per role, checked at both ends | Chosen. It also allows a certificate that reads only metrics. |

`cert` writes a directory per recipient, since a flat one invites copying the authority's key to every machine. A certificate and its key share a file, so that a renewal cannot leave half a pair. Nodes do not reload files: a rolling restart does the same with no further code.

A first sketch had one environment variable for the directory of both nodes and clients. The children of `up` would have inherited a client's value. Nodes now take only a flag.

## Tokens

One file that lists all tokens conflicts with a command that never overwrites: `cert` could not add a token. A file per hash lets old and new tokens overlap, and revoking is `rm`. The hash is unsalted SHA-256, which suffices for 128 random bits. `cert` writes a hash only together with a new token; restoring missing hashes would have undone a revocation.

The console keeps its token in `sessionStorage`. A cookie would be sent to every port of the host, and would need a login route.

The gateway speaks HTTP/1.1 over TLS as it does without, so its limit on connections and its deadlines keep their meaning.

## The version check

| Option | Verdict |
|---|---|
| A header on every call, checked by an interceptor | Lost. It costs something per call, and cannot explain a TLS mismatch, after which no call arrives. The Raft transport discards the errors of calls, so it would have needed logging of its own. |
| ALPN | Lost. It needs TLS, and its alert names no version. |
| A greeting of 14 bytes before TLS, repeated by the server inside it | Chosen. Both ends learn both versions, and whether the other has TLS. It adds one round trip to a connection, or two with TLS, and generic gRPC tools and proxies cannot connect. |

The repetition authenticates the greeting. It also makes a refused client certificate an error of the handshake, which in TLS 1.3 the client otherwise sees only on its first read.

A refusal by one coordinator is not final, or one wrongly upgraded coordinator would stop every store. A refusal by all is.

No version is negotiated or stored. A Raft command reaches replicas that its proposer is not connected to, so a version per connection could not make a new command safe. The rule of two releases does.

Checked with three builds, of (version, oldest accepted) = (1, 1), (2, 1) and (3, 2). All nine nodes of a TLS cluster went from the first to the second, one at a time, with an ingest during each restart; none failed, and `verify` passed. A worker of the third then joined. Against the first, a store of the third exited, and both ends named both versions.

## What TLS costs

A change moves 22 KB between nodes and 6 KB from the client. The machine was busy throughout, with a load average of 50 to 190 on 32 cores.

Go writes each TLS record of 16 KiB with a system call of its own, while gRPC writes up to 128 KiB at once. TCP segments per change rose by 30 to 50%, so I expected batching the records of one write to recover much of the cost. ee8eb47 does that, and 63caef1 removes it.

| Seeds | Figure | Clear text | TLS | TLS, batched |
|---|---|---|---|---|
| 81–83: in turn, 5,000 changes/s | CPU µs per change | 862, 1,045, 860 | 923, 1,128, 902 | 1,102, 1,057, 877 |
| | Segments per change | 1.47, 1.42, 1.27 | 1.87, 2.11, 1.93 | 1.61, 1.47, 1.28 |
| 91–93: all three at once, 3,000 changes/s offered and 2,000 to 2,700 reached | CPU µs per change | 1,223, 820, 744 | 1,192, 802, 802 | 1,288, 848, 854 |
| | Segments per change | 2.02, 1.16, 0.97 | 2.45, 1.43, 1.36 | 1.83, 1.03, 1.05 |
| `BenchmarkCall`, 1 MiB | CPU µs per call | 2,221 to 3,262 | 4,286, 3,324, 3,958 | 3,851, 3,974, 4,152 |

Batching removed the extra segments, but used less CPU in only two of six runs, and it adds a copy and a mutex. It may still pay on a network where a packet costs more than on loopback. [earlier-measurements.md](../measurements/earlier-measurements.md#tls) has the final figures.

## What was missed at first

- Two benchmark scenarios opened a router of their own, without TLS. A search for every caller of `routing.New` found them.
- The `Host` check accepted `0.0.0.0`. Browsers send `Sec-Fetch-Site` only to trustworthy origins, and that is not one, so a cross-origin GET could have had neither header. It is refused now. This came from reading; it was not reproduced in a browser.
- `ErrIncompatibleCluster` was not transient, so a running gateway would have answered 500.
- Eleven guards were removed one at a time. Two removals failed no test: the check of the greeting inside TLS, and the draining of a refused body, which a client that reads while it writes does not need. Each has a test now.
