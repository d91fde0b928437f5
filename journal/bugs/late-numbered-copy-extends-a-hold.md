# A late numbered copy extended a hold that had many senders

**Found by** a model that tested 0.8.0. The journal had [admitted it](late-report-outlasts-expiry.md).

**How it showed.** 17 processes extended one hold, and a copy of the first call extended it again 50 s later. One sender did the same with 17 ever shorter times to live.

**Cause.** A hold forgot all but 16 calls.

**Fix.** From format 9 a hold forgets no caller's series. It keeps up to 4,096 calls, and each beyond the first 16 is admitted against the workspace's share of the heap. One sender's two earliest calls are joined once it has 17. Nodes number other callers' reports in series of their own, of which a hold keeps the last 16 calls.

**Not chosen.** No bounded table can both accept every new series and know every copy. With a floor for the forgotten ones, a new sender could never extend a hold, so live work would lose its room.

**Cost.** A hold may take about 100 KB. A 4,097th sender extends nothing: its extension is `invalid`, and its report only stores its totals. A call that is overtaken by 16 later ones of its sender counts from an earlier time.

**Tests.** Four cases in `LateExtensionTest`, and `late-numbered-copy-extends-a-hold.py`.
