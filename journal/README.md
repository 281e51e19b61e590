# The journal

Each entry records one design decision: the problem, the options that were tried with their figures, and the choice. It describes the code of its time, so it may name files that have since gone.
[The manual](../README.md#documentation) describes today's, and [the glossary](../docs/glossary.md) explains the project's words. [Bugs](bugs/README.md) have an index of their own.

For the main ideas, read [`flow`](flow.md), [deadlines](deadlines.md), [failover](failover.md), [doubt](doubt.md), [the pool](pool.md) and [the hub](hub.md), and then [the metro](metro.md), which tried them together.

## Policies and drafts

- [The baseline](baseline.md)
- [`flow`: who is in the next batch](flow.md)
- [The policies' rules in detail](policy-rules.md)
- [Making the rivals as good as they can be](rivals.md)
- [The phone that `fifo` starved](starved-fillers.md)
- [Fillers: who gets the spare slots](fillers.md)
- [A rate floor that the cell cannot pay for](rate-floor.md)
- [When both the uplink and the verifier are short](mixed-regime.md)
- [Finding the price of a slot after a change of primary](finding-the-price.md)
- [Ending drafts on the drafter's confidence](draft-confidence.md)
- [Trees of ranked guesses](trees.md)
- [Guesses from a corpus and the session's own text](server-guesses.md)
- [A drafter with no model](ngram-drafter.md)
- [Resting a drafter](resting-drafters.md)

## Deadlines and admission

- [The batch loop](batch-loop.md)
- [One deadline for each session](deadlines.md)
- [Full cells and slow verifiers](full-cells.md)
- [An overfull cell thins out](thinning.md)
- [One account for each phone](accounts.md)
- [Staff go first](staff.md)
- [Waits that were excused, and which of them had to be](exceptions.md)
- [Nobody is admitted while a limit or a forecast fails](one-rule-for-admission.md)
- [The door: a newcomer is answered at once](the-door.md)

## The uplink

- [The shaper: exact time, one process](shaper.md)
- [Shares that bind real phones](binding-shares.md)
- [Uplinks on which the floor share is not enough](thin-uplinks.md)
- [Heavy drafts: slow uploads, and shares that rest](slow-uploads.md)
- [The size of a phone's messages](wire-format.md)
- [What encrypted traffic says about a question](ack-sizes.md)
- [Sending only the text that the other side lacks](prefixes.md)

## Sharing verifiers

- [Lending](lending.md)
- [Lent slots: keeping a session on one verifier](lent-slots.md)
- [Surviving the loss of a KV cache](recovery.md), which has [a successor](pool.md)
- [One pool of verifiers](pool.md)
- [One price for each verifier, and new sessions placed by speed](one-price.md)
- [A snapshot, one forecast and a plan](one-forecast.md)
- [What a hosted session loses, and how much came back](even-prices.md)
- [A cheaper quiet pool, two lost helpers, and rules that would not go](quiet-pools.md)
- [Room for one loss, owned by each verifier](room-for-one-loss.md)
- [Who reads a request, when another server answers it](reading-requests.md)
- [A helper runs a session on](runs-on-helpers.md)
- [Running ahead: the verifier does not wait for its server](running-ahead.md)
- [Notices, and what riders share](notices.md)

## CPU and hubs

- [The controller's cost, and a primary that cannot keep up](controller-cost.md)
- [The primary's work for a token](primary-cpu.md)
- [Short batches: winning back `fast-verifier`](short-batches.md)
- [Cheaper turns, ticks and writes](cheap-turns.md)
- [What a turn costs, and what Python allows](cost-of-a-turn.md)
- [Runs: one turn for several batches](runs.md)
- [The figures of 0.7.0](figures-0.7.0.md)
- [Calm servers: wake-ups that follow the work](calm-servers.md)
- [Flat profiles: a last search for CPU](flat-profiles.md)
- [A hub: workers, and one owner of the verifier](hub.md)
- [Why `hub-lost` falls short](two-hubs.md)
- [CPU in admission](cpu-in-admission.md)
- [Heirs that are short of CPU](heirs-under-load.md)
- [Shedding work when CPU is short](shedding.md)

## Failover and recovery

- [Who takes over, and when](failover.md)
- [How long a primary may be silent](silence.md)
- [Skipping a late standby](skipping-a-standby.md)
- [The reserve](reserve.md)
- [Catching up over a thin or long link](catch-up.md)
- [When an old copy leads](old-copies.md)
- [Serving without one server](doubt.md)
- [A disk on site](site-disk.md)
- [From a district's repair to its last rider's token](dark-district.md)
- [One slow server in a founding, a recovery and `status`](one-slow-server.md)
- [Who may hold a cell](who-may-hold-a-cell.md)
- [Spreading a cell over zones](zones.md)

## Handovers

- [Judging a primary by what its phones get](handover.md), which has [a successor](one-handover-rule.md)
- [One rule for handovers](one-handover-rule.md)
- [Moving a cell only on evidence](moving-on-evidence.md)
- [A planned move hands its riders on as they are](handing-riders-on.md)

## Saved text, expiry and erasure

- [The data folder's engine](storage.md), which has [a successor](frames.md)
- [Frames in place of SQLite](frames.md)
- [Keeping resting sessions on disk](resting-sessions.md)
- [Expiry without tombstones](expiry.md), which has [a successor](lines-and-ranks.md)
- [When two copies of a reply differ](differing-copies.md), which has [a successor](lines-and-ranks.md)
- [Ages by line, and copies by rank](lines-and-ranks.md)
- [Histories that never met](histories-that-never-met.md)
- [Erasing one rider](erasure.md), which has [a successor](erasure-set.md)
- [One set of erasures for the fleet](erasure-set.md)
- [Ordering a reply and an erasure by two saved dates](saved-dates.md), and [by stopwatches](stopwatches.md) before that
- [Erasing a rider who came through a gateway](erasing-a-user.md)
- [Saved state that knows what made it](lineage.md)
- [The trail of a move](trail-of-a-move.md)

## The record store

- [Where the cell records live](record-stores.md)
- [Pacing the calls to the record store](pacing-the-store.md)

## Phones' links

- [Spare links](spare-links.md)
- [Reconnecting when every link is lost](reconnecting.md)
- [Storms of handshakes](handshake-storms.md)
- [Relays: the phone says when it is cut off](relays.md)
- [A radio that drops out](blackouts.md)
- [Messages that arrive late](late-messages.md)
- [A gateway at the station](station-gateway.md)
- [The operator's rules](operators-rules.md)
- [When a client gives up](patience.md)
- [A phone resumes every reply that it remembers by its hash](remembered-replies.md)
- [A device's record of a reply is opened and closed](open-and-closed-records.md)

## Clients and the gateway

- [The gateway](gateway.md)
- [Riders who travel between gateways](riders-who-travel.md)
- [The Responses API, and a gateway behind a load balancer](responses-api.md)
- [Tool calls and grammars](tools-and-grammars.md)
- [Thinking, and what a reply may be](thinking.md)
- [Penalties, biases and several replies](penalties.md)
- [A second client, from the protocol page alone](javascript-client.md)
- [Chats and real drafters in JavaScript](javascript-chat.md)
- [Starting from one URL](one-url.md)

## Models and engines

- [Exact replies from a real model](real-model-exactness.md)
- [A real verifier's speed, and what it may admit](real-model-speed.md), which has [a successor](real-model-kernels.md)
- [A real verifier for a crowd](real-model-kernels.md)
- [Guesses and llama.cpp, on a real model](real-model-guesses.md)
- [Obeying a model's files](model-files.md)
- [Engines from other packages](plug-in-engines.md)
- [vLLM as the verifier](vllm.md), and [its speed beside `vllm serve`](vllm-speed.md)
- [A session belongs to one engine](engines.md)

## Operating a fleet

- [Applying the fleet's settings](applying-settings.md)
- [Judging an edit by each cell's verifiers](judging-edits.md)
- [Restarting in groups](restarting-in-groups.md)
- [A thousand stations: reloads, `status` and etcd](large-fleets.md)
- [A storm day on many machines](storm-on-many-machines.md)
- [Servers of two releases never serve together](one-release-at-a-time.md)
- [Credentials](credentials.md)
- [Riders' tokens from an identity provider](rider-tokens.md)
- [Rotating secrets and certificates](rotation.md)
- [Counting without slowing the batch loop](monitoring.md)
- [Saying what would make the next failover fail](concerns.md)
- [The live page shows the whole fleet](fleet-page.md)
- [The first token is timed from the ask](first-token-from-the-ask.md)
- [A cell counts the riders who are on time](riders-on-time.md)
- [A record for each request](request-records.md)
- [Serving on the latest denials](serving-on-the-latest-denials.md)

## Checking the promises

- [The checker](checker.md)
- [The simulator](simulator.md)
- [Fleets under pressure](simulator-pressures.md)
- [Bugs that the simulator found](simulator-bugs.md)
- [Judging expiry and erasure from outside](judging-text-from-outside.md)
- [A model of saved state](model-of-saved-state.md)
- [Faults on real processes](real-faults.md)
- [The independent check](independent-check.md)
- [Checks of the promises](promise-checks.md)
- [An open bug is a known issue, and not an assumption](promises-and-known-issues.md)
- [Tests that passed by a lucky draw](lucky-draws.md)
- [Changes to tests, from 5d0f4b5](test-changes.md)
- [Narrow excuses](narrow-excuses.md)

## Measuring

- [Where the time goes](where-the-time-goes.md)
- [Two costs of the bench that passed for the product's](bench-not-the-limit.md)
- [An optimised build of Python](optimised-python.md)
- [Planning a fleet's verifiers](planning-a-fleet.md)
- [The stand-ins' exact rules](stand-ins.md)
- [Where real runs fell short of the simulator](punctual-clock.md)
- [The CPU of the simulated phones](phones-cpu.md)
- [The study: what to sweep, and how not to fool ourselves](study.md)
- [The study's full results](study-results.md)
- [An hour near 1,000 seats](soak.md)
- [Running a scenario on separate machines](staging-a-run.md)
- [Forty servers with everything on](forty-servers.md)
- [A metro on many machines](metro.md)
- [Every run behind the published figures](measurements.md)
- [The figures that 0.2.0 published](figures-0.2.0.md)
- [The figures of 0.3.0 that were not measured again](figures-0.3.0.md)
- [The runs that 0.5.0 and 0.6.0 published](figures-0.6.0.md)

## The code and its tests

- [The engine's layout](engine-layout.md)
- [Fewer lines and timing constants in replication, cells and seats](fewer-lines.md)
- [Why 0.5.0 has more source than 0.4.0](source-size.md)
- [How long the tests take](test-time.md)
- [Locked versions](locked-versions.md)
