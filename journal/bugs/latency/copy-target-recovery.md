# A source avoided healthy nodes for its copies

- **Found by:** the seeded simulation (general seed 2296; seed 47 of the new scenario with consecutive failovers).
- **Symptom:** Output stopped when a source and a sink failed 0.9 s after the other source had resumed, because the sink still got the second copies.
  Acknowledgements paused for 1.1 to 1.3 s (P8) when a source's peer was paused directly after a short partition of that source.
- **Cause:** A node counts as slow while a copy to it is unanswered, for up to 1.6 s, and a slow node gets no copy that could end this.
  A refusal did not count as the answer. After lost outcomes all nodes seemed equally slow, so every hedge went to the paused source again.
- **Fix:** A refusal answers its copy. A hedge goes to one of the nodes to which its record was sent least often.
- **Test:** `CopyTargetRecoveryTest`.
- **Cost:** A hedge may try a slow node before it repeats a lost copy.
- **Open:** After a lost outcome, a sink can still get the second copies for 2 s. P8's exception for the loss of both holders then applies.
