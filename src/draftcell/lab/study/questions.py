"""The questions, by name."""

from draftcell.lab.study import floor, lengths, modes, shares, stragglers, verifiers

QUESTIONS = {
    "lengths": lengths.QUESTION,
    "stragglers": stragglers.QUESTION,
    "modes": modes.QUESTION,
    "verifiers": verifiers.QUESTION,
    "shares": shares.QUESTION,
    "floor": floor.QUESTION,
}
