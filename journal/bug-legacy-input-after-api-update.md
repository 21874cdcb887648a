# `produce` repeated a file of 0.2.0 after the API had removed a feature

- **Found by** a model that read this journal.
- **Symptom.** The file without that column was sent again.
- **Cause.** Only the command `job update` set the marker of such inputs.
- **Fix.** `produce` lists the ids itself if the marker is unused. The `client` certificate may not, so the bug remains with it.
- **Why `produce` cannot close the rest.** With that certificate it reads only ids that it can name, and the id of such a file hashes the lost column. A cluster with and one without inputs of 0.2.0
  thus give it the same answers, and refusing both would refuse every new file on any cluster with TLS that has removed a feature. The nodes would have to report such cursors, which was not tried.
- **Tests.** `ProduceCommandTest.refusesAnInputThatMayHaveAVersion1CursorOnceItLacksAFeature`.
- **Cost.** An unknown input that lacks a first feature needs a sink and one listing.
