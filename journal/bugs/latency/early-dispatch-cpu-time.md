# Early dispatch costs two sources CPU time

- **Found by:** a model, in [the comparison with 205fe471](../../two-sources.md#one-machine-against-205fe471).
- **Symptom:** With 100 processors, the nodes need 4 to 8% more CPU time.
- **Cause:** A processor gets a run's pieces from the source and its versions from both sinks, instead of one message with both.
- **Fix and test:** None. With versions from one sink, a stall of that sink would delay results. Without early dispatch, a result waits twice for a slow source (`SteadyLoadDelayTest`). So the cost is kept.

CPU seconds per million events at 1.5 million/s, with 2 sources and 30 processors on 16 idle cores. The new build's variants took turns of 3 s in two warm clusters.

| Variant | Processors | Sinks | All nodes |
| --- | --- | --- | --- |
| As built | 0.67; 0.61; 0.64; 0.58 | 0.66; 0.75; 0.67; 0.66 | 2.61; 2.61; 2.50; 2.43 |
| Without early dispatch | 0.49; 0.48 | 0.61; 0.59 | 2.34; 2.25 |
| 205fe471, two turns of one cluster | 0.60; 0.54 | 0.66; 0.67 | 2.78; 2.65 |

Early dispatch thus costs a tenth of the total at this rate. At this size, the total is still not above that of 205fe471.
