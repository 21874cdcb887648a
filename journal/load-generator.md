# A pool of rows and an independent reference

**Problem.** The load generator of 0.2.0 computed each row once to send it and once or twice more to
check it, on the cluster's own cores. Its reference was the product's `Learner`, so it could not
detect a wrong kernel. Freight rows cost about 3 us each to draw, which excludes drawing them per event.

**Decision.** Rows come from a pool of 350,003, and a request is a view of it plus new event ids. The
count is prime, so micro-batch boundaries differ in each cycle. One thread applies the model's formula
in plain float64, using each margin for both the check and the update. Rows repeat, so a result that
was computed from the same row of another cycle would pass; ids, order and model versions do not repeat.

**Numbers.** On a machine with more runnable threads than cores, checking takes 0.09 to 0.11 CPU
seconds per million events at label shares 0.02 and 1.0, and the sending threads 0.05 to 0.10.

**Rejected.**

- Four rows per inner loop was slower (76 to 135 ns an event against 45 to 79), and two partial sums
  per row gained nothing measurable.
- A formula for AdaGrad and FTRL: AdaGrad divides by the gradient's norm, so a sum that is exactly 0 in
  the product and 1e-16 in float64 moves a weight by 1e-7. Those jobs use the bit-exact reference.
