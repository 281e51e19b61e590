"""The questions, by name."""

from draftcell.lab.study import floor, lengths, modes, shares, stragglers

QUESTIONS = {
    "lengths": lengths.QUESTION,
    "stragglers": stragglers.QUESTION,
    "modes": modes.QUESTION,
    "shares": shares.QUESTION,
    "floor": floor.QUESTION,
}
