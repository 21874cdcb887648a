# What the dashboard and the alerts measure

## Problem

In trials of 0.2.0 the dashboard was green while events were refused, and showed a maximum of 177 ms
in a run whose p99.9 was 369 ms. 20,000 false labels moved the mean prediction from 0.26 to 0.97 while
the loss improved. A sink knew nothing of admissions, refusals or features, which only sources see.

## Decisions

The alternatives were rejected by reasoning; none was built.

| Topic | Chosen | Rejected |
| --- | --- | --- |
| Latency across two clocks | Sources report admission times every 250 ms. A sink converts them by the least observed difference of the clocks | Wall clocks need not agree. Timing at the source, or adding the commit and result latencies, counts a paused source's pause although the results were delivered |
| Sampling | Token buckets: 100,000 results/s per sink, 200,000 feature values/s per source on a worker | 64 labels per 2 ms, as in 0.2.0, can miss most of a burst |
| Reference of a shift | The values that have left the window, decaying over 6 hours | An average over time forgets a bulk load within seconds. A rule in Prometheus alone cannot warn on the dashboard |
| Reference of a drift | The job's offset and scale, which survive restarts | A learned reference follows a slow drift and hides it |

A feature without offset and scale [has a learned reference](bugs/model/false-drift.md). A restarted sink loses the
reference of its shifts.

## Figures

From one 32-core machine with a load average above 140.

- `/metrics` with 20,000 subscriptions that 0.2.0 stored: 3.3 s and 1.2 MB in 0.2.0 (one scrape), where
  each series searched the whole list; now 16, 37 and 23 ms and 77 kB.
- 20,000 labels of 1 after 100,000 with a rate of 0.26, under the default `sgd`: a label shift of 1.42
  and a prediction shift of 0.54. Prometheus 2.42 fired both alerts.
- The effect of sampling on throughput was not measured.

## Failures

- The prediction alert depended on timing. A sink dropped the results beyond its sampling budget, and
  those that another connection's shipment had overtaken. The end of a burst, where the predictions
  have moved most, could thus be missing: the complete series of `DashboardTest` has a shift of 0.58,
  and 0.35 without its last 5,000 results. Results now wait for the budget in a queue that is sorted by
  offset and drops its oldest entries. Batch boundaries, the first suspect, change the shift by 0.003.
- The third series of a chart had no colour, so its line was invisible. Tests that counted elements
  passed, and a screenshot showed it.
- The conda-forge build of Prometheus that was tried has no `promtool`; CI uses Debian's.
