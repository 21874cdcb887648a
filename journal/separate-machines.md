# The event path of 0.5.0 on separate machines

## Questions

One machine has no links to fill, and its stalls are emulated. Two questions need separate machines:

1. Does the user's load, 1.5 million `freight` events/s with 3 sources, stay within 200 ms through each fault of the
   [fault matrix](fault-matrix.md), now that messages are cheaper and producers leave slow sources? Partitions, packet loss, slow links and slow disks of a
   real process cannot be run on one machine. The smallest fleet has 3 sources, 2 sinks, 3 controllers, 10 machines of processors, 8 generators and a checker: 90 cores.
2. What limits 16 sources and 8 sinks at 10 million flights/s, and at 3 million with every event labelled? One machine saturates at 8.9 million, and cannot hold 24 busy sources and sinks.
   [0.4.0](scale.md) waited for the slowest holder, and its sinks' role threads were near their limit. The answer is needed twice: before dispatch moves ahead of the commit, to find the other limits, and after it.
