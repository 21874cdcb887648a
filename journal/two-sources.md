# Where the time goes with two sources

## Questions

The user's layout, 2 sources, 2 sinks and 400 processors at 1.5 million events/s, missed 200 ms on separate machines in four of six runs of 205fe471.
The time was in the stage `queue`, and stopping nodes on one machine did not reproduce it. These questions need separate machines:

1. What does a request in `queue` wait for: credit, unsynced events, the copy's connection, the disk or a core?
2. What do no credit at all, early dispatch and `lookahead` each gain there?
3. With the resulting change, does that layout stay within the limit, in turn with 205fe471 and with plain sockets? Do 3 sources through each fault?
4. Do 16 sources carry 10 million events/s through the pause of a source and a sink, and does every backlog drain?

Questions 1 to 3 need the layout itself, 148 cores, and 8 more for the third source.
