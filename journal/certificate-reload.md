# Certificates are reloaded

**Problem.** Nothing announced an expiry, and running nodes ignored renewed files. Established connections hid the expiry until a restarted node could not rejoin.

| Option | Result |
| --- | --- |
| gRPC's `AdvancedTlsX509KeyManager` and trust manager | Not built. They load the key pair and the authorities independently, and do not check that they belong together |
| Reload on SIGHUP | Not built. A mounted secret changes without a signal |
| Compare the three files every 5 s, verify them, and rebuild every context | Chosen for nodes. A copy in progress fails the verification, and loads at the next check |
| Replace a failing channel if the files have changed | Chosen for both clients, whose channels have fixed credentials. It reads no file while all is well |

The alert fires in the last 30 days, or the last quarter of a shorter validity period. A fixed 30 days would fire always for certificates of one day.

Following the manual's renewal of the authority on a running cluster failed at first. With both authorities in `ca.pem`, Java clients trusted only the second, because they have the same subject and gRPC keeps one per subject.
The client now builds its own trust store. Nodes and the Python client trusted both.

BouncyCastle converts a PKCS#1 or SEC1 key. It loads only for such a key, so a processor with a PKCS#8 key starts without it.
The Java client library does not depend on it, and names the `openssl` command instead.
