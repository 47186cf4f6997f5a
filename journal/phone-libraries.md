# Swift over a C library, and Kotlin under Robolectric

The users are phones, but iOS had only an untested recipe with blocking calls, and the Kotlin library had met no Android API. No Mac, NDK or phone was at hand, so the aim was to run as much of the shipped code as Linux can.

## What Swift calls

| Option | Against it |
|---|---|
| A client in Swift | A second verifier, and a second copy of the rules of the draw |
| gomobile's Objective-C binding | Swift on Linux has no Objective-C, so not one line could be tested |
| A C function for each method of `mobile` | About 40 functions, with handles for conversations and replies |
| **Twelve C functions that take and return JSON** | A photo passes through base64 once more |

The library is a static archive on Linux as on iOS, so the tests link it as an app would. A new option, such as a name for an answer, is one more key of a question. An unknown key is rejected, so a newer wrapper on an older library fails clearly.
JSON also escapes a zero byte, at which a C string would have ended the question in silence.

Four choices in the wrapper:

- **No `AsyncThrowingStream`.** The first trial used one. It ends quietly when its task is cancelled, so half an answer looks whole, which the shared case "an abort while the app reads on" forbids. It also buffers without bound. `Reply` pulls one piece at a time, and throws.
- **A thread for each blocking call.** Swift's tasks have one thread for each core, and Dispatch's queues about 64. Calls that blocked those could starve the account's task, for which they wait. A test opens 80 at once. A thread for each piece is cheap beside a model's pace, though we did not measure it.
- **Go says when a callback's context may go.** A hung `Storage` or account can outlast `close`, so freeing it there would be a use after free. A cleanup on the Go object sends one last request.
- **A reply can be read once.** A second loop would get the rest of an answer, and then a clean end.

Debian 12 has no Swift, and conda-forge none. Debian 13's 6.0.3 unpacks with mmdebstrap in 26 s, into 2.5 GB, and runs with its own `/usr` under bubblewrap. It has swift-format. SwiftLint is in neither, so it does not run.
The first test package was in a folder named `swift`, like the library. SwiftPM took the two for one package.

## Android

The manual told apps to call `networkChanged` themselves. An app that forgets lets a relay follow the device to its new network. So `open(context)` now registers for networks and for the app's waking by itself, and the sample has no such code.
Android reports the present network at once on registering. Passing that on would drop the connection that `prepare` had just made, so only another network counts. A rotation is no waking either.

Gradle's Android plugin needs the SDK. So one script assembles the AAR for both systems, and only the binding differs: gomobile's for Android, and gobind's C for a Linux JVM. Robolectric runs the sample on that AAR, with its real manifest, strings and asset.

| Tried | Result |
|---|---|
| Compiling against Robolectric's instrumented Android | Its interfaces have an added method, which the library would have had to implement. The plain jar is a second download |
| Linking resources against Android 15's jar | Debian's aapt2 finds no attribute in it. It links against Debian's own framework |

## Installing from git

npm takes only a manifest at a repository's root, so the package's manifest moved there, and the tarball's is derived from it. pip gets a backend of 20 lines that runs `make wheel`, so both ways give the same wheel.
