# A client beyond a limit is refused when it opens

**Problem.** Beyond 2,048 producers, a new one opened and then waited without an error. A subscriber could be admitted by one sink and refused by the other, and so ran without failover.
The refusal of a filtered subscriber named the limit of unfiltered ones.

| Option | Result |
| --- | --- |
| `open` waits for every node's answer | Not built. A paused node would delay each open, and both clients' state machines would change |
| A client stops after repeated refusals | Not built. A producer would fail after it had sent events, with an unknown outcome |
| One node refuses a new client for good, below the limit of calls | Chosen. Every client has a call to every node of its role, so one node's count stands for all |

A source refuses `OpenProducer` at 2,048 `Produce` calls, before it fences an earlier instance, and accepts 2,304 calls. A sink always accepts the continuation of an admitted subscriber, up to 9/8 calls per MiB of its budget.
A new call holds 4 MiB until its first response shows a filter, so a refusal stays retryable while such calls could make room. Otherwise a burst of opens below the limit would fail.

**Cost.** If one sink has all large buffers, and the other admits filtered subscribers up to its limit, the first can buffer 15/8 of its budget: 47% of its heap size instead of 25%.
That needs every subscriber to stop reading at once. At exactly the limit, a client's replacement is refused until the node has noticed that the earlier one is gone, which takes up to 20 s after a machine failure.
