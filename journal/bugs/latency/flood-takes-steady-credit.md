# A flood takes the steady credit

This bug is open.

- **Found by:** a model, in [the comparison with 205fe471](../../two-sources.md#one-machine-against-205fe471).
- **Symptom:** With 2 sources on saturated cores, a flood's start delays a quiet producer by 380 to 830 ms.
- **Cause:** In a cluster's first flood, scoring falls below the steady rate for a while, and `SteadyCredit` continues at that rate up to its bound of 400 ms.
  The excess then waits in the order, where a quiet producer cannot pass it. Why scoring falls is not established; compilation is a guess.
- **Test:** `FloodStartTest`, an expected failure. Its four seeds give 164, 343, 327 and 248 ms, and 105, 133, 177 and 165 without the steady credit.
- **Fix:** None. The steady credit stays, because [without it](delay-throttles-steady-load.md) a load below the capacity is late by over a second, with no flood and no fault.

## Measurements

The layout of `experiments/overload/measure-sources 2` on an idle 32-core machine, with shorter phases: 10 million events/s for 2 or 3 s after 6 million. No result was wrong or missing.
Each figure is a new cluster's first flood. The *lead* is the most that the order extended beyond the sinks' credit. Runs whose 6 million were already an overload, which leaves no steady rate, are omitted.

| Variant | The quiet producer's worst latency, ms | The longest time from a commit to its results, ms | Lead, million events |
| --- | --- | --- | --- |
| As built | 832; 597; 380; 411 | 390; 390; 305; 388 | 2.8; 2.5; 2.5; 2.6 |
| Without the steady credit | 246; 219 | 157; 186 | 0.3; 0.3 |
| Also without early dispatch and `lookahead` | 204 | 155 | 0.2 |
| 205fe471 | 239; 548 | Not traced | |
| Attempt 1 | 374 | 327 | 1.5 |
| Attempt 2 | 385; 510 | 180; 412 | 0.7; 2.3 |
| Attempt 3 | 535; 496; 387; 446 | 336; 235; 315; 132 | 2.0; 0.8; 1.6; 0.1 |

- **Early dispatch is not a cause.** Only 1 to 7% of a flood's runs had it.
- **Later floods of the same cluster** had an output above the steady rate. One as built gave 136, and nine with other variants 119 to 224.
- **Part of some delays lies outside the traced stages**, in the clients or the delivery: the run with 446 had at most 216 in those stages. That may also explain the 548 of 205fe471.
- **Wrong guess:** that the quiet producer's first requests lower the capacity. In the last two runs as built, it started 5 s before the flood, and had at most 154 until then.

## Failed attempts

1. **Ignore the steady credit while more events wait at the source than it covers.** The credit grows to 150 ms meanwhile, and then probably covers them again, because the producers' credit bounds what can wait.
2. **Also let it converge to the sinks' credit** while that suffices, so that a flood finds no 150 ms unused. A quiet request then waited up to 342 ms at its source, and two cases of `SteadyLoadDelayTest` failed.
3. **Keep the lead from growing while the credit does not cover the waiting events**, and let an unused lead decay (`experiments/two-sources/bounded-lead.patch`).
   `FloodStartTest`'s seeds give 120, 124, 168 and 182. But two cases of `SteadyLoadDelayTest` fail, with 301 ms for a limit of 250 and 491 for 430, and the real flood gains little.
   Without the decay, those seeds give 108, 210, 192 and 182; with only the decay, 119, 223, 287 and 214.

With the steady credit, the sources reported throttling in 71 to 94% of their refills during a first flood, against 96 to 97% without it. So the flood probably reaches a saturated source's queue late,
and looks like a steady load with a delay until then. A fix would then need the backlog at the producers, or a lower bound on the lead than the 400 ms that `SteadyCreditTest` requires.
