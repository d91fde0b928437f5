"""stacks.py FOLDERS PROCESS THREAD FROM TO [ROWS]: where those threads ran, by innermost frame and by any frame."""
import glob
import gzip
import pickle
import re
import sys
from collections import Counter

folders, process, thread, begin, end, *rest = sys.argv[1:]
rows = int(rest[0]) if rest else 25
innermost, anywhere = Counter(), Counter()
for file in glob.glob(f"{folders}/trace.gz"):
    for key, second, frames in pickle.load(gzip.open(file))[2]:
        if re.match(process, key[0]) and re.match(thread, key[1]) and float(begin) <= second < float(end):
            innermost.update(frames[:1])
            anywhere.update(set(frames))
print(innermost.total(), "samples")
for counts, shown in ((innermost, rows), (anywhere, 3 * rows)):
    print(*(f"{frame} {100 * count / innermost.total():.1f};" for frame, count in counts.most_common(shown)))
