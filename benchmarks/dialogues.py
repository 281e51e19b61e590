"""The bus and train turns of the Schema-Guided Dialogue data set, as chats.

The data set is by Rastogi and others, at Google Research, and its crowd workers wrote the turns. It is under
CC BY-SA 4.0, and so is any file made from it: github.com/google-research-datasets/dstc8-schema-guided-dialogue

    python benchmarks/dialogues.py DATA_SET > questions.txt      # each different opening question, shuffled
"""

import json
import random
from collections.abc import Iterator
from pathlib import Path

import cyclopts

from draftcell.models.text import ChatMessage

SYSTEM = (
    "You help the riders of a transit operator to find and book buses and trains. "
    "Answer from the timetable results if there are any, and ask for details that you lack."
)
SERVICES = ("Buses", "Trains")
TURNS, ROWS = 5, 2

Chat = list[ChatMessage]


def dialogues(folder: Path) -> list[list[Chat]]:
    """For each dialogue, the chat up to each question about a bus or a train. The order is a fixed shuffle."""
    files = sorted(file for split in ("train", "dev", "test") for file in folder.glob(f"{split}/dialogues_*.json"))
    found = [
        chats for file in files for each in json.loads(file.read_bytes()) if (chats := list(_chats(each["turns"])))
    ]
    if not found:
        raise SystemExit(f"{folder}: no bus or train dialogue in its train, dev or test folder")
    random.Random(0).shuffle(found)
    return found


def _chats(turns: list[dict]) -> Iterator[Chat]:
    said = [ChatMessage("user" if turn["speaker"] == "USER" else "assistant", turn["utterance"]) for turn in turns]
    for at in range(1, len(turns), 2):
        if frames := [frame for frame in turns[at]["frames"] if frame["service"].startswith(SERVICES)]:
            *earlier, question = said[max(at - TURNS, 0) : at]
            rows = frames[0].get("service_results", [])[:ROWS]
            results = f"\nTimetable results: {json.dumps(rows)}" if rows else ""
            yield [ChatMessage("system", SYSTEM), *earlier, ChatMessage("user", question.content + results)]


def main(data_set: Path) -> None:
    print(*dict.fromkeys(chats[0][-1].content.partition("\n")[0] for chats in dialogues(data_set)), sep="\n")


if __name__ == "__main__":
    cyclopts.run(main)
