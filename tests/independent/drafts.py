"""What a phone drafts: mostly an honest chain, and otherwise every awkward draft that the protocol allows."""

import struct

from .target import END, VOCABULARY


def packed(position, tokens, follows, shape=b""):
    """Return the draft's packed form, or None if a number does not fit."""
    if position >= 8192 or max(tokens) >= 65536:
        return None
    return struct.pack(f">{1 + len(tokens)}H", position + 8192 * bool(shape) + 16384 * follows, *tokens) + shape


def tree(rng, answer, held, agreement):
    """Return (tokens, shape). Wrong guesses get right children too, which must not be taken."""
    nodes, shape = [(None, 0)], bytearray()
    for _ in range(rng.choice([2, 5, 9, 16, 64])):
        back = min(rng.choice([1, 1, 1, 2, 3, rng.randint(1, 64)]), len(nodes))
        depth = nodes[-back][1]
        right = held + depth < len(answer) and rng.random() < agreement
        nodes.append((answer[held + depth] if right else rng.randrange(VOCABULARY), depth + 1))
        shape += bytes([back, rng.choice([0, 8, 30, 255])])
    return [token for token, _ in nodes[1:]], bytes(shape)


def tree_drafts(rng, answer, held, agreement):
    """Return the (position, tokens, follows, shape) of a tree's messages, some of them late or repeated."""
    start = max(0, held - rng.choice([0, 0, 0, 0, 1, 3]))
    tokens, shape = tree(rng, answer, start, agreement)
    cut = rng.choice([len(tokens), rng.randint(1, len(tokens))])
    messages = [(start, tokens[:cut], False, shape[: 2 * cut])]
    messages += [(start + cut, tokens[cut:], True, shape[2 * cut :])] * rng.choice([1, 1, 2]) * (cut < len(tokens))
    return messages


def drafts(rng, answer, held, length, agreement):
    """Return the (position, tokens, follows) of the messages to send after an ack."""

    def chain(start, count):
        guesses = (answer[p] if p < len(answer) else 7 for p in range(start, start + count))
        return [token if rng.random() < agreement else rng.randrange(VOCABULARY) for token in guesses]

    length = max(1, min(length, 32))
    honest = chain(held, length)
    match rng.randrange(30):
        case 0:
            late = max(0, held - rng.randint(1, 8))
            return [(late, chain(late, held - late + length), False)]
        case 1:
            # The right next tokens under the wrong position must not be committed twice or early.
            return [(max(0, held + rng.choice([-2, -1, 1, 2])), honest, False)]
        case 2:
            return [(held + 3, chain(held + 3, length), rng.random() < 0.5)]
        case 3:
            honest[rng.randrange(length)] = rng.choice([END, VOCABULARY, 2**31 - 1])
        case 4:
            return [(held, chain(held, 64), False)]
        case 5 | 6:
            more = (held + length, chain(held + length, length), True)
            return [(held, honest, False), more, more]
        case 7 | 8:
            return [(held, honest, False)] * 4
        case 9:
            return [(held, honest, False), (held, chain(held, length), False)]
        case 10:
            return []
    return [(held, honest, False)]
