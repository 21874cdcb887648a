# The manual contradicted itself, and left out steps

- **Found by:** independent model testers, one of which followed the manual as a newcomer.

| Page | Was | Is |
| --- | --- | --- |
| Rolling restart | Waited only for `cluster status`, and was prescribed for certificates | Also waits for two copies. Certificates need no restart |
| Security | Only open files bound the connections | Links the nodes' limits |
| Deployment | An unmounted volume never starts an empty cluster | That holds for data volumes; `--job` creates a cluster in an unmounted `DIR` |
| Late labels | One page prescribed `--producer-id`, which repeats unlabelled rows, and another `--skip-committed` | One table says which applies, and to keep the sent version for `replay` |
| `replay` | No way to use a directory or shards | Commands that join the files |
| Tutorial | No source for `events.csv` | A command that writes one |
| `consume` | No exit code after a signal | 143 or 130 |
| Hashed columns | Nothing on a `keep_latest` that `job init` infers from one day's hours | Says to delete it. One day cannot show that hours return |

- **Test:** none checks the wording. The new commands were run on a local cluster.
