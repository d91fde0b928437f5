"""A node that takes a withdrawal must finish it, though more come than its memory holds.

Two nodes of three are paused for a few seconds, in which a proxy withdraws 6,000 charges at the
third, whose heap is 256 MiB. CONTROL=1 withdraws only 2,000.
"""

import signal

from connectors_kit import CONTROL

from withdrawals_kit import Withdrawals

requests = Withdrawals(2_000 if CONTROL else 6_000)
requests.cluster.signal(signal.SIGSTOP, 1, 2)
requests.withdraw()
requests.cluster.signal(signal.SIGCONT, 1, 2)
requests.judge()
