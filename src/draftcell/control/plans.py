"""Each seat's standing plan under `flow`: the order that its acks carry, and what its drafts will be worth."""

import numpy as np

from draftcell.control.crowd import Crowd, Floats, Ints, Uplink
from draftcell.control.market import Market
from draftcell.control.options import Choice
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_SEATS

EARLY, LATE = 0.3, 0.7  # top-ups start and end this many beats from the best length
LEAST_GAP_S = 0.012  # between a phone's messages
SPARE_ROWS = 6
LEAST_ROWS = 12
SEND_AT, STEP, SEND_MAX, DRAFT_MAX = range(4)


class Plans:
    def __init__(self, uplink: Uplink) -> None:
        self.rows = LEAST_ROWS  # the longest draft that is weighed
        self.order = np.zeros((MAX_SEATS, 4), np.int64)
        self.filler_order = np.zeros((MAX_SEATS, 4), np.int64)  # for a seat that has a turn in every batch it can
        self.length = np.zeros(MAX_SEATS, np.int64)
        self.useful = np.zeros(MAX_SEATS, np.int64)  # tokens beyond this are not worth checking
        self.worth = np.ones((MAX_SEATS, MAX_DRAFT_TOKENS + 1))  # by tokens in hand
        self.profit = np.zeros(MAX_SEATS)
        self.gap_s = np.ones(MAX_SEATS)  # between top-ups
        self.arrives_s = np.zeros(MAX_SEATS)  # from the ack until the planned length is in hand
        self.slow = np.zeros(MAX_SEATS, bool)  # a stale upload would hold up the next
        self._uplink = uplink

    def reset(self, seat: int) -> None:
        self.order[seat] = self.filler_order[seat] = self.length[seat] = self.useful[seat] = self.profit[seat] = 0
        self.worth[seat] = 1

    def make(self, seats: Ints, crowd: Crowd, timed: Floats, shares: Floats, choice: Choice, market: Market) -> None:
        uplink, pace_s, beat_s = self._uplink, crowd.pace_s, market.beat_s
        # A phone that has not been timed drafts one token, which is the surest to arrive.
        length = np.where(timed, choice.lengths, np.minimum(choice.lengths, 1))
        useful = np.minimum(np.log(max(market.token_price, 1e-3)) / np.log(crowd.agreement), self.rows).astype(np.int64)
        useful = np.maximum(useful, length)
        away_s = crowd.round_trip_s + market.turn_s

        def upload_s(tokens: Ints) -> Floats:
            return uplink.draft_airtime_s(tokens) / (shares * crowd.channel)

        piece = np.minimum(np.maximum(length, 1), uplink.piece_tokens)
        step = np.ceil(np.maximum(1.2 * upload_s(np.ones(1, np.int64)), LEAST_GAP_S) / pace_s).astype(np.int64)
        step = np.where(piece < length, piece, np.minimum(step, uplink.piece_tokens))
        step_s = upload_s(step)
        gap_s = np.maximum(step * pace_s, step_s)
        tops_up = timed & (step_s < away_s)
        early = np.rint(EARLY * beat_s / gap_s).astype(np.int64) * tops_up * step
        late = np.rint(LATE * beat_s / gap_s).astype(np.int64) * tops_up * step
        send_at = np.where(piece < length, (length - 1) % piece + 1, np.maximum(length - early, 1))
        send_max = np.minimum(length + late, useful)
        ahead = 2 + np.ceil((away_s + 2 * beat_s) / pace_s).astype(np.int64)
        order = np.stack([send_at, step, send_max, np.minimum(send_max + ahead, MAX_DRAFT_TOKENS)], axis=1)
        order[length == 0] = 0
        slow = ~tops_up | (upload_s(length) > length * pace_s + away_s)
        slow &= timed | (uplink.piece_tokens < MAX_DRAFT_TOKENS)

        # A filler's draft is of use only if it outruns the verifier, and then only from where it catches up.
        racing = np.stack([np.minimum(1 + (crowd.round_trip_s // beat_s).astype(np.int64), useful), step, useful, np.minimum(useful + ahead, MAX_DRAFT_TOKENS)], axis=1)
        outruns = tops_up & (gap_s < step * market.turn_s) & (useful > 1)
        self.filler_order[seats] = np.where(outruns[:, None], racing, order * (~slow & (step_s < beat_s))[:, None])
        self.order[seats], self.length[seats], self.useful[seats] = order, length, useful
        self.profit[seats], self.gap_s[seats], self.slow[seats] = choice.profit, gap_s, slow
        self.arrives_s[seats] = crowd.round_trip_s + np.maximum(
            length * pace_s + upload_s(piece), piece * pace_s + upload_s(piece) * length / piece
        )
        self.worth[seats, 1 : self.rows + 1] = choice.worth.T
        self.rows = min(max(int(length.max()) + SPARE_ROWS, LEAST_ROWS), MAX_DRAFT_TOKENS)
