# A client's scope is in its certificate

## Problem

Any client certificate could fence any producer and advance any subscription. With thousands of scanners, one leaked or misconfigured device could stop the others or discard their results.

## Decision

| Option | Assessment |
| --- | --- |
| Access lists in the log, by the certificate's name | They could be changed and withdrawn without a new certificate, but need a rule of the log, commands and room for 10,000 entries. Not built |
| Access lists in `cluster.yaml` | Every source and sink would need the file again for each new scanner. Not built |
| **URIs among the subject alternative names** | Chosen. A node stores nothing, and any authority can issue them |

The certificate has its own `OU`, `limited`. With `OU=client`, an authority that drops the URIs would issue an unlimited certificate; now it issues one that permits nothing.

The interceptor admits a fixed list of methods, so a new method is denied until it checks the scope. The services check the requests. The interceptor cannot: ending a Produce call
on gRPC's thread would race with the role thread, which sends its responses.

A subscription's filter already limits what its readers see. Limiting a producer to streams would need a check of each request's dictionary, and was not built.
There is no revocation list; [a renewal of the authority](bugs/operations/connection-outlasts-certificate.md) withdraws a key.

**Test:** `LimitedCertificateTest` makes each call with a limited certificate against a real cluster.
