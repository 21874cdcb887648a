# `produce` repeated a file of 0.2.0 after the API had removed a feature

- **Found by** a model that read this journal.
- **Symptom.** The file without that column was sent again.
- **Cause.** Only the command `job update` set the marker of such inputs.
- **Fix.** `produce` lists the ids itself if the marker is unused. The `client` certificate may not, so the bug remains with it.
- **Tests.** `ProduceCommandTest.refusesAnInputThatMayHaveAVersion1CursorOnceItLacksAFeature`.
- **Cost.** An unknown input that lacks a first feature needs a sink and one listing.
