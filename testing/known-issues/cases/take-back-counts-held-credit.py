"""A take-back answers with what is unspent of the grant (docs/credits.md).

A stream holds 300 of 500 credit, the grant is taken back, and the stream commits. What was taken
back and what was used must add up to 500. They make 800, so whoever pays the answered amount back
also pays for the stream. CONTROL=1 commits first.
"""

from harness import Nodes
from money_kit import CONTROL, judge


def story(customer):
    customer.limit(0)
    customer.grant("payment", 500)
    customer.do("reserve", "stream", 300)
    if CONTROL:
        customer.do("commit", "stream", 300)
    taken_back = customer.take_back("payment")
    customer.do("commit", "stream", 300)
    return taken_back + customer.row()["used"]


Nodes(1).start_all()
judge(story, 500)
