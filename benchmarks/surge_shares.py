"""Plot the shares of a run, and time the leavers' shares: `python benchmarks/surge_shares.py RUN PICTURE.png`

RUN is the folder that `draftcell bench surge --out RUN` wrote. This needs the `study` extra.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

STEP_S = 0.25
SHOWN = 12


def read(run, phones):
    """Every phone's share at each step, and how long each phone that vanished kept its share."""
    shares, rows, left_at, kept_s = np.full(phones, np.nan), [], {}, []
    for event in map(json.loads, (run / "history.jsonl").read_text().splitlines()):
        while len(rows) * STEP_S < event["t"]:
            rows.append(shares.copy())
        if event["event"] == "leave":
            left_at[event["phone"]] = event["t"]
        elif event["event"] == "shares":
            for phone, share in ((int(phone), share) for phone, share in event["set"].items()):
                shares[phone] = share or np.nan
                if not share and phone in left_at:
                    kept_s.append(event["t"] - left_at.pop(phone))
    return np.array(rows), kept_s


def main(run, picture):
    report = json.loads((Path(run) / "report.json").read_text())
    windows = report["goodput_by_5_s"]
    shares, kept_s = read(Path(run), len(report["phones"]))
    shares = 100 * shares[: int(5 * len(windows) / STEP_S)]
    t = np.arange(len(shares)) * STEP_S
    stayers = np.flatnonzero(np.isfinite(shares[t > 10]).mean(axis=0) > 0.97)
    stayers = stayers[np.nanmean(shares[:, stayers], axis=0).argsort()]
    figure, (top, middle, bottom) = plt.subplots(3, sharex=True, figsize=(8, 6.5), height_ratios=[3, 1, 1])
    shown = shares[:, stayers[np.linspace(0, len(stayers) - 1, SHOWN).astype(int)]]
    top.plot(t, shown, linewidth=1)
    top.set_ylim(0, 1.15 * np.nanmax(shown[t > 10]))
    top.set(ylabel="share of the uplink, %", title=f"{SHOWN} phones, from the smallest mean share to the largest")
    middle.plot(t, np.isfinite(shares).sum(axis=1))
    middle.set(ylabel="seats", ylim=0)
    bottom.stairs(windows, 5 * np.arange(len(windows) + 1), baseline=None)
    bottom.set(ylabel="tokens/s", xlabel="seconds", ylim=(0, 1.2 * max(windows)))
    figure.savefig(picture, dpi=90, bbox_inches="tight")
    moved = np.nansum(np.abs(shares[4:] - shares[:-4]), axis=1)[t[4:] > 15] / 2
    print(f"leavers' shares came back within {max(kept_s):.1f} s")
    print(
        f"a median of {np.median(moved):.1f}% of the uplink changed hands in a second, and {moved.max():.1f}% at most"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
