# Photos through the proxy

The proxy should add under 1 ms. It added 1.8 ms to a 400 KB photo, on a busy machine. Long runs of base64 were already kept
from the JSON package, so what remained was two fresh buffers of the photo's size, a table look-up for each byte, and a collection every few requests.

| Change | Why |
|---|---|
| The scrubbed request is built in the buffer that it was read into | The first photo usually stays where it is, and only the text around it is rewritten. One buffer in place of two |
| Any long string value is set aside, up to its first byte that needs the JSON package | Its end is found with `bytes.IndexByte`, and the rest checked 32 bytes at a time. Audio and files, which have no `;base64,`, gain too |
| `\/` is unescaped in place | Some JSON encoders escape every slash. Such a photo had always taken the slow path, which the benchmark hid: its photo was all `A` |
| The proxy lets 32 MiB of garbage gather | Little is live, so the default collected at every 4 MiB |

A pool of buffers was not tried. It would keep questions in memory, and needs to know when the last retry has let go of one.

The old marker was a fixed word, so a request could forge it and bring back the media of a dropped field. It is now random, which also removes the second,
slow attempt. `FuzzSettingMediaAsideChangesNothing` holds the result and the error to those of the plain path through the JSON package, which is unchanged. It found no difference in 3.6 million inputs, 1.1 million of them on the final code.

## Times

    go test -run '^$' -bench . ./internal/proxy

In ms, on 4 cores of a 32-vCPU guest, the versions alternating. "Floor" only reads the request from loopback and discards it. The times include the caller's side.

| Request | Before (4bae77e) | After (5d80865) | Floor |
|---|---|---|---|
| 3 KB of text | 0.30, 0.36, 0.33 | 0.19, 0.29, 0.23 | 0.18, 0.25, 0.28 |
| 400 KB photo | 0.74, 0.84, 0.89 | 0.48, 0.62, 0.54 | 0.31, 0.51, 0.57 |
| The same, slashes escaped | 5.02, 5.20, 5.13 | 0.58, 0.84, 0.70 | 0.33, 0.40, 0.61 |
| 7 MB | 13.3, 10.7, 12.9 | 11.6, 10.4, 7.8 | 4.5, 4.4, 7.0 |
| 32 MiB | 68, 62, 66 | 43, 54, 44 | 19, 20, 28 |

Those four cores were idle, and the other 28 busy. In seven earlier rounds, when the four were not reserved, the photo took 0.55 to 1.04 ms against
0.85 to 1.31 before, and 32 MiB took 42 to 67 ms against 52 to 86; in some of those rounds the large sizes were slower than before.
The old code was under 1 ms in the table's rounds too, so much of the 1.8 ms had been the machine.
Above a megabyte or two, loopback alone takes over 1 ms. What is left over the floor is one fresh buffer and three passes over it.
