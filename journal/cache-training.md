# When and how the ahead-of-time caches are trained

## Problem

In 0.3.0 any first command trained the caches ([start-time.md](start-time.md)), so `--version` took 32 to 89 s.
The training counted cores with `nproc`, which ignores a CPU quota, and never looked at memory. Ctrl-C counted as a
failed training, after which the command ran on. Its nodes had process groups of their own, and were found by pid files.

## Who trains

| Option | Outcome |
| --- | --- |
| Only an explicit command | The simplest, but a default installation would never have caches |
| The script recognizes `cluster start DIR` | It cannot tell a new cluster from `--help`, a usage error, or `DIR` after an option |
| **The build of a checkout, `StartCommand` for a new cluster, and `create-caches`** (chosen) | The JVM decides, and it knows the container's limits |

The processes of one training had 6,705 MiB of anonymous and shared memory at their peak (one run, sampled
every 0.3 s), hence the 8 GiB that it requires.

## Ending it

Stopping the nodes by their pid files misses a node whose file is not written yet, and the child JVM that assembles
each cache. All of them now share one process group, which one `kill` ends. A member of the group reads a pipe from
the calling JVM, and kills the group when that closes, so this also works after SIGKILL.

Real trainings on a busy machine, one run per row:

| Signal | After | Processes before | At the command's exit | 3 s later |
| --- | --- | --- | --- | --- |
| SIGINT to the foreground group | 3, 12 and 25 s | 6, 15, 16 | 0 | 0 |
| SIGTERM to the command | 6 s | 6 | 0 | 0 |
| SIGKILL to the command | 8 s | 17 | 2 | 0 |
| SIGKILL to the foreground group | 8 s | 17 | 3 | 0; the next training deletes its directory |

These runs showed a fault that the stub tests had not: after SIGINT, the main thread took the script's exit for a
failure and went on towards starting the user's cluster while the JVM shut down. An interruption is now an exception.

## Machine code in the cache

JDK 25 stores adapters, which are compiled for the training CPU, and does not check the CPU when it loads them
(JDK-8388703). A cache of `jar --version` held 355 such entries. `JDK_AOT_VM_OPTIONS` turns them off in every
JVM that assembles a cache, and `-Xlog:aot+codecache+init` then reports an empty code cache. Adding the CPU's
flags to the directory's name was not chosen: a container image would then have no caches on most hosts.

## A paused node

`cluster start` could send SIGCONT, but somebody paused the node on purpose. It starts the nodes that are down, and
then fails at once with the command that resumes the others. `cluster status --wait` keeps waiting, and says for what.
