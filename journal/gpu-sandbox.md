# The sandbox and a GPU

**Problem.** A shell inside the sandbox, on a machine with no GPU, showed what CUDA's software would miss.

| Seen | Change |
|---|---|
| No `PATH`, without which gcc finds no linker, and Triton compiles nothing | The server's own folder and the system's, by default |
| No `/etc/os-release` or `/etc/ld.so.conf` | Shown |
| The sandbox binds only the device files that exist, and NVIDIA's driver makes them at first use | The launch is refused, with the command to run. Launching anyway lets llama.cpp serve on the CPU in silence |
| Locked memory is the parent's 8 MiB | `LimitMEMLOCK` in the unit |
| No `/usr/local` | Stays so. What an operator has installed there must be measured |
| `HOME` is new at each launch, so each start compiles again | `model.home` |

For `home` we weighed three ways. A temporary overlay needs bubblewrap 0.10, which Debian 12 and Ubuntu 24.04 lack. A link for each file runs into bubblewrap's limit on arguments.
A copy made outside would outlive a platform that is killed. So a shell inside the sandbox copies the folder and then becomes the server.

## Runs

`scripts/gpu/try.py` answered through a real node on a machine with no GPU, where its CUDA probes fail as they should.

**It has not run on a GPU.** We asked thirteen times in eight hours to borrow an H200, and none was free. So each change above rests on what the sandbox lacked, and on tests without a GPU.
