# A wide page of holds never came through another node

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A page of 1,000 holds, each on 64 meters with the longest names, got `unknown` from two of three nodes at every resend.

**Cause.** A page was cut only by its number of holds, so it could pass the 8 MiB of a forwarded answer.

**Fix.** A page also ends once its holds name 24,000 meters and limits, both in a range and in the HTTP server that joins the ranges' pages.

**Cost.** Such a listing takes more pages.

**Tests.** `WideHoldsTest`.
