# Locked versions

## The problem

On a clean clone with empty caches, 17 tests of real models failed with `OverflowError: timeout is too large`, with no change in the project. `make test` installed the newest release of everything,
so any publisher could turn main red.

## The cause

The first suspect was `huggingface_hub` 2.10.0, since an older environment with 2.4.0 worked. That was wrong. With everything else at its newest, every release from 2.4.0 to 2.10.0 fails in the same way.

| `httpcore2` | With hub 2.4.0 | With hub 2.10.0 |
| --- | --- | --- |
| Twelve releases from 2.14.0 to 2.18.5 | downloads | downloads |
| 2.19.0 | overflows | overflows |

2.19.0 races IPv4 and IPv6 dials, and passes the caller's timeout to `epoll`, which takes 2^31 ms at most. `HF_HUB_ETAG_TIMEOUT` was 1,500,000,000 s. A download of one file did not show the fault;
fetching a model's set of files did.

## Options

| Option | Result |
| --- | --- |
| Cap `huggingface_hub` | Does not help, as above |
| Clamp the timeout in our code | Reaches into a library's settings, to hide a fault of one release |
| Exclude `httpcore2` 2.19.0 in `pyproject.toml` | Chosen. It also protects those who install without the lock. |
| `uv.lock` | Needs uv for `make demo`, records download addresses, and ignores the pip settings that select a CPU build of torch |
| `constraints.txt`, for all platforms and Python versions | Chosen. Plain pip reads it, and only `make lock` needs uv. |

pip does not apply `-c` to a build's own environment. So `make` installs the build backend from the lock too, and builds without isolation.
