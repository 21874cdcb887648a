# Container limits and health probes

## Heaps

The JVM reports a container's memory and CPU quota as the machine's, and the thread pools already followed that.
The heaps had floors that ignored it: 768 MiB for a source or sink and 512 MiB for a controller, all touched at start.

Peak anonymous and shared memory in MiB, with `bench --processors 10` on a shared 32-vCPU machine, one run per row.
The overload is 1.5 million labelled `gaussian` events/s, of which the cluster scored a third or less.

| Load | Heap of a source or sink | Its process | Heap of a controller | Its process | A processor |
| --- | --- | --- | --- | --- | --- |
| 500,000 events/s | 256 | 462 to 488 | 128 | 297 | 79 |
| Overload | 256 | 464 to 492 | 128 | 297 | 79 |
| Overload | 768 | 991 to 1,031 | 384 | 563 | 80 |

The wrong guess was that direct buffers grow with the heap, so that a process needs twice its heap. The rest is nearly
constant: at most 263 MiB for a source or sink, and 179 MiB for a controller. The budget reserves 320 and 256.

| Option | Outcome |
| --- | --- |
| `-XX:MaxRAMPercentage` | Wrong for several nodes under one limit, and for a constant overhead |
| Give a node the whole limit if it is below the host's memory | Nothing says whether other nodes share the container |
| **Assume that a host's nodes share the limit, and interpolate between minimum and preferred heaps** (chosen) | Never too large. Too small for separate containers under one host name |

The smallest heaps above ran without an error, but with little metadata. Its [limits](metadata-limits.md) were checked
with 512 MiB, and a message may take only a third of the heap, so the minimum is 384 MiB. Full metadata was not run with that.

No run had a real control group: the sizes are tested as functions of the limits.

## Probes under TLS

| Option | Outcome |
| --- | --- |
| A plaintext port for probes | One more port per node, a change of `cluster.yaml`, and an exception to "TLS on every port" |
| A probe command with the node's certificate | Starts a JVM per probe, inside the container's limit; no use to a load balancer |
| **An optional client certificate on the HTTP port** (chosen) | No configuration. The HTTP/1 parser becomes reachable without a certificate |

Such a client gets one response within 10 s. The body of a 503 loses its cause, which can name other nodes.
