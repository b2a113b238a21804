# Frames beside HTTP/2

## The problem

On 24 stores at 1,500 changes a second, gRPC's goroutines had 24% of the stores' CPU time, and half of the coordinators'. The limit for a message is one encoding, one write and one read. gRPC adds a handoff to its writer goroutine, and copies the bytes into its write buffer, out of its read buffer, and out of its 16 KiB frames.

## Options

| Option | Verdict |
|---|---|
| Replace gRPC | Not built. Its dial options are in the public API, and the fault tests are its interceptors. |
| A second, raw connection for each stream | Not built. It needs the dialer and the credentials, which those options hide, and its own handshake and tunnel. |
| **Frames on the same connection, with HTTP/2 as one kind of frame** | Kept. gRPC opens, cancels and ends each stream. An interceptor at each end moves the messages. |

The frames need their own flow control, since the reader may never wait for one stream. They need their own keep-alives too: gRPC no longer sees the traffic, and its ping would time out behind a large message on a slow link.

A sender now writes to the socket itself, so cancelling its stream cannot withdraw a blocked write. The connection is closed 100 ms later instead.

## Unary calls

The commit registry gets 700 calls a second from 24 stores. Their headers and goroutines cost twice what their messages do. Such a call now stays open, and carries later requests as frames. Handlers and interceptors still see one call for each request.

## Gains

CPU time of both ends in µs, from `go test ./internal/network/rpc -bench .` on a busy 32-core VM, with the interceptors disabled for the first column.

| Round trip | gRPC | Frames |
|---|---|---|
| 100 bytes each way, one run | 60 | 40 |
| 32 KiB | 354 | 281 |
| 1 MiB | 7,545 | 4,641 |
| A registry call, two runs | 159, 182 | 57, 52 |
