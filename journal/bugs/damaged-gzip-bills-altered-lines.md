# One flipped bit in a gzipped log doubled its bill

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A log of 5,000 tokens was billed 10,000.

**Cause.** Lines were taken before gzip's checksum, which comes last. A changed time is a new key.

**Fix.** A gzipped file is checked to its last byte before any line is taken. The JDK's reader stops in silence at a later part whose header is bad, so the check also compares where the data ended with the file's size.

**Cost.** Such a file is unpacked once more. One that is only cut short gives no line either, since nothing shows that the rest is sound.

**Tests.** `RandomRotationTest`, `LogFollowerTest.aLaterPartOfAGzippedFileIsNotPassedOverIfItsHeaderIsDamaged`, and `damaged-gzip-bills-altered-lines.py`.
