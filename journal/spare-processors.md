# What idle and spare processors cost

## Problem

At 1.5 million events/s, 10 processors took 560 ns per event, and 400 with 2 of each group paused took 1,290. One or two groups do all the work in both
cases, so the difference was not arithmetic. Two causes follow from the code:

- A holder took its spares from the group after the selected one, and rotated them. Within a few runs of a failure, every member of an idle group had work and began to compile,
  which costs a group 20 CPU seconds ([active-groups.md](active-groups.md)), and each then ran with cold caches.
- Each sink pinged every idle processor every 800 ms. That is 750 wake-ups of cold JVMs a second.

## Decision

| Option | Outcome |
| --- | --- |
| Spares from the other active groups, in turn; else always the first members of an idle group | Chosen. With r of every group down, two or more active groups need no idle processor, and one needs r |
| No spares while at most r are suspected | Not built. It saves a fifth of the pieces, but one more failure then needs a repair |
| No pings of idle processors | Not built. The dashboard would show a hung processor as up until it gets work |
| A ping interval that grows with the processors | Chosen. A sink sends about 100 pings a second. At 400 processors, a paused idle one is shown after 4.9 s instead of 1.25. A killed one is shown at once |

A spare gets a parity piece, so a cold spare delays no result.
