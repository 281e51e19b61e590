# Uplinks on which the floor share is not enough

## The problem

On `scarce-uplink` the weakest phone's floor share carries 12 bytes a second. A sign of life costs 60, a resume 80 and a new link 276. Live phones lost their
seats with no fault, a kill left some waiting 16 s, and goodput stayed 40% down afterwards. On `heavy-drafts`, channels of 0.015 lost their seats too,
because rescues were sized by a constant, 0.05, which was the weakest channel in the packaged scenarios.

## Could all 1,000 phones be kept?

Not through a power cut. A reconnect is 356 bytes, and has about 3 s. On 2 Mbit/s that takes a share of 0.00047 over the channel, and no phone may have less
than 0.001. For this crowd those shares add up to about 1.2 uplinks.

| Option | Verdict |
| --- | --- |
| The new primary resumes sessions unasked, on the spare links | It needs no uplink, but helps only phones that hold a spare, and not after a power cut. Released phones would ignore it. Not built. |
| Phones open spares before they ask, on idle airtime | Built for phones that are refused. It also ended a wait of over 30 s for a full cell's return home. |
| Hold for each phone the share on which it can reconnect, and seat only as many as fit | Chosen (e0163c7). It needs nothing of the phone. |

The cell then seats about 770 phones at a time, who take turns. Goodput rose from 2,877 to 3,900 tokens/s in the simulator. The price is paid at the door: the
slowest first tokens take 30 s, where they took 12, and the slowest 5% get 1.2 to 1.6 tokens/s, counting the time that they were refused.

## What else had to change

Each was found by listing one late phone's messages and shares.

| Seen | Change |
| --- | --- |
| A phone that sends no drafts was never timed, nor timed again after a handshake had spoilt its estimate | Signs of life carry a stamp |
| Two slow messages were read as a round trip of 2.4 s on a perfect channel | A message's weight follows its real delay |
| A new primary's equal shares undid the weak phones' | The shaper returns the table that an epoch replaces (85997bb) |
| A second dial, begun at 2.5 s, halved the uplink of the resume | Finding the primary closes other handshakes |
| Repeated asks queued behind each other | Each repeat waits twice as long |
| The return home caught newcomers without spares | On a thin uplink it waits until the last newcomer has had 9 s |
| After a power cut, seats kept for long-finished replies took all the spare uplink | They are kept only while there is room |

## No weakest channel

A silent phone now gets a doubling share, and keeps its seat until it has had the airtime that its message could need. For a phone that has been timed, that
follows from its own quickest message. For one that has not, it follows from the weakest channel that could have opened a link at all. Probes are no longer rationed
by the rescues that they might need, which took `heavy-drafts` with 1,000 phones from 2,212 to 2,442 tokens/s. A phone that dies behind its first heavy draft holds
its seat for longer than before: 30 to 60 s among 600 phones, against 22.

## What is left

With the kill replaced by a power cut or a loss of every link, three runs of eight, on four seeds, had one or two late phones in about 770. Before the last two changes there
were 3 to 14. Those that were traced after a loss of links had been admitted in the last 3 s, so their channels were not yet known.

A phone can feign a weak channel, and so take seats from others. It is counted as twelve phones at most. So a phone that truly needs more than that may be short of its
share in a full cell.

## The share of a weak phone

A phone that has lost every link must open one and resume within 3 s. That takes 356 bytes, or 900 with TLS and a token. So its share is at least

    bytes / (3 s × the uplink's bytes a second × its channel)

Its *channel* is the part of the nominal rate that its signal gives. That is taken as 0.25 until one of its messages has been timed, in its first 3 s. On 40 Mbit/s, 0.1% is
enough down to a channel of 0.024, or 0.06 with TLS. In a full cell no phone is given over twelve equal shares, because weakness can be feigned.

A cell seats only as many phones as those shares fit. Below 3.8 Mbit/s, or 9.6 with TLS, it also keeps 8% free for phones that prove weaker.
Behind the bench's shaper, a first link opens only if the uplink times the channel is over 0.017 Mbit/s.
