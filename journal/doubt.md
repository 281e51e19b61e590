# Serving without one server

## The problem

No server can tell that its disk is old, so up to 0.4.0 a restarted cell waited for all eight of its candidates. With one server dead, a power cut left eight cells of ten dark, even for new riders. A new fleet with one server absent started no cell.

## What was chosen

The census did two jobs. It fenced older primaries, which needs all but one server, since a write needs two. And it found every shown token, which matters only session by session, where the phone knows the answer.
The rules are [below](#the-rules). The old design is at 6b1ba53, and the new one landed in 952cd9c. The other options below were weighed by reasoning, and not built.

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| Where is the doubt kept? | In the record, as a disk that is not merged | In the standbys' memory, as in the model. In the record it also keeps the missing server from dropping its copy, and `recover` already reads it. |
| Where does a request wait? | At its phone, after a `Refuse` | On the server. That is a sixth list of waiting requests, and a silent server looks dead to a phone of 0.4.0. |
| How does a saved request keep text alive? | A matching copy takes its stamp when it would expire | Keeping the copy despite its stamp, as the model first did. The archive deletes whole files by stamp, and the catch-up skips expired stamps. The model was changed first. |
| How do saved requests merge? | Each has a second for each line | One stamp, as for sessions. Two lines would then have to be compared. |
| How does a cleared mark travel? | With each write that has a piece of its session | Once, when it is made. A heartbeat could then carry it ahead of a moved rider's text, and a new standby would need a list. |
| What names a term? | A hash of the process and the term | The epoch. After a restored store and blank disks, one server led the same epoch twice. |
| Who must answer to end a doubt? | Every candidate | Only the missing one. It may have fed its text to a wiped server as a stale primary. So a second dead server prolongs the doubt. |

## What the model did not show

The model fences by date, and the product by epoch. A primary that was left out can therefore return with the higher epoch, take the others back, and close the line in which they have shown text since.
So a claim that leaves a server out leaps 1,000 epochs, and its servers refuse that server's lead unless its term is above theirs.

## What was guessed wrong

- **That a vouch at position 0 matches an absent copy.** In the model every request carries its prompt. A `Resume` does not, so a phone whose admission was only on the missing disk got `unknown_session`. The first 70 storms of `chaos` found it.
- **That a mark needs no owner.** Another phone got an error for a cleared session and a refusal for any other id, and so could confirm a guess at a request. The independent check found it.
- **That a saved request can be left to expire.** After the doubt had ended and its phone had been given `unknown_session`, it brought an expired reply back from an old disk. That was seen three times in 200 s of power cuts on real processes.
  The model had excused it. A census that has every server now voids each saved request that no copy matches.
- **That the last server could have a second.** With it, riders at twelve stations resumed 5.5 s after the power returned, on a machine with a load of 79. It has half a second, since a needless doubt ends by itself.

## Running sessions first

A cell that lost both standbys and its reserve waited while a new one copied the archive. The new one is now sent each running session whole, and is listed at once. Until it has the rest, it neither takes over nor backs a takeover.
That is done only when acks have stopped, since it would otherwise make a failover less sure.

On six real processes with 40,000 sessions of 1 kB, three servers were killed together. These are one rider's longest waits, in alternating runs at a load of 35 to 45 on 32 cores:

| The whole archive first | Running sessions first |
| --- | --- |
| 7.66; 7.10; 6.77 s | 1.50; 1.37 s |

A third run of the new code never got as far as its fault: its fleet was not whole after 60 s, and its logs were not kept. That did not recur in 14 real starts or 240 simulated ones.
One second of that wait was the time for which a primary still counted on the servers that it had lost, and among 150 phones it made waits of 2.3 s. A primary whose every link to them has closed now calls others at once, which gave 0.49 s in one run.
Servers that fall silent with their links open were thought to cost one second. They cost 2.33 s in the simulator, and the independent check saw 2.5 to 2.7 s, since each kept its place until its stream was given up.
A primary that has heard none of them for 0.6 s now calls one more server, and the simulated stop is 0.59 s. Only one is called, since a stall of all three may pass, and each catch-up copies the archive.

## The note of a removed cell

Only a term's first census read [the notes of dropped copies](bugs/copies-that-nobody-expired.md). If the missing server had the only one, a short copy passed for whole once the doubt ended. `tests/sim/test_removed_cells.py` showed that in four ways.

The record of a doubt now says how far its census's copies had got, and in which lines their sessions were. A note that got further expires those lines alone, so all that was served since stays. These were weighed, and not built:

- **Reading the notes as the doubt ends.** A server forgets its note once it is in step, which can be long before.
- **Expiring the lines that the note knows, with no comparison.** Two servers that slept may have served on in one of them. A test holds that.
- **Keeping the comparison in memory.** A takeover or a power cut would lose it, and every disk's own progress has moved on by then.

Reading that change found the opposite fault. A census that lacked a server expired every line as soon as a note had got further than its own copies, although the missing server might have served on. That lost an acknowledged reply in the simulator.
The verdict now waits in the record until that server shows how far it got, or is given up. Meanwhile a phone that vouches can still read a sleeper's copy. Notes on all but one of the record's servers expire everything at once, as before.

That left three gaps, which [have since been closed](bugs/short-copy-of-a-removed-cell.md). A short copy still passed if a saved request matches it, if two stale copies of it from different lines meet, or if the doubt's first primary dies between its census and its next swap.

## How it was checked

`tests/sim/test_vouching.py` and `test_running_first.py` plant the model's mutants in the real code, each with a history that catches it. `tests/vectors/vouching.json` holds both clients to the phone's rules.
Two real phones of 0.4.0 waited through a doubt, one of them in mid-reply, and got the right text when the server returned.

## The rules

A cell [in doubt](../docs/promises.md#a-cell-in-doubt) serves, quotes and hands on only the sessions that it has **cleared** (`replication/doubt.py`).

1. A session is cleared if its phone [vouches](../docs/protocol.md#vouching) to this primary, and the copy begins with the phone's text. No token is ever taken from a phone. Standbys get the mark with the text, and keep it only in memory.
2. Any other request is saved, and then refused. A copy that matches a saved request takes that request's stamp instead of expiring.
3. Once the line is `retention_s` old, a session is cleared unless its copy fails to match a saved request.
4. Takeovers inherit the doubt. It ends when a census has merged every server, and a later write is confirmed.
