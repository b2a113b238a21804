# Keeping the HTTP API and its description in step

| Option | Result |
|---|---|
| Generate the server from the OpenAPI document | Not built. The handlers stream, refuse before they parse, and reject unknown parameters, all of which would be written around the generated code. |
| Validate recorded exchanges only | Not enough: a response may gain fields, so an undocumented field passes, and so does a documented one that no test produces. |
| Validate exchanges with kin-openapi, and also compare routes, parameters and Go types with the document | Chosen. Deleting `next_cursor` and the `cursor` parameter from the document failed both comparisons. |

## What trying it with curl found

- A lookup of a URL with a Latin-1 byte answered for `%EF%BF%BD`, while `count` answered for `%E9`. The JSON decoder had replaced the byte.
- A lookup with `timeout=500ms` and a stalled body returned after 3 s, when the body ended.
- `Content-Encoding: deflate` got status 200 and the advice to convert the input to UTF-8. `curl -F` got its boundaries rejected as records.
- Errors named Go types, and repeated the timeout without saying which step it had interrupted.

Reading the code found two more. A cursor died with the retention period, even in mid-listing; cursors in use now pin their snapshot. Queries with `indexed_through` shared their slots with all others, so a stopped worker could have turned every query into a 429.

## Lookups of lists

Median milliseconds of 20 lookups of 1,000 URLs and all five views, through three gateways of one cluster in turn. The machine's load average was 35 to 80.

| Gateway | Rounds |
|---|---|
| One request per cluster size, 16 lists at a time | 195, 147, 307 |
| Cluster sizes in one batch | 218, 151, 144 |
| Also 64 lists at a time | 142, 142, 113 |

The batch by itself is within the noise. The rest of the time is one scan per list: the profiles show the stores' seeks and the requests, and nothing that stands out.
