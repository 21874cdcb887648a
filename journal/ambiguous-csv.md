# CSV input with two readings

An acknowledged event cannot be recalled, so an ambiguity must be settled before the first event that
depends on it is sent. 0.2.0 guessed, or noticed too late.

## Labels of -1

-1 is class 0 in -1/+1 files, and "no label" in others. 0.2.0 trained on it until it met a 0.

| Option | Result |
| --- | --- |
| Always require an option | Breaks every -1/+1 file, although such a file is unambiguous |
| Check the labels of every file first | Every file is read twice |
| Buffer a pipe until its end | A live stream never sends, and memory is unbounded |
| **At the first -1, check the whole file; on a pipe, require the option** | Only -1/+1 files are read twice |

## Decimal mark

0.2.0 took the mark from the first number with one reading, so the day `04.03` made `1.250` a fraction.
Requiring evidence from each column itself would refuse ordinary `%.3f` columns. Instead, columns of
days, times, ordinals and text give no evidence, and `1.250` beside `980` is refused whatever other
columns show. The sample was also one request, whose size depends on the job, so `job init` and
`produce` could disagree. It is now 500 rows of a file for both.

## gzip

`GZIPInputStream.readTrailer` in JDK 25 catches the exception of a malformed next header and reports
the end of the input. Commons Compress throws, so it replaces the JDK's class.

## Cost

`job init` on 2 million gzip rows of 40 features, run alternately on a busy 32-core machine: 0.2.0 took
4.1, 4.1 and 5.2 s, and this version 4.0, 4.2 and 3.6 s, with 12% more CPU time.
