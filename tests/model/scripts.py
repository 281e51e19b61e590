"""Histories of four servers that random draws seldom reach. Rider 0 has a phone that cannot vouch."""

# Each is named for a mutant that was once thought to be the right rule.
HOLES = {
    "prefix-wins": "ask 1; token 1 0 0; token 1 0 0; takeover 0 1; enlist 0 0 3; ask 1; token 1 0 6; recover 0 3",
    "rank-by-replacement": "ask 1; token 1 0 31 0 1; token 1; token 1; stop 4; seconds 5; reopen 1 0; ask 1; "
    "token 1 0 31 0 1; token 1; recover 0 0; reopen 1 1; ask 1; start 4; census 0",
    "wait-restamps": "ask 1; token 1 0 3; old_disks 2 0; recover 0 1 0; ask 1; seconds 2; ask 1; seconds "
    "2; ask 1; recover 0 0",
    "age-clears-unknown-only": "ask 0; token 0; stop 8; recover 0 0; calm 3",
    "wait-before-fetch": "ask 0; token 0; recover 1 0 3; move 0; ask 0; seconds 2; ask 0; seconds 3",
    "id-reused": "stop 8; erase 1; ask 1; token 1; erase 1; ask 1",
    "gap-takes-rank": "ask 1 0 31 31 1; token 1 0 31 1; move 1; ask 1; token 1; move 1; ask 1; takeover 0 "
    "0; ask 1; skip_frame 0 0 1 1; recover 0 0",
    "clock-not-raised": "ask 1; token 1; old_disks 13 0; skip_frame 0 1 marks 0; recover 0 1; seconds 11; ask 1",
    "deposed-census": "recover 0 0 3 1; seconds 4; old_store 0; old_disks 6 0; recover 0 1 0; ask 1; token "
    "1; census 0 1; enlist 0 0 1; seconds 1",
    "undated-epoch": "recover 0 0 2 1; takeover 0 0; takeover 0 0; ask 1; token 1; old_store 0; old_disks "
    "2 0; recover 0 1 0; seconds 4; reopen 1 0; ask 1; token 1",
    "prefix-cuts": "recover 0 2; ask 1; token 1 0 31 0 1; old_store 0; old_disks 11 0; recover 0 0 2; reopen 1 0; "
    "seconds 5; ask 1; token 1 0 31 0 1; token 1 0 31 0 1; recover 0 0",
    "lines-unrecorded": "ask 1; token 1; old_disks 14 0; recover 0 1 0; seconds 5; ask 1; recover 0 1; ask 1",
    "sleeper-restamps": "ask 1; token 1; recover 0 1 0; seconds 5; greet 0 1 1; ask 1; recover 0 1; ask 1",
    "no-margin": "seconds 1; takeover 0 1; ask 1; token 1; enlist 0 0 0; seconds 3",
    "unbarred": "backup; claim 0 1; old_store -1; enlist 0 0 3; unlist 0 0 2; inherit 0 1 0",
    "move-relayed": "move 1; ask 1; move 1; ask 1; old_disks 7 0; recover 0 1 3; recover 1 0; ask 1; "
    "token 1; arrive 0 0",
}
OPENINGS = [
    "ask 1; token 1 0 3; archive 1; enlist 0 0 3 0; stop 2; takeover 0 2 0; ask 1",
    "ask 1; token 1 0 3; archive 1; enlist 0 0 3 0; stop 2; takeover 0 3 0; ask 1",
    "ask 1; token 1 0 0 0 1; token 1 0 0; takeover 0 1; enlist 0 0 3; ask 1; token 1 0 0;"
    " takeover 0 2; ask 1; token 1 0 31 0 1; recover 0 2",
    "recover 0 0 2 1; ask 1; token 1; old_disks 2 0; recover 0 1 0; seconds 11; census 0; ask 1",
    "ask 1; token 1; erase 1 0 4; move 1; ask 1 0 8",
    "ask 0; token 0; move 0; ask 0 0 31 31 1; token 0 0 12 1; old_disks 8 0; recover 1 3 2; ask 0; token 0; arrive 1 1",
    "enlist 0 0 3; takeover 0 2; site_alone; ask 1; token 1; ask 1 1",
    "site_off; start 3; enlist 0 0 0; enlist 0 0 1; ask 1; token 1; site_on 0; ask 1; token 1; site_alone",
    "takeover 0 1; ask 1; token 1; enlist 0 1 3; old_disks 4 0; enlist 0 1 2; ask 1 1",
]


def script(text):
    return [tuple(map(value, step.split())) for step in text.split("; ")]


def value(word):
    return int(word) if word.lstrip("-").isdigit() else {"None": None, "True": True, "False": False}.get(word, word)
