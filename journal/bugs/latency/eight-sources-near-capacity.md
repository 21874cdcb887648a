# Eight sources deliver less than 6 million events/s

- **Found by:** a model, in [the comparison with 205fe471](../../two-sources.md#one-machine-against-205fe471).
- **Symptom:** On 16 cores, the output was 5.3 to 5.5 million events/s of 6 offered, where 205fe471 had 4.6 to 6.0.
- **Cause:** That load is the capacity of a young cluster, with either build. It needs 2.4 to 2.9 CPU seconds per million events, so 15 or more of the 16 cores. The difference between the builds did not reproduce.
- **Fix and test:** None.

The layout of `experiments/overload/measure-sources 8` on idle 32-core machines, with a shorter warm-up. Each row alternated the builds, and a cell has consecutive phases of one cluster. No result was wrong or missing.

| Machine | 205fe471: million events/s | Its sources' CPU seconds per million | New: million events/s | Its sources' CPU seconds per million |
| --- | --- | --- | --- | --- |
| First | 5.5; 5.3; 5.3 | 1.34; 1.37; 1.38 | 5.5; 5.7 | 1.31; 1.31 |
| Second; the host delayed the run of 205fe471 | 4.9; 4.9 | 1.46; 1.42 | 5.4; 5.6 | 1.33; 1.34 |
| Second | 5.9; 6.0 | 1.28; 1.24 | 5.8; 6.2 | 1.33; 1.19 |

The first new cluster then ran seven more phases: as built, without the steady credit, without early dispatch, with a window of 200 ms, and others. All delivered 5.9 to 6.0, while its sources' CPU time fell to 1.1.
Three clusters of each build cannot exclude a difference of a few percent.
