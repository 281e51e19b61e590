# A metro on many machines

## The question that one machine cannot answer

A metro of 40 uneven stations has about 13,000 phones, and needs some 200 cores with its crowd. One machine of 32 can run a tenth of its riders, over loopback, with one disk and one clock.
That cannot show whether every promise holds, with no operator, when:

1. four neighbours really lose power, and with it their unsynced writes and their connections;
2. a dead hub's cells land on ordinary servers of two cores, at full load;
3. a station is really cut off, with its phones and its site disk;
4. a three-member etcd carries the whole fleet through all that.

So 40 stations run first, and 270 only once those keep their promises.

## Judging a history that nobody can gather

The history of 270 stations is about 30 GB. Most checks need only one cell's phones and shaper, or one verifier's batches. But a verifier's cache rules need the length of each prompt, which the phone's machine recorded.

| Option | Verdict |
| --- | --- |
| One large judge | 4.5 GB took 8 to 11 minutes, after it had been copied |
| Send each batch's jobs to their cell's machine, and each request to its verifiers' | It keeps every check, but moves a third of the history, in two rounds. Not built. |
| Infer each prompt's length from its prefills | A text that is dropped and prefilled again looks longer, which gives false alarms. Not built. |
| **A server states each text that it begins to prefill, and the join holds that to the request** | Chosen (17955a48) |

Each machine writes a part of about 100 bytes a session. A test requires that the parts give exactly the report of the whole, and plants seven faults in single machines' histories.
Three of the stand-in's rules compare a batch's time with an ack's, and need the whole history: that no token is shown before its batch ends, that long-saved text is not checked again, and who may check without lending.
