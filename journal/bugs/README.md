# Bugs

Each file says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Those that are not wholly fixed come first, and are among
[the known issues](../../docs/known-issues.md). Most of those have a test that is expected to fail. After them come those that were merged into another bug, are no longer seen, or have left only a stated limit.
The reviews and the testers named here were models that had not written the code.
A file may name code and tests that a later design has replaced. `git log -- "*NAME"` finds such a path.

[What the fixes to waits cost](costs-of-fixing-waits.md), and [the checks of the promises](../promise-checks.md), have pages of their own.

One known issue has no file here, and is recorded where it was found: [too little prefill in the full storm day while a room is lost](../storm-on-many-machines.md#the-seventh-run-met-the-goal-as-recorded).

| Bug | State | Found by |
| --- | --- | --- |
| [Tokens were lost with the primary's zone, just after both standbys](zone-lost-after-both-standbys.md) | partly fixed | a tester of saved state |
| [After a collapse, `bench` reported the sessions of 16 cells as lost](cells-unread-after-a-surge.md) | open, and only suspected | the bench's checker, in one run of [a surge](surge-collapses-the-stations.md) at full size |
| [A surge collapses stations that are short of CPU, and they do not recover](surge-collapses-the-stations.md) | open | the full storm day, and then a trial that gave every station four times its riders for 20 s |
| [A small cell keeps returning to a home whose verifier is slow](cell-keeps-returning-to-a-slow-home.md) | open | `chaos` |
| [A crowd at many stations at once is admitted to three times what their verifiers can serve](crowd-overfills-a-pool.md) | open | a tester of crowds |
| [Riders who return from a tunnel overfill the caches, and running replies wait](returning-riders-overfill-the-caches.md) | open | testers of crowds and of the pool |
| [A crowd with penalties makes a healthy verifier pass for a hung one](sampled-crowd-passes-for-a-hang.md) | open | a tester of the engines |
| [A cell with a dead spare stays stopped if its primary dies during an outage of etcd](dead-spare-and-a-store-outage.md) | open | a tester of long-running fleets |
| [Riders wait out a cut if only a spare of their station reaches the verifiers](only-a-spare-reaches-the-verifiers.md) | open | a tester of the fixes to lending, in one run |
| [A compulsory system prompt shuts a cell that gives a model with another template](compulsory-prompt-shuts-a-cell.md) | open | the author of [the operator's rules](../operators-rules.md) |
| [A primary judges another model's request by its own model](primary-misjudges-another-models-request.md) | open | a tester of the fixes to lending |
| [A station has no notice for as long as its cell is in doubt](no-notice-in-a-doubt.md) | open | the author of [the fix for replaced notices](replaced-notice-in-doubt.md), whose cost it is |
| [In a large fleet, the error for an unknown session waits for any dead server](error-waits-for-a-dead-server.md) | open | the author of [the fix for forgotten candidates](former-candidate-that-nobody-remembers.md), whose cost it is |
| [A site that is cut off while another server leads its cell must prefill everything](cut-site-prefills-from-cold.md) | open | the author of [the site disk](../site-disk.md) |
| [After vLLM restarts, one rider's lost prefix stalls everybody](restarted-vllm-loses-a-prefix.md) | open | a tester of the engines |
| [The loss of one helper makes a full pool late, if its prompts are short](lost-helper-with-short-prompts.md) | open | a tester of crowds |
| [With TLS, a full cell's weakest phones resume late after a power cut](power-cut-with-tls.md) | open | [measuring how phones reconnect](../reconnecting.md#what-is-left) |
| [A failover can break the 5 s and not raise its alert](late-failover-pages-nobody.md) | open | a reader of the manual |
| [A wait for a first token is lost at an outage or a failover](first-wait-is-lost-in-an-outage.md) | open | a tester of the live page |
| [The live page understates outages, and shows one that there is not](live-page-misleads-in-an-outage.md) | open | testers of the live page and of a pilot's operation |
| [A helper with a real model tokenises its guests' prompts on its event loop](helper-tokenises-on-its-loop.md) | open, and found only by reading | the author of [the phones' accounts](../accounts.md) |
| [Staff are refused behind the crowd at a station with no verifier](staff-wait-behind-the-crowd.md) | open | a tester of a pilot's operation |
| [Without lending, an idle station with no verifier refuses a long prompt for ever](idle-station-refuses-for-ever.md) | open | a tester of the fixes to lending |
| [One prompt that hangs a pilot's tokenizer holds up another station's newcomers](hung-tokenizer-holds-a-helpers-newcomers.md) | open | a tester of the fixes to lending |
| [A restarted station gives a final error for a prompt that fits a verifier which is down](final-error-while-a-verifier-is-down.md) | open | a tester of the fixes to lending, in one run |
| [In one storm day, two cells admitted nobody for over 15 s](cells-admit-nobody-in-a-storm.md) | open, and not traced | the bench's checker, in one run of `benchmarks/storm.py 5 88123 1.5` on 0.7.0 |
| [A disk that is slightly too small deletes and fetches its copy again and again](small-disk-fetches-its-copy-again.md) | open | a tester of the operator's tools |
| [A refusal says to ask again in 0 ms](refusal-with-no-time-to-retry.md) | open | a tester of the promises, 24 times in one storm |
| [`apply` deleted saved sessions with no `--deleting`](apply-deleted-sessions-unasked.md) | partly fixed | a tester of the operator's tools |
| [A right token was in no batch of a run's history](token-in-no-batch.md) | open, and not reproduced | the bench's checker |
| [A stream of several choices can be cut between two of them](stream-of-several-choices-is-cut.md) | open | a tester of the clients and connectors |
| [A full gateway's garbage collection stops its streams](collection-stops-a-full-gateway.md) | open | the gateway's benchmark |
| [Riders with no drafter sit out batches that have room](riders-with-no-drafter-sit-out.md) | open | the benchmark beside `vllm serve` |
| [A cold standby took over from a deaf primary](deaf-primary-misleads-the-election.md) | fixed, but for a late resume that no longer shows | `chaos`, in seed 65000179 of the fleet `hub` |
| [A helper's own riders leave its guests no room](guests-get-only-what-is-left.md) | partly fixed | a tester of admission |
| [A site that missed an upgrade serves erased text](site-that-missed-an-upgrade.md) | fixed, or impossible | a tester of the operator's tools |
| [Replies resumed late when a warm standby was lost with its primary](standby-lost-with-its-primary.md) | partly fixed | simulated fleets that tried each loss which the manual promises, on busy verifiers with caches |
| [Text can outlast its retention although some disks saw the time pass](age-starts-again.md) | fixed, or impossible | the simulator's random faults, and the model of saved state |
| [A copy that a move left behind was served as the whole reply](copy-left-by-a-move.md) | fixed, or impossible | testers of moves |
| [An erasure deleted replies that were asked for after it](erasure-takes-later-replies.md) | fixed, or impossible | the check of the promises, and a tester of the known limits |
| [Wrong dates that leave no trace can spare an earlier reply](two-wrong-dates-spare-erased-text.md) | fixed, or impossible | the author of the rule, and a tester of saved state |
| [A full disk keeps expired text](full-disk-keeps-expired-text.md) | partly fixed | the author of [the start on a full disk](full-disk-cannot-start.md) |
| [A reply that had waited out a doubt found the cache full](no-cache-after-a-doubt.md) | partly fixed | `chaos`, in seed 60003692 |
| [In a cell in doubt, some replies wait for up to 15 minutes](replies-wait-in-doubt.md) | partly fixed | a tester of the promises |
| [With a real model, a power cut takes 11 s](slow-start-of-a-real-model.md) | open | a tester of the operator's tools |
| [An upgrade with 100,000 saved replies takes over 5 s](slow-upgrade-of-a-full-archive.md) | partly fixed | a tester of the operator's tools |
| [Some rules of saved state had no test that could fail](tests-that-could-not-fail.md) | partly fixed | a review of the tests |
| [Erasures, closed lines and etcd's history grew without a bound](what-only-grows.md) | partly fixed | the authors of [the set of erasures](../erasure-set.md) and of [lines](../lines-and-ranks.md) |
| [A nearly full fleet refuses new riders at the end of a change of model](refusals-in-a-change-of-model.md) | open | [simulating the change](../engines.md#measured) |
| [A cell that is full of long replies admits nobody until one ends](long-replies-keep-a-cell-dark.md) | partly fixed | [random fleets](../quiet-pools.md#dark-cells) |
| [A failover takes over 5 s among very distant stations](failover-among-far-stations.md) | open | the review of 0.3.0 |
| [By default, a second loss keeps riders waiting for over the promised 5 s](one-loss-too-many.md) | open | the tests of overlapping losses |
| [Replies resume late when most of a pool is lost at once](more-servers-lost-than-planned-for.md) | open | the review of 0.3.0 |
| [A rider waits in a cell that reaches no server of the old one](move-to-a-cell-that-is-cut-off.md) | partly fixed | the review of 0.3.0 |
| [Very weak phones resume late after they lose every link](phones-too-weak-to-dial-in-time.md) | partly fixed | the review of 0.3.0 |
| [A draining cell refuses new riders for as long as its drain waits](draining-cell-refuses-riders.md) | partly fixed | [restarting an overloaded fleet](../restarting-in-groups.md#runs) |
| [The first of the staff to reach a full cell must wait for a seat](first-of-the-staff-is-refused.md) | open | [simulating `overload-staff`](../staff.md) |
| [Replies resume late after several neighbours lose power](late-resumes-after-a-district-loses-power.md) | partly fixed | [the metro of 40 stations](../metro.md) |
| [A full hub on two cores is late, and its cells move](hub-on-two-cores.md) | partly fixed | measuring the hub |
| [With long prompts, workers give less than one process](workers-with-long-prompts.md) | partly fixed | small random hubs in the simulator |
| [Calls into a plug-in had no guard and no bound](calls-into-a-plug-in.md) | partly fixed | the review of 0.3.0 |
| [After a power cut, replies resume late on verifiers with a cache](cold-caches-after-a-power-cut.md) | partly fixed | the review of 0.3.0 |
| [A drain went ahead before the latest phones had spare links](drain-with-no-spare-link.md) | partly fixed | the review of 0.3.0 |
| [A cell of long replies outgrew its budget, and shut the cell of its heir](full-cell-shuts-its-heir.md) | partly fixed | the tester of the budget. More was found by the tester of that fix. |
| [Planned moves and drains left terms out of the budget](planned-moves-over-budget.md) | partly fixed | the review of 0.3.0 |
| [A swamped server hands over just after it has admitted riders](handover-before-a-first-token.md) | open | a test |
| [Seeds of `chaos` that still fail](seeds-that-still-fail.md) | partly fixed | `chaos` |
| [A device with no token could stall a cell, or keep weak phones out](strangers-stall-a-cell.md) | partly fixed | the review of 0.3.0 |
| [Riders who moved into a full cell waited for a seat](train-into-a-full-cell.md) | partly fixed | the review of 0.3.0 |
| [Servers that lose much of their CPU make their cells late](starved-servers-in-a-metro.md) | partly fixed | [the metro of 270 stations](../metro.md#all-270-stations) |
| [Admitted phones were left with no share after a change of primary](admitted-phones-with-no-share.md) | partly fixed | [the last check of the promises](../promise-checks.md) |
| [A small cell beside a lost hub admitted nobody](small-cell-is-shut-beside-a-failure.md) | open | killing a hub on real processes |
| [An ordinary server that inherits a hub's cells is late](late-waits-after-a-hubs-crash.md) | partly fixed | [the metro of 40 stations](../metro.md) |
| [A cell stops if its only listed standby fails while the store is down](only-listed-standby-fails-without-the-store.md) | partly fixed | a tester of the network |
| [Any erasure deleted the files that a disk could not read](erasure-takes-unread-files.md) | fixed, or impossible | a tester of [the fix for read errors](passing-read-error-destroyed-text.md) |
| [A cell stops if its primary dies just after the record store returns, with another server dead](primary-lost-just-after-a-break.md) | impossible | a review of eased tests. 4e6c0235 had moved a test's kill out of this moment. |
| [A cut-off site whose two disks were restored serves erased text](restored-site-serves-erased-text.md) | impossible | the simulator's random faults, seed 60003947 |
| [Some restores can leave a cell with two primaries](two-primaries-unseen.md) | impossible | a reader of the manual |
| [A gateway's stream ends in a rolling restart if its rider's token has expired](expired-token-ends-a-stream.md) | a stated limit | a tester of the clients and connectors |
| [One verifier takes too little of two recoveries](one-verifier-ends-a-recovery-early.md) | no longer seen | the full CI |
| [Large fleets on too few cores were late](large-fleets-on-few-cores.md) | merged | measuring what the fixes cost |
| [Some waits pass 2 s in a full fleet that has lost a server](late-waits-among-full-heirs.md) | merged | running `full-heirs` on real processes |
| [Late resumes and waits that were seen once](late-resumes-seen-once.md) | merged | the review of 0.3.0 |
| [Old disks brought back erased and expired replies, since the record had no mark](record-without-a-mark.md) | fixed for erasures, and open for expiry | the fourth testers of the core and of the operator's tools |
| [A cell in doubt gives riders a notice that was replaced](replaced-notice-in-doubt.md) | fixed, or impossible | a tester of the core |
| [A restored record store allowed two primaries](two-primaries-after-a-restore.md) | fixed, or impossible | the review of 0.3.0 |
| [A reply expired while its phone was asking for it](expired-while-asking.md) | partly fixed | testers of the core and of moves |
| [Servers that an operator gave up can go on serving](given-up-servers-go-on.md) | impossible | reading `recover --without` |
| [A cell that has not heard of a longer retention expires text by the old one](longer-retention-unheard.md) | impossible | reading the rules of expiry |
| [vLLM in fp32 on a CPU can pick another token at a near tie](vllm-near-ties.md) | open | the trial of logits at a start |
| [A removed server that ran again kept expired text](removed-server-keeps-expired-text.md) | partly fixed | a tester of the operator's tools |
| [An idle verifier gave a slot to a session that had long gone](stale-run-after-an-idle-spell.md) | fixed | the checker, as a test's run shifted |
| [A helper kept newcomers waiting for as long as a cell waited to move to it](newcomers-starve-where-a-cell-is-to-move.md) | fixed | a test whose run had shifted |
| [A cell went home to a KV cache that had no room for it](return-home-to-a-full-cache.md) | fixed | `chaos`, in seed 77001165 of the fleet `notices` |
| [A helper refused turns for want of tokens that no check needed](helper-misses-lost-tokens.md) | fixed | a test that failed now and then |
| [Spares waited for servers that could not reach the store](spares-wait-for-standbys-with-no-store.md) | fixed | a test that failed now and then |
| [Slow heirs raced for a hub's cells, and one could get most of them](slow-heirs-race-for-a-hubs-cells.md) | fixed | a test that failed now and then |
| [One flipped bit kept a cell in doubt of a server that never existed](flipped-bit-names-a-server.md) | fixed | a tester of saved state |
| [One file that would not open kept a server from starting](file-that-will-not-open.md) | fixed | the check of the promises |
| [A primary that started in a radio dropout gave riders' places away](new-primary-in-a-radio-dropout.md) | fixed | the check of the promises |
| [While etcd was down, the loss of a standby and then the spare stopped a cell for good](standby-and-spare-without-the-store.md) | fixed | a tester of saved state, on real processes |
| [Spares waited for servers that could not reach the store](spares-wait-for-standbys-with-no-store.md) | fixed | a test that failed or passed as its run shifted, `test_other_candidates_recover_a_cell_whose_standbys_cannot_reach_the_store` |
| [An idle verifier gave a slot to a session that had long gone](stale-run-after-an-idle-spell.md) | fixed | the checker, as a test's run shifted |
| [A helper kept newcomers waiting for as long as a cell waited to move to it](newcomers-starve-where-a-cell-is-to-move.md) | fixed | a test whose run had shifted |
| [A cell went home to a KV cache that had no room for it](return-home-to-a-full-cache.md) | fixed | `chaos`, in seed 77001165 of the fleet `notices` |
| [A cell returns to a hub whose cache has no room for it, and its rider is stuck](return-to-a-hub-with-a-full-cache.md) | fixed | `chaos`, in seed 77001165 of `notices` at 28a7863f, once that seed had a test again |
| [A helper refused turns for want of tokens that no check needed](helper-misses-lost-tokens.md) | fixed | `test_trees_keep_the_promises_through_faults[2]`, which failed at 5f49d673 and passed as its run shifted |
| [A cell stops if its primary keeps stalling while its standbys' verifiers are hung](stalling-primary-with-hung-standbys.md) | fixed | the test suite, in the simulator |
| [`restart` rolled a refused etcd password through the fleet](restart-spread-a-refused-password.md) | fixed | a tester of the operator's tools |
| [Three commands exited with 0 with their job undone](commands-said-done-too-soon.md) | fixed | a tester of the operator's tools |
| [The notice went on waiting for a server that was back](notice-waits-for-a-server-that-is-back.md) | fixed | a trial of another wait |
| [Small faults in the lab's commands and the install](faults-in-the-tools.md) | fixed | testers of the operator's tools and of outside services |
| [One batch that a collector refused stopped all later spans](refused-batch-stopped-all-spans.md) | fixed | a tester of outside services |
| [The operator's notice was moderated as a rider's text](notice-was-moderated.md) | fixed | a tester of the riders' gateway |
| [A chat that opened with the assistant's greeting was refused](greeting-was-refused.md) | fixed | a tester of the riders' gateway |
| [The simulator's judge forgot which text had been replaced](judge-forgets-the-replaced-text.md) | fixed | `chaos` |
| [Four faults in calls to the moderation service](moderation-faults.md) | fixed | testers of the rules and of outside services |
| [vLLM's short flags got past the refusal of speculative decoding](vllm-flags-got-past-the-refusal.md) | fixed | a tester of the engines |
| [A dead vLLM worker went unnoticed](dead-vllm-worker-went-unnoticed.md) | fixed | a tester of the engines |
| [vLLM's workers left erased prompts in /dev/shm](vllm-left-prompts-in-shared-memory.md) | fixed | a tester of the engines |
| [A vLLM reply mixed two models](vllm-reply-mixed-two-models.md) | fixed | a tester of the engines |
| [`notice harrow` did not find the station `Harrow`](notice-wanted-the-exact-case.md) | fixed | a tester of a pilot's operation |
| [A server stayed drained after a change of its host](drained-after-a-change-of-host.md) | fixed | a tester of the operator's tools |
| [The playbook succeeded while a withdrawn key still worked](playbook-hid-a-failed-reload.md) | fixed | a tester of the operator's tools |
| [One expired token paged that every phone was being denied](one-expired-token-paged.md) | fixed | a tester of a pilot's operation |
| [`status` hid failures behind stations with no verifier](status-with-no-verifier-at-the-station.md) | fixed | testers of the operator's tools |
| [`apply` took edits that stopped cells, or gave them a pilot's model](edits-that-darkened-cells.md) | fixed | testers of the operator's tools |
| [Riders got another station's notice after a cell had moved](moved-cell-took-its-new-homes-riders.md) | fixed | a tester of the operator's tools |
| [An app that had waited out a doubt got another text](ask-in-doubt-names-no-text.md) | fixed | reading the clients |
| [A forgotten term whose line no record named brought back expired replies](unnamed-line-brings-back-text.md) | fixed | `chaos` |
| [A hanging dial was not repeated when a restored cell's epoch was lower](hanging-dial-after-a-restore.md) | fixed | `chaos` |
| [An idle link between servers stays clogged after a cut](idle-link-stays-clogged.md) | fixed | `chaos` |
| [A spare kept expired text while etcd was down](spare-keeps-expired-text.md) | fixed | a tester of disks |
| [A start trusted files that had never been synced](start-trusts-unsynced-files.md) | fixed | a tester of disks |
| [A new primary refused every newcomer for 10 s](seats-kept-for-riders-who-left.md) | fixed | [a storm day on many machines](../storm-on-many-machines.md) |
| [A hub's servers cannot start on conda-forge's Python](hub-needs-memfd.md) | fixed | [a storm day on many machines](../storm-on-many-machines.md) |
| [A reply that an erasure had spared was lost at a restart](spared-reply-lost-at-a-restart.md) | fixed | a tester of saved state |
| [A cell whose riders stay for only a second or two is slow to move](short-stays-hold-up-a-move.md) | fixed | a tester of the servers' timing |
| [A restarted app waits out each paused server](restarted-app-waits-out-paused-servers.md) | fixed | a tester of the servers' timing |
| [A reply stalled on a very quick helper](reply-stalls-in-a-change-of-model.md) | fixed | the full CI |
| [`switch-model` stopped for a server that it was told to pass over](switch-model-ignored-without.md) | fixed | a tester of the operator's tools |
| [A plug-in's text lost its checksum, or kept an old one](template-sum-in-a-plug-ins-text.md) | fixed | a tester of the clients |
| [A restart from another machine makes the next `apply` fail](restart-elsewhere-outdates-a-file.md) | fixed | a tester of the operator's tools |
| [`upgrade` can give wrong advice](upgrade-gives-wrong-advice.md) | fixed | a tester of the operator's tools |
| [An old edition took new servers for removed ones](old-edition-gave-up-new-servers.md) | fixed | a tester of the operator's tools |
| [A client keeps its chat template when its cell gives another model](running-client-keeps-its-template.md) | fixed | a reading of [the fix for pilots](pilot-got-the-usual-template.md), and then by its tester |
| [With an engine that wavers, a forgotten copy can replace shown text](wavering-engine-under-wrong-dates.md) | fixed | the model of saved state, and `chaos` |
| [A move that restored disks forgot left two copies that passed for whole](forgotten-move-forked-a-reply.md) | fixed | the model of three cells, and a tester of the core |
| [A phone was sent an ack beyond its text as its cell returned home](ack-ahead-in-a-return-home.md) | fixed | `bench`, in one overloaded run of a hub's loss with 2,650 phones, before c840a509 |
| [A repeated request does not tell a gateway that the model has changed](repeat-hides-a-change-of-model.md) | fixed | a tester of the clients |
| [A primary refuses a prompt that fits the model that its cell gives](primary-vets-with-its-own-model.md) | fixed | a tester of the clients |
| [A text that lost a merge is still prefilled](lost-text-was-warmed.md) | fixed | `chaos` |
| [An idle seat renewed a finished reply](idle-seat-renews-a-finished-reply.md) | fixed | `chaos`, in seed 102000566 of `wavering` at 957b61d8 |
| [`draftcell chat` drops history that fits a new model's longer context](chat-keeps-an-old-context.md) | fixed | a tester of the clients |
| [A gateway gives the old weights' text if the new ones have the same name](new-weights-under-the-same-name.md) | fixed | a tester of the clients |
| [The live page ranked a cell that was away from home with any that had a note](away-cell-was-not-listed-first.md) | fixed | the full CI |
| [Two commands reported a failure for a job that was done, or soon would be](commands-misreported-what-overtook-them.md) | fixed | a tester of the operator's tools |
| [One dead pilot server shut its station to new clients](dead-pilot-server-denies-newcomers.md) | fixed | a tester of the clients |
| [Servers deleted text by an edition that they knew to be outdated](deleted-by-an-outdated-edition.md) | fixed | a tester of the operator's tools |
| [JavaScript ended a reply as denied in a long tunnel](denied-in-a-tunnel.md) | fixed | a tester of the clients |
| [A Python download gave up in a short dropout](download-ends-in-a-dropout.md) | fixed | a tester of the clients |
| [A drain took a cell's last verifier, and called that safe](drain-took-the-last-verifier.md) | fixed | a tester of the operator's tools |
| [A new primary's first poll made its helpers drop the cell's texts](first-poll-drops-texts.md) | fixed | `chaos`, in seed 82000124 of the fleet `notices` |
| [A forgotten server offered its copy only every 5 s](forgotten-copy-offered-too-seldom.md) | fixed | the test suite, after an unrelated change had shifted the simulator's timing |
| [An overfull cell admitted newcomers between two reviews of its pool](full-pool-was-forgotten.md) | fixed | the full CI, after fd5fa9bf had shifted the run |
| [A gateway refused prompts that its cell's new model could take](gateway-keeps-the-old-context.md) | fixed | a tester of the clients |
| [A hub stayed half drained, and did not say so](half-drained-hub.md) | fixed | a tester of the operator's tools |
| [JavaScript could cut a chat in the middle of an emoji](kept-cut-splits-a-character.md) | fixed | a tester of the clients |
| [Waiting newcomers kept their cell from home, and themselves out](newcomers-prefixes-hold-a-move.md) | fixed | `chaos`, in seed 91000157 of the fleet `notices` |
| [The gateway gave one model's reply under another's name](old-reply-under-the-new-name.md) | fixed | a tester of the clients |
| [A wrong tokenizer was no longer a denial](other-tokenizer-was-no-longer-denied.md) | fixed | the full CI |
| [A server with the outgoing model gave a tokenizer that its cell denied](outgoing-server-gives-a-denied-tokenizer.md) | fixed | a tester of the clients |
| [A pause ended a rider's wait for a removed cell](pause-ended-the-wait-for-a-removed-cell.md) | fixed | `chaos`, in seed 101001219 of `first` at f6f69d26 |
| [The playbook never switched a server that had missed an upgrade](playbook-left-a-server-on-the-old-release.md) | fixed | a tester of the operator's tools |
| [`recover` gave up a running server that nobody had named](recover-gave-up-a-new-server.md) | fixed | a tester of the operator's tools |
| [`restart` waited for ever for a server that was only drained](restart-waited-for-a-drained-server.md) | fixed | a tester of the operator's tools |
| [Restored folders undid a change of model](restore-undid-a-change-of-model.md) | fixed | a tester of the operator's tools |
| [A name could not be revoked while the store only partly failed](revocation-with-a-failing-store.md) | fixed | a tester of the operator's tools |
| [JavaScript spelled a saved reply with another tokenizer](saved-reply-in-another-tokenizer.md) | fixed | a tester of the clients |
| [JavaScript gave up a template that was still arriving](slow-template-given-up.md) | fixed | a tester of the clients |
| [A hub's small cell got no token beside a busy one](small-worker-starves.md) | fixed | `chaos`, in seeds 60002026 and 101000490 of the fleet `hub` |
| [`upgrade` said to restart a fleet that could not start as it was](upgrade-said-to-restart-too-soon.md) | fixed | a tester of the operator's tools |
| [A session outlasted its retention amid changes of model](overdue-in-a-change-of-model.md) | fixed | `chaos`, in seed 93000148 |
| [An admitted reply with no tokens becomes unknown while its phone is asking](admitted-reply-unknown-after-a-long-doubt.md) | fixed | a tester of moves, once |
| [A server that is gone keeps a cell in doubt, and stops its next recovery](doubt-of-a-server-that-is-gone.md) | fixed | a tester of the core |
| [A reply that is converted from 0.4.0 can expire a second early](converted-reply-expires-early.md) | fixed | the model of saved state, in seed 8906. 62173ff9 fails it too. |
| [A resume waits for as long as only the way up to the primary is cut](resume-that-is-not-heard.md) | fixed | the author of the clients' fixes, in a run of 40 JavaScript phones under faults. 8abbf692 has it too. |
| [A recovery loses text that only a forgotten former candidate holds](former-candidate-that-nobody-remembers.md) | fixed | `chaos`, seed 60006102 |
| [Riders wait over 2 s when two of a pool's four verifiers are lost at once](two-helpers-lost-at-once.md) | fixed | [random fleets](../even-prices.md#random-fleets) |
| [A server with a full disk could not start, and blocked every recovery](full-disk-cannot-start.md) | fixed | the third tester of the operator's tools |
| [Decisions left terms out of a wait's budget](one-budget-for-every-wait.md) | fixed | the review of 0.3.0 |
| [A replaced notice expired too soon after its last use](replaced-notice-expired-early.md) | fixed | a tester of the core |
| [A crashed primary brought back a move that had been called off](called-off-move-came-back.md) | fixed | a tester of the core |
| [Long prompts that two cells kept refusing shut the cells of their heir](hopes-shut-an-heirs-workers.md) | fixed | a tester of the fixes to claims |
| [A new `apply` locked the old release out of its settings](apply-before-the-upgrade.md) | fixed | a tester of the operator's tools |
| [A crash between an upgrade's install and its restart ended every failover](crash-between-install-and-restart.md) | fixed | a tester of the operator's tools |
| [A download waited for a silent server, while others had the file](download-waits-for-a-silent-server.md) | fixed | a tester of the clients' records |
| [A drain beside a restart took two servers of one cell](drain-beside-a-restart.md) | fixed | a tester of the operator's tools |
| [The first edit after an upgrade stopped every enforcer of 0.5.0](first-edit-stopped-old-enforcers.md) | fixed | a tester of the operator's tools |
| [After a cell moved, `status` said that servers' settings differed](idle-link-showed-old-settings.md) | fixed | a tester of the operator's tools |
| [A new notice pushed a running reply out of a full cache](notice-pushed-a-reply-out.md) | fixed | `chaos`, in seed 77001724 of `notices`, once [another fix](hub-passes-a-cell-over.md) had shifted its run |
| [An open live page lost a cell that moved to a new server](open-page-missed-an-added-server.md) | fixed | a tester of the operator's tools |
| [A test waited for a spare server to report a lost record](test-waited-on-a-spare.md) | fixed | a run of the tests, in which `test_a_lost_record_is_recovered_with_its_sessions` timed out once |
| [A lost helper's reply was prefilled anew, beside a copy that lacked 11 tokens](warm-copy-passed-over.md) | fixed | `chaos`, in seed 77001780 of `hub`, once [another fix](hub-passes-a-cell-over.md) had shifted its run |
| [A primary with a wrong date kept every new rider out](wrong-date-kept-riders-out.md) | fixed | a tester of the core |
| [On servers with workers, one running reply made a cell refuse a long prompt](hub-refuses-a-long-prompt.md) | fixed | a tester of [the fix for long replies](no-room-for-a-long-reply.md) |
| [A full fleet now and then spent its reserve on newcomers](cells-reopen-together.md) | fixed | a test that failed when a message between servers grew by one byte |
| [A server that was drained or dead in a change of model comes back with the old one](drained-server-keeps-the-old-model.md) | fixed | a tester of [the fix for stranded replies](change-of-model-stranded-replies.md) |
| [A hub refused one cell's riders while its other cells filled the cache](hub-passes-a-cell-over.md) | fixed | `chaos`, and a review of the checker's excuse for refusals |
| [Running clients never reach a station again once their cell is removed](clients-keep-a-removed-cell.md) | fixed | a tester of the clients |
| [A repeated request waits for a cell that is closed or down, long after its reply expired](old-request-waits-for-a-closed-cell.md) | fixed | a tester of moves |
| [A returning home never heard of a rival edition's revocation](unheard-rival-edition.md) | fixed | a tester of access and the operator's tools |
| [A change of model in a busy fleet passed the 2 s](late-waits-in-a-change-of-model.md) | fixed | judging the waits of a test that had counted only refusals, in the simulator |
| [Servers that keep restarting keep a former candidate for too long](restarts-keep-a-former-candidate.md) | fixed | the simulator, once its folders had a list of candidates as real ones do |
| [A plug-in's slow tokenizer stalled the server](slow-count-stalls-the-loop.md) | fixed | the tester of the clients |
| [With etcd over its quota, `recover` stopped a cell that was being served](recover-on-a-store-over-its-quota.md) | fixed | the second tester of the operator's tools |
| [A question that waited out a pause ended a reply that had never moved](stale-question-ended-a-reply.md) | fixed | a tester of [the fix to moves](copy-left-by-a-move.md) |
| [`erase` leaves text in the memory of gateways and verifiers](erased-text-in-memory.md) | fixed | the authors of the Responses API and of the set of erasures |
| [A long reply was admitted although no other server had room for it](no-room-for-a-long-reply.md) | fixed | a tester of failovers |
| [An ask for a saved reply was admitted, and then refused](admitted-ask-was-refused.md) | fixed | a tester of the core |
| [A change of model stranded running replies for good](change-of-model-stranded-replies.md) | fixed | a tester of the core |
| [A full disk stopped a server that kept a history](full-disk-and-a-history.md) | fixed | a tester of the core |
| [A request that was repeated during a change of model stopped the primary](repeated-ask-stopped-the-primary.md) | fixed | a tester of the core |
| [A long list of revoked names could not grow while etcd was down](long-list-of-names-without-etcd.md) | fixed | a tester of access and the operator's tools |
| [Nobody could be revoked until a new etcd was adopted](no-revocation-before-a-store-is-adopted.md) | fixed | a tester of access and the operator's tools |
| [A reload put the rider at another station](reload-lands-at-another-station.md) | fixed | a tester of the clients |
| [A stray etcd member with a copy of the keys swallowed an erasure](restored-stray-etcd.md) | fixed | a tester of access and the operator's tools |
| [`apply` exited with 0 for a revocation that nothing had saved](revocation-that-no-disk-took.md) | fixed | a tester of access and the operator's tools |
| [A gateway dials the addresses of its start for ever](addresses-of-the-start.md) | fixed | a tester of the clients |
| [`apply` marked a file that it had not applied, or an edition that nothing had](apply-marks-the-wrong-file.md) | fixed | a tester of the operator's tools |
| [An ask that had to wait could start after its token had expired](ask-outlives-its-token.md) | fixed | a reader of the code |
| [A backup that was copied over a running server's folder kept erased text](backup-kept-erased-text.md) | fixed | a tester of the operator's tools |
| [A busy etcd caused logins, and a deleted list of candidates stayed deleted](busy-etcd-and-a-deleted-list.md) | fixed | a reader of the code |
| [Servers that all lacked a file handed their cell round without end](cell-passed-round-for-a-missing-file.md) | fixed | a tester of [the rule on editions](../serving-on-the-latest-denials.md) |
| [A cell waits for servers that were retired](census-waits-for-retired-servers.md) | fixed | a tester of the network |
| [A home that was upgraded without the old model stranded its cell's replies](converted-copy-had-no-engine.md) | fixed | a tester of the operator's tools |
| [A hub exited after its worker had found damage three times](damage-ends-a-hub.md) | fixed | a tester of the operator's tools |
| [A disk's thread could die without stopping its server](disk-thread-died-unseen.md) | fixed | a reading of the code |
| [With `FORCE_COLOR` set, `chat` writes drafts to a pipe](drafts-in-a-pipe.md) | fixed | a tester of the clients |
| [Damage ended a drain, and a drain could be undone on a server that was stopping](drains-that-ended-wrongly.md) | fixed | a tester of the operator's tools |
| [The example assistant gave a train's time under a notice that there were none](example-ignored-a-disruption.md) | fixed | a tester who followed the README |
| [The example page stalls, cancels a question, or fails every one](example-page-stalls.md) | fixed | a tester of the clients |
| [Requests that a plug-in failed on leaked a hub's cache](failed-requests-leak-a-hubs-cache.md) | fixed | a tester of hubs |
| [A start deleted a folder that had been copied over another](folder-copied-over-another.md) | fixed | a tester of the operator's tools |
| [Restored disks expired the replies of the one server that knew a longer retention](forgotten-retention.md) | fixed | a tester of the known limits |
| [Apps were told to repeat a call, or to make one that the model had rejected](apps-were-told-wrong-things.md) | fixed | a tester who wrote apps |
| [A chat that had had a tool call was held to a grammar that nobody asked for](hidden-grammar.md) | fixed | a tester of the clients |
| [On hubs, `erase` missed a server that its file lacked](hub-hid-its-edition-from-erase.md) | fixed | a tester of [the fix to `erase`](stray-etcd-member.md) |
| [A hub refused every edit while the identity provider was down](hub-keeps-its-first-provider.md) | fixed | a tester of access |
| [JavaScript changes a call's numbers, and a notice's first character](javascript-respells-text.md) | fixed | a reader of the code, and a tester of the clients |
| [The judge of `chaos` excused harm that a design could avoid](judge-excused-too-much.md) | fixed | a review of the checkers |
| [Machines that were frozen with their clocks keep and serve erased text](frozen-machine-spares-erased-text.md) | fixed | a tester of erasures |
| [A late erasure deleted a later reply after a site's power cut](site-power-cut-takes-later-replies.md) | fixed | a tester of the known limits |
| [`erase --id` deleted the replies that it promises to spare](finishing-an-erasure-takes-later-replies.md) | fixed | a tester of the disks |
| [A late erasure took a user's later chats for sharing another's system prompt](shared-prompt-takes-later-replies.md) | fixed | a tester of the disks |
| [After a late erasure, a gateway dropped a later response that the cell had kept](gateway-drops-a-spared-response.md) | fixed | the check of the promises |
| [0.6.0 started on 0.7.0's folders while etcd was down](older-release-opens-a-newer-folder.md) | fixed | a tester of the operator's commands |
| [`erase` could exit with 1 while a large set was put back in etcd](erase-loses-to-a-refill.md) | fixed | reading |
| [`erase` exited with 3 though only etcd had the erasure](erasure-in-the-store-alone.md) | fixed | a tester of the operator's tools |
| [`erase` exited with 0 while a copy inside a data folder held the prompt](backup-inside-a-data-folder.md) | fixed | a tester of the operator's tools |
| [A late erasure spared a gateway's copy of the erased chat](late-erasure-spared-recalled-text.md) | fixed | a tester of [the fix that spares later replies](erasure-takes-later-replies.md) |
| [A late erasure spared an earlier prompt whose reply had started over](restarted-reply-gets-a-new-birth.md) | fixed | a tester of saved state |
| [A gateway dropped its stored responses if its token was renewed late](late-token-lost-responses.md) | fixed | a tester of the clients |
| [One request with a list in it breaks a Python client for good](list-of-stop-strings.md) | fixed | a tester of the clients |
| [The live page hides an outage, and misleads about other cells](live-page-in-an-outage.md) | fixed | testers of the operator's tools |
| [The live page hid full cells, and gave wrong waits around an outage](live-page-misleads-under-load.md) | fixed | a tester of the pages |
| [A notice's placeholder reached the model](mark-reached-the-model.md) | fixed | testers of the clients and of the core |
| [Some broken promises and lasting troubles raised no alert, or too mild a one](missing-alerts.md) | fixed | a comparison of the manual's pages |
| [A server that lacked a new provider's keys held every request](missing-keys-held-every-request.md) | fixed | a tester of [the rule on editions](../serving-on-the-latest-denials.md) |
| [JavaScript's `move` fails while one server is down](move-asks-only-one-server.md) | fixed | a tester of the clients |
| [A move never ended if only its answer needed a detour](move-never-ended-by-a-detour.md) | fixed | a tester of [the fix to moves](copy-left-by-a-move.md) |
| [A deeply nested notice stopped every server that led its cell](nested-notice-stopped-servers.md) | fixed | a tester of the guards |
| [Replacement servers found a new fleet, and shut out the last copy](new-fleet-shuts-out-the-last-copy.md) | fixed | a tester of the operator's tools |
| [A hub's new worker gave the model of a withdrawn pilot](new-worker-forgets-a-pilot.md) | fixed | a tester of hubs |
| [A hub's new worker used files that a reload had refused](new-worker-reads-refused-files.md) | fixed | a tester of the guards |
| [After a tunnel, a phone calls a replaced notice current](old-notice-after-a-tunnel.md) | fixed | a tester of the clients |
| [A standby that missed an edit gives phones the old system prompt](old-prefixes-from-a-standby.md) | fixed | a tester of the clients |
| [An old snapshot makes a cell wait for retired servers](old-snapshot-lists-retired-servers.md) | fixed | a tester of the operator's tools |
| [After a move to a pilot's station, JavaScript keeps the old chat template](old-template-after-a-move.md) | fixed | a tester of the clients |
| [An older copy passed for a move that had never landed](older-copy-passed-for-a-move.md) | fixed | a tester of [the fix to moves](copy-left-by-a-move.md) |
| [One sick etcd member of three made a failover take 10 s](one-sick-etcd-member.md) | fixed | a tester of the record store |
| [The unit and the container listened only on IPv4](only-ipv4.md) | fixed | a reading of `deploy/` |
| [A passing read error made a server destroy its sound copy](passing-read-error-destroyed-text.md) | fixed | a tester of the operator's tools |
| [Servers that were paused during `switch-model` kept the old model](paused-servers-keep-the-old-model.md) | fixed | a tester of the operator's tools |
| [Asking again at another station starts the reply over](phone-forgets-a-replys-cell.md) | fixed | a tester of moves |
| [The gateway gave a pilot's model the usual model's chat template](pilot-got-the-usual-template.md) | fixed | a tester of the clients |
| [A request in the gateway's queue put an erased chat back on every disk](queued-request-brought-back-erased-text.md) | fixed | a tester of the clients |
| [`recover --without` gave up a running server that refused the operator's token](refusing-server-was-given-up.md) | fixed | a tester of the operator's tools |
| [A cell that was given another home took riders of that home's station](moved-cell-lost-its-stations-name.md) | fixed | a tester of the apps |
| [A fleet's first `apply` exited with 3, though every server was waiting for it](first-apply-looked-like-a-failure.md) | fixed | a tester of the apps |
| [etcd's `--host-whitelist` was reported as a proxy](etcd-host-list-called-a-proxy.md) | fixed | a tester of the apps |
| [etcd's history could grow unnoticed where only root may compact it](etcd-history-grew-unnoticed.md) | fixed | a reading of etcd's source |
| [`restart` stopped at a hub that had obeyed it](restart-stopped-at-an-idle-hub.md) | fixed | the test suite |
| [Before the first `apply`, a reload or a start deleted sessions unasked](reload-deletes-unasked.md) | fixed | a tester of the operator's tools |
| [`reload` exited with 0 although a withdrawn key still worked](reload-hides-a-failed-fetch.md) | fixed | a tester of access |
| [Taking a station out of the file kept every restarted server from starting](removed-station-stopped-every-start.md) | fixed | a tester of [the guard on deleting edits](reload-deletes-unasked.md) |
| [A restart of every server restarted one, and exited with 0](restart-of-all-skipped-servers.md) | fixed | a tester of the operator's tools |
| [After an old Ctrl-C, `restart` restarted nobody and exited with 0](restart-went-on-with-an-old-run.md) | fixed | a tester of the operator's tools |
| [Restarts kept a removed cell's text](restarts-kept-a-removed-cell.md) | fixed | a tester of the operator's tools |
| [A server that had been away served a revoked name](returning-server-serves-a-revoked-name.md) | fixed | a tester of the operator's tools |
| [A provider that reused its `kid` had good tokens denied](reused-key-name.md) | fixed | a tester of access |
| [A revoked name got in through a relay, or from the lobby](revoked-name-through-a-relay-or-the-lobby.md) | fixed | a tester of access |
| [A rotation left large settings sealed under the removed secret](rotation-leaves-the-old-seal.md) | fixed | a tester of the operator's tools |
| [JavaScript's `resume` asks anew](saved-reply-asked-anew.md) | fixed | a tester of the clients |
| [A site goes dark when one machine is drained and the other is lost](site-dark-with-one-machine-drained.md) | fixed | a tester of the network |
| [A slow phone's download lost its end](slow-download-lost-its-end.md) | fixed | a tester of [the limits on strangers](unread-answers.md) |
| [A verifier that was slow from its start recovered a cell and kept it](slow-verifier-keeps-a-recovered-cell.md) | fixed | `chaos`, in seeds 60005581 and 60005871 |
| [A server whose syncs hung said that it had stopped, and ran on](stalled-disk-kept-a-server-running.md) | fixed | a tester of the operator's tools |
| [`status` exited with 0 while a replaced disk held nothing](status-passed-an-empty-disk.md) | fixed | a tester of the operator's tools |
| [Commands wrote to an empty etcd at a member's address, and servers would not start beside it](stray-etcd-member.md) | fixed | a tester of the operator's tools |
| [A write could count as synced without one session's tokens](tokens-left-out-of-a-write.md) | fixed | a reader of the code |
| [Torn writes keep a cut-off site dark](torn-writes-keep-a-site-dark.md) | fixed | a tester of the disks |
| [Rules that only one of the two clients had](two-clients-that-drifted.md) | fixed | reading the two clients side by side, module by module |
| [Two drains at once both said that their server was safe to stop](two-drains-both-safe.md) | fixed | a tester of the operator's tools |
| [A server that missed a change of model could no longer start](unchecked-edition-stops-a-start.md) | fixed | a tester of the operator's tools |
| [A caller with no token could fill a server's memory, or stay for ever](unread-answers.md) | fixed | a tester of the guards |
| [One unreadable small file kept a server from starting](unreadable-small-file.md) | fixed | a tester of the operator's tools |
| [`up --cells 4 --phones 40` ended in a traceback](up-with-more-cells-than-servers.md) | fixed | a tester who followed the README |
| [`upgrade --without` gave up a disk without seeing that its cells were served](upgrade-gave-up-disks-unseen.md) | fixed | a reading of the manual |
| [A request that was under way could use a session that was about to be dropped](used-just-before-expiry.md) | fixed | a review of the code |
| [Workers ignored an engine's limit on sequences](workers-ignore-sequences.md) | fixed | a tester of hubs |
| [Workers never read a standby's prompts ahead](workers-never-read-ahead.md) | fixed | a tester of hubs |
| [A corpus stopped every hub whose plug-in cannot encode](workers-offer-a-missing-encode.md) | fixed | a tester of hubs |
| [Workers had admin ports in plain HTTP](workers-plain-ports.md) | fixed | a tester of access |
| [A hub's workers stopped one by one](workers-stop-one-by-one.md) | fixed | a tester of hubs |
| [A move that was given up goes on stopping the reply](held-move-stops-the-reply.md) | fixed | [the twelfth check of the promises](../promise-checks.md) |
| [A cell waits if its primary is lost and no standby reaches the record store](standbys-that-cannot-reach-the-store.md) | fixed | [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules) |
| [A batch ran with a trial batch's text still in the cache](batch-behind-a-trial-batch.md) | fixed | [random fleets](../quiet-pools.md#fresh-fleets) |
| [One stalled disk kept a cell dark](stalled-disk-keeps-a-cell-dark.md) | fixed | [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules) |
| [`chaos` excused the states in which the worst bugs lived](chaos-excused-the-worst-states.md) | fixed | the review of 0.3.0 |
| [A successor expired sessions before it had heard of a longer retention](successor-closes-lines-too-soon.md) | fixed | [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules) |
| [A handover resumed a reply that had moved to another cell](handed-rider-had-moved.md) | fixed | [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules) |
| [A phone that asked as a rider and then as staff could stop its server](staff-turn-their-own-ask-away.md) | fixed | [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules) |
| [No edit could be applied while the record store was down, not even `revoked`](nothing-applies-without-the-store.md) | fixed | [designing `apply`](../applying-settings.md#limits) |
| [A running reply is refused when its phone changes link](running-reply-is-refused.md) | fixed | a second checker, on a hub held to two cores |
| [A repeated resume loses the turn that is being checked](repeated-resume-loses-its-turn.md) | fixed | [the eleventh check of the promises](../promise-checks.md#the-eleventh-check-of-050) |
| [Notices that keep changing keep a cell from its home](notices-keep-a-cell-from-home.md) | fixed | `chaos`, seed 384 of the fleet `notices` |
| [A draining server can call itself drained while the record lists it](drained-server-is-listed-unawares.md) | fixed | `chaos`, seed 41000219 |
| [The garbage collector could stop a server during an expiry](collector-stops-an-expiry.md) | fixed | `chaos`, seed 60000969 |
| [A lone standby waited for its lost primary](lone-standby-waits-for-its-primary.md) | fixed | `chaos`, seed 60000939 |
| [One process admits more riders than it can serve](one-process-admits-too-many.md) | fixed | running `hub` with a single worker |
| [A phone loses its share just before a cell in doubt refuses it](no-share-before-a-refusal-in-doubt.md) | fixed | the ninth check of the promises |
| [A slow verifier is left too late for its cold text](slow-verifier-is-left-late.md) | fixed | `chaos`, seed 3000060 at e9e9f17 |
| [A drain made a rider wait for the last token of a reply](last-verdict-lost-in-a-handover.md) | fixed | the second tester of the budget |
| [A cell that is added can wait for a dead server that is none of its candidates](added-cell-waits-for-a-far-server.md) | fixed | the tester of the fix of [founded-again-at-a-far-home](founded-again-at-a-far-home.md), which caused it |
| [Acks stop while a new standby catches up](both-standbys-and-the-reserve-lost.md) | fixed | the review of 0.3.0 |
| [With lending and long prompts, SIGTERM can take over 25 s](slow-drain-with-long-prompts.md) | fixed | [the check of the promises](../promise-checks.md) |
| [The loss of a full helper can take over 2 s](loss-of-a-full-helper.md) | fixed | `benchmarks/random_fleets.py`, seed 8443 at 71c26b6 |
| [Files that were overwritten in place killed a server before it had saved its memory](files-overwritten-in-place.md) | fixed | the tester of the operator's procedures |
| [One bad byte made a server discard every session](one-bad-byte-costs-a-folder.md) | fixed | the fourth tester of the core |
| [A program that read the data folder stopped expired text from being deleted](../frames.md) | fixed | the review of 0.4.0 |
| [One sick helper ended good replies](sick-helper-ends-good-replies.md) | fixed | the tester of expiry, and the tester of the clients |
| [A drained server kept expired text, and a removed cell's text came back](copies-that-nobody-expired.md) | fixed | the review of 0.3.0, and for the second case the simulator's random faults |
| [A starved server that was sent no writes stopped acks, and kept expired text](starved-server-is-left-unfed.md) | fixed | a review of shedding |
| [Erasures hit the wrong sessions when two copies had counted the same seconds](erasures-in-the-wrong-seconds.md) | fixed | the tester of expiry |
| [A standby of 0.3.0 took a line's new clock before its sessions](half-a-move-on-an-old-standby.md) | fixed | the tester of expiry, in the fix of [carry-stalls-the-cell](carry-stalls-the-cell.md) |
| [A returning server of 0.3.0 expired every fresh reply](an-old-release-returns.md) | fixed | reading the code, in the fix of [half-a-move-on-an-old-standby](half-a-move-on-an-old-standby.md) |
| [A failover during an upgrade waits for the standby's check of saved text](checks-slow-a-failover-in-an-upgrade.md) | fixed | the tester of the engines' fixes |
| [An upgrade stopped a cell that 0.3.0 had recovered without a dead server](upgrade-after-a-guess.md) | fixed | the second tester of the operator's tools |
| [A phone that was given only `wss://` sent its token unencrypted](token-sent-unencrypted.md) | fixed | the review of 0.4.0 |
| [A client waited for ever, or gave up on one server's word](a-client-waits-or-gives-up-wrongly.md) | fixed | the review of 0.3.0 |
| [A phone whose token function failed for a moment waited 10 s](a-link-with-no-token.md) | fixed | the third tester of the clients |
| [A rider with a very long prompt waited 5.6 s for each move](a-move-charged-twice.md) | fixed | the third tester of the clients |
| [A file named `corrupt-*` stopped the sweep, and so every erasure](a-stray-file-stops-the-sweep.md) | fixed | the tester of the operator's procedures |
| [A fleet's restart swamped etcd, and a quota alarm passed for a restore](../pacing-the-store.md) | fixed | the review of 0.4.0 |
| [A stalled etcd came back to thousands of abandoned dials](abandoned-dials-slow-etcd.md) | fixed | the tester of the fix of [distant-etcd-never-reached](distant-etcd-never-reached.md) |
| [Admitted phones lost their place to newcomers](admitted-phones-lose-their-place.md) | fixed | the review of 0.3.0 |
| [Adopting a store from an outdated folder brought back the old model](adopting-from-an-outdated-folder.md) | fixed | the review of 0.3.0 |
| [`status` advised a command that was refused](advice-that-recover-refused.md) | fixed | the tester of the operator's tools |
| [Streams were garbled, held back, or passed for whole](streams-behind-a-proxy.md) | fixed | the review of 0.4.0 |
| [The gateway logged its API key](api-key-in-the-log.md) | fixed | the review of 0.3.0 |
| [An ask that raised left the phone busy for good](ask-that-raises.md) | fixed | the third tester of the clients |
| [A fleet file could choose a policy that broke the 2 s](baseline-policy-drops-the-deadlines.md) | fixed | the review of 0.3.0 |
| [A busy gateway left new callers waiting for ten seconds](busy-gateway-accepts-slowly.md) | fixed | a search for siblings of the bench's slow shaper |
| [A busy gateway gave up dials that had been accepted](busy-gateway-gives-up-live-servers.md) | fixed | the last tester of the clients |
| [Moving a line's sessions stalled the cell](carry-stalls-the-cell.md) | fixed | the tester of expiry |
| [A catch-up passed as whole though a damaged index hid a session from it](catch-up-passes-over-a-hidden-row.md) | fixed | the tester of the data folder |
| [A new cell left its home while the verifier there was being measured](cell-leaves-a-verifier-that-is-starting.md) | fixed | the test of `slow-verifier`, after the fix that takes a cell from a verifier that never starts |
| [A cell that was put back waited for a dead spare](cell-put-back-awaited-a-spare.md) | fixed | `chaos`, where it was first taken for a false alarm, and then the tester of seats and scheduling |
| [Each census kept a spare's expired text for another retention](census-restarts-a-spares-timer.md) | fixed | the fourth tester of the core |
| [`chat` dropped its history when an engine failed](chat-forgot-when-an-engine-failed.md) | fixed | a reading of the fix of [a reply that `chat` hid](chat-hid-a-failed-reply.md) |
| [`chat` joined a second reply to one that had failed](chat-hid-a-failed-reply.md) | fixed | the tester of the clients |
| [The checker could not see a second commit, or some missing shares](checker-could-not-see-once.md) | fixed | the review of 0.3.0 |
| [Settings of a checkpoint that change its tokens were ignored](checkpoint-settings-ignored.md) | fixed | the review of 0.3.0 |
| [A returning copy expired fresh replies, and a stale one revived expired ones](clocks-that-meet.md) | fixed | the review of 0.3.0 |
| [A control character in a schema was left out of the reply](control-characters-in-a-schema.md) | fixed | the third tester of the clients |
| [A helper's longer copy counted as a gap of less than nothing](copy-longer-than-its-reply.md) | fixed | a warning from NumPy, of a division by zero in `engine/recovery/copies.py` |
| [Cutting only the index of SQLite's log set sound files aside](cut-index-sets-sound-files-aside.md) | fixed | the tester of the data folder |
| [Damage during a write went unnoticed](damage-during-a-write.md) | fixed | the tester of the operator's procedures |
| [Damage to a running server's index hid a session](damaged-index-hides-a-session.md) | fixed | the tester of the operator's procedures |
| [A damaged cache of compiled kernels stopped every start](damaged-kernel-cache.md) | fixed | the review of 0.3.0 |
| [A dial that was given up kept its socket, and a late one ended twice](dials-that-were-given-up.md) | fixed | an hour's soak on too few cores, and for the socket a search for its siblings |
| [Servers never got through again to an etcd that was 100 ms away](distant-etcd-never-reached.md) | fixed | the third tester of the core |
| [A drain's successor filled its batches from verifiers that were staying](drain-fills-from-the-wrong-verifier.md) | fixed | CI |
| [`drain` said "safe to stop" too early, and `drain --erase` failed](drain-said-safe-too-early.md) | fixed | the third tester of the operator's tools |
| [A drained server never forgot a cell's former candidates](drained-server-keeps-former-candidates.md) | fixed | the third tester of the operator's tools |
| [An election in etcd passed for a restore](election-passed-for-a-restore.md) | fixed | the third tester of the core |
| [A server emptied by `drain --erase` was sent every prompt again](emptied-server-is-filled-again.md) | fixed | the second tester of the operator's tools |
| [An empty cell refused every newcomer, for a move home that never came](empty-cell-stays-closed.md) | fixed | the tester of the budget |
| [An end token that is not marked special showed as text](end-token-shown-as-text.md) | fixed | the review of 0.3.0 |
| [`enforce` confirmed shares that its rules did not keep](enforcer-kept-stale-rules.md) | fixed | the tester of the clients |
| [Engines that differed between servers passed every trial](engines-differ-between-servers.md) | fixed | the review of 0.3.0 |
| [`erase` exited with 0, and the text was still there](erase-left-text.md) | fixed | the review of 0.3.0 |
| [Erasing one rider expired the others' replies in a cell that was out of the fleet file](erasure-ages-a-removed-cell.md) | fixed | the tester of expiry, in the fix of [erasure-in-a-removed-cell](erasure-in-a-removed-cell.md) |
| [An erasure in a cell that was out of the fleet file was not recorded](erasure-in-a-removed-cell.md) | fixed | the tester of operations |
| [An error overtook the acks that came before it](error-overtakes-an-ack.md) | fixed | the review of 0.3.0 |
| [One chat message hung the gateway](escaping-never-ends.md) | fixed | the tester of the late fixes |
| [Sessions expired under a primary that served nobody](expiry-under-a-primary-that-does-not-serve.md) | fixed | the stricter `chaos` |
| [Six alarms in which no promise was broken](false-alarms-of-the-checks.md) | fixed | `chaos`, and [the last check of the promises](../promise-checks.md) |
| [A server went on confirming writes into files that had been deleted](files-deleted-under-a-server.md) | fixed | the review of 0.3.0 |
| [One caller could confirm a guess at another's system prompt](first-block-shows-by-timing.md) | fixed | the review of 0.3.0 |
| [A sound verifier was taken to have become slow](fixed-cost-falls-to-nothing.md) | fixed | `chaos`, seed 7200004 |
| [A cell whose home moved far was founded again, and lost every reply](founded-again-at-a-far-home.md) | fixed | the second testers of the core and of the operator's tools, each alone |
| [Servers opened their phone ports 0.2 s later](front-imported-aiohttp.md) | fixed | the full CI |
| [A server with a full disk took its cell back every second](full-disk-takes-the-cell-back.md) | fixed | `chaos`, seeds 5001586 and 5001771 at 81bb549 |
| [A grammar's debt refused a resume](grammar-debt-refused-a-resume.md) | fixed | a reading of the accounts |
| [One grammar hung every server that replayed it](grammar-hangs-every-server.md) | fixed | the review of 0.3.0 |
| [A phone could tell which grammar another had sent](grammar-shows-by-timing.md) | fixed | the review of 0.3.0 |
| [A test of a plug-in's corpus failed on a busy machine](guess-gauge-test-failed-now-and-then.md) | fixed | a run of the tests at a load average of 40 |
| [A sound primary handed its cell over as soon as it could serve again](handover-after-a-stop.md) | fixed | the tester of the core |
| [A hasty move broke the 2 s in a pool that was keeping them](hasty-move-in-a-full-pool.md) | fixed | runs of the scenario with four full heirs on real processes, on a quiet machine |
| [Phones with heavy trees lost their seats when a crowd came](heavy-tree-loses-its-seat.md) | fixed | the review of 0.3.0 |
| [A cell stayed away from a home that had become quick](home-too-slow-for-the-move.md) | fixed | `chaos`, seeds 5000542, 5001009, 5001436 and 5001927 at 81bb549 |
| [A key in place of a secret stopped every server at a reload](key-in-place-of-a-secret.md) | fixed | the fourth tester of the operator's tools |
| [A move's resume that arrived late replaced a reply that had been shown](late-move-replaces-a-text.md) | fixed | the second tester of the core |
| [Turns were late on a busy helper after a drain](late-turns-on-a-busy-helper.md) | fixed | `benchmarks/random_fleets.py`, seed 8286 at 71c26b6 |
| [A late write put an erased prompt on a server whose copy was empty](late-write-after-an-erasure.md) | fixed | the fourth tester of the operator's tools |
| [A phone that lied about its wait got four times the tokens](lie-about-a-wait.md) | fixed | the tester of the core's promises |
| [The live page showed figures that were not the cell's](live-page-shows-old-figures.md) | fixed | the review of 0.3.0 |
| [With a long retention, a replaced disk never caught up](long-retention-stalls-catch-up.md) | fixed | the review of 0.3.0 |
| [Two tests of drains had their limits loosened](loosened-drain-limits.md) | fixed | the review of 0.3.0 |
| [A lost record was rebuilt by whichever server heard first](lost-record-rebuilt-away-from-home.md) | fixed | the test of `recover`, once a starting server took longer to answer |
| [A lost stamp erased every session of a fleet that had switched its model](lost-stamp-erased-sessions.md) | fixed | the review of 0.3.0 |
| [A start did not notice that its log or its database was missing](missing-log-at-a-start.md) | fixed | the review of 0.3.0 |
| [A test of real models timed out on a busy machine](models-test-times-out.md) | fixed | the review of 0.3.0 |
| [One cut link between two primaries stopped every move between their cells](move-across-one-cut-link.md) | fixed | the third tester of the core |
| [Riders could not leave a cell whose home had been edited](move-after-an-edit-of-the-home.md) | fixed | the tester of the operator's procedures |
| [A slow primary handed over at the worst moment](move-at-the-end-of-a-long-batch.md) | fixed | `chaos`, seed 5001622 at 81bb549 |
| [A move from a cell that the fleet file lacked lost its reply](move-from-a-removed-cell.md) | fixed | `chaos`, once it removed cells and put them back |
| [A rider's move was served from a copy that was not final](move-from-a-stale-copy.md) | fixed | the review of 0.3.0 |
| [A rider at the border of two cells was refused a resume](moves-charged-for-no-prefill.md) | fixed | the second tester of the core |
| [A primary could not leave, although its reserve could have served](no-standby-can-serve.md) | fixed | `chaos`, seed 5000951 at 81bb549 |
| [After a restore, the servers that could recover a cell took themselves for spares](nobody-ran-the-election.md) | fixed | `chaos`, seeds 3000904 and 3100088 at e081892 |
| [A drafter's NumPy ids stalled its reply, and the cell got the blame](odd-ids-from-a-drafter.md) | fixed | the third tester of the clients |
| [With SQLite, an old server's write made every cell doubt the store](old-servers-write-breaks-every-cell.md) | fixed | the second tester of the operator's tools |
| [A few phones with no spare link could hold up a planned move](oldest-seats-hold-a-move.md) | fixed | [the check of the promises](../promise-checks.md), in which two returns home took 45 and 55 s |
| [One dead name, silent address or wrong address kept servers apart](one-name-stops-all-dials.md) | fixed | the review of 0.3.0 |
| [One request froze the gateway](one-request-freezes-the-gateway.md) | fixed | the review of 0.3.0 |
| [One revoked token made the gateway fail every request](one-revoked-token-stops-the-gateway.md) | fixed | the tester of the clients |
| [A sound plug-in engine gave wrong final tokens after a rider moved](one-session-twice-in-a-batch.md) | fixed | the review of 0.3.0 |
| [Prefill, guests and a helper's own riders starved each other](one-slot-starves-guests.md) | fixed | the review of 0.3.0 |
| [Acks stopped when a cell's only standby was lost while the record store was down](only-standby-lost-without-the-store.md) | fixed | the second tester of the core, and the checks of the promises |
| [Some of the operator's steps shut a server, or the operator, out](operator-steps-shut-servers-out.md) | fixed | the review of 0.3.0 |
| [Hiding markers from a vocabulary changed ordinary prompts, and stopped some models](ordinary-prompts-split-by-aliases.md) | fixed | the tester of the engines' fixes |
| [Some tokenizers garbled replies, or let a typed marker through](other-kinds-of-tokenizer.md) | fixed | the tester of the clients |
| [A well-signed value could stop a server](outside-values-raise-in-the-core.md) | fixed | the review of 0.3.0 |
| [Packets passed the enforcer's classes by, or were all dropped](packets-pass-the-enforcer-by.md) | fixed | the tester of the clients |
| [Past epochs stayed in a server's memory](past-epochs-stayed-in-memory.md) | fixed | an hour's soak near 1,000 seats |
| [One schema's pattern froze the gateway](pattern-freezes-the-gateway.md) | fixed | the last tester of the clients |
| [A phone that asked for no relay got nothing while it was cut from the primary](phone-that-asks-for-no-relay.md) | fixed | the review of 0.3.0 |
| [A poll made a lender forget the turns that it was about to check](poll-forgets-a-queued-loan.md) | fixed | the review of 0.3.0 |
| [A JavaScript phone got the reply to a text with a mark that it had not sent](prefix-with-a-byte-order-mark.md) | fixed | the tester of the clients |
| [An admitted prompt never got a token](prompt-that-fits-no-batch.md) | fixed | the review of 0.3.0 |
| [Looking for quotations in one long chat froze the gateway](quoting-freezes-the-gateway.md) | fixed | the tester of the clients |
| [`recover --without` resumed an old epoch, and the server's return then replaced tokens](recover-resumed-an-old-epoch.md) | fixed | the tester of the failover rules |
| [Each recovery took a second from every session's retention](recoveries-age-sessions.md) | fixed | `chaos`, seed 3200080 at af5352b |
| [A server that could not serve blocked those that could](recovery-led-by-a-server-that-cannot-serve.md) | fixed | the review of 0.3.0; the last case by the stricter `chaos` |
| [A cell that recovers on a slow verifier stayed there](recovery-on-a-slow-verifier.md) | fixed | `chaos`, seed 700015 at 906c325 |
| [A reload overloaded etcd with logins, and a new URL counted as a break](reload-upset-etcd.md) | fixed | the third tester of the operator's tools |
| [A reserve deleted the last copy](reserve-deleted-the-last-copy.md) | fixed | the review of 0.3.0 |
| [A server that found damage after SIGTERM started again](restart-forgets-sigterm.md) | fixed | the tester of the fixes to the store and the folder |
| [After the SQLite store's folder was restored, restarted servers were refused](restored-folder-of-the-records.md) | fixed | the second tester of the operator's tools |
| [A resume that an ask followed at once did not renew its session](resume-did-not-renew.md) | fixed | the review of 0.3.0 |
| [Resumes were refused although the pool had room](resume-refused-with-room-in-the-pool.md) | fixed | the review of 0.3.0 |
| [A cell went home to a verifier that had no room for it](return-to-a-slow-home.md) | fixed | `chaos`, once it drew slow verifiers that outlast a storm |
| [Riders who hung up moved a cell to a server that was not ready](riders-who-hang-up-move-a-cell.md) | fixed | `chaos`, seed 100071 at 0b0a28a, and the tester of the core |
| [Riders who had left kept an empty cell full](riders-who-left-keep-a-cell-full.md) | fixed | the tester of the seats |
| [A command run as root could lock the servers out of a SQLite record store](root-owns-the-notes-of-a-sqlite-store.md) | fixed | the third tester of the operator's tools |
| [A server that had saved its memory after damage could not start again](saved-memory-could-not-be-read.md) | fixed | the tester of the core |
| [A saved session was called missing](saved-session-called-missing.md) | fixed | the review of 0.3.0 |
| [A reply did not meet its schema](schema-not-met.md) | fixed | the review of 0.3.0, and the tester of the clients |
| [Two kinds of schema let invalid values through](schema-parts-not-translated.md) | fixed | the tester of the clients |
| [A server said that it served before phones could connect](serving-before-the-phone-port.md) | fixed | tests that dialled a server as soon as it said `serving`, and were refused now and then |
| [A cell served from a copy that it knew might be short](serving-from-a-short-copy.md) | fixed | the review of 0.3.0 |
| [The shaper refused shares after the store and the disks had gone back](shaper-remembers-a-later-epoch.md) | fixed | `chaos`, seed 2000102 at 5d965e2 |
| [A dead or drained reserve kept acks from skipping a standby](silent-reserve-stops-skips.md) | fixed | the second tester of the core |
| [A restored slow backup lacked sessions, and passed for whole](slow-backup-lacks-sessions.md) | fixed | the tester of the operator's procedures |
| [A slow helper starved its sessions](slow-helper-starves-its-sessions.md) | fixed | the review of 0.3.0 |
| [A verifier that had been slow was taken to be slow for minutes](slow-spell-was-remembered.md) | fixed | `chaos`, once it drew slow verifiers that outlast a storm |
| [A slow token function kept a reply from resuming](slow-token-function.md) | fixed | the tester of the clients' fixes |
| [Without lending, admission counted on a spare server that could not take the cell](spare-server-that-is-no-standby.md) | fixed | `benchmarks/random_fleets.py` |
| [While etcd was down, every server said that phones were not served](spares-cried-outage.md) | fixed | the third tester of the operator's tools |
| [A model with sparse attention was served as if it were dense](sparse-attention-served-as-dense.md) | fixed | the tester of the clients |
| [After a move and a power cut, a stale standby's text replaced the one that was shown](stale-text-wins-within-an-epoch.md) | fixed | the second tester of the core |
| [A standby kept an expired session, and served it after a handover](standby-kept-an-expired-session.md) | fixed | `chaos`, seed 700092 at 906c325 |
| [A cell waited where the manual said that it serves](standbys-restart-while-the-store-is-down.md) | fixed | the review of 0.3.0 |
| [A stop string cut a tool call, which then looked whole](stop-string-cuts-a-call.md) | fixed | the review of 0.3.0 |
| [A server that cannot hand over stopped just after its 25 s](stop-takes-over-25-s.md) | fixed | both [checks of the promises](../promise-checks.md) |
| [A cell that had lost its primary and every standby named no way on](stopped-cell-named-no-way-on.md) | fixed | the tester of the record store's fixes |
| [A grammar's process that was stopped was awaited for ever](stopped-grammar-process.md) | fixed | the tester of the clients |
| [After a hiccup of etcd, a server never called the store again](store-call-that-never-ended.md) | fixed | the tester of the failover rules |
| [An error of the system left a server running with half-changed state](swallowed-system-errors.md) | fixed | the review of 0.3.0 |
| [The table of what stops a cell left out five waits](table-of-stops-promised-too-much.md) | fixed | the tester of the failover rules |
| [Frames with a VLAN tag passed the enforcer by](tagged-frames-pass-the-enforcer-by.md) | fixed | the tester of the gateway and the enforcer |
| [A chat template that deletes text could make a marker of a rider's typing](template-joins-a-marker.md) | fixed | the last tester of the clients |
| [A test dialled a server before its phone port had opened](test-dialled-before-the-port-opened.md) | fixed | a run of the tests at a load average of 50 |
| [A second loop skipped text, and chat cut replies short](text-skipped-or-cut-short.md) | fixed | the review of 0.3.0 |
| [A token function that hung held a reply up for 12 s](token-function-hangs.md) | fixed | reading the code, in the fix of [a-link-with-no-token](a-link-with-no-token.md) |
| [A relay that was not asked for closed a spare link](unasked-relay-closed-a-spare-link.md) | fixed | a tester of the links to phones |
| [After an upgrade, a cell that was founded again lost its fresh replies to an older disk or snapshot](unnamed-lines-cover-new-ones.md) | fixed | the tester of operations |
| [In a mixed fleet, one crash stopped a cell](unsure-for-good-in-a-mixed-fleet.md) | fixed | the tester of the operator's tools |
| [An upgrade that also changes the engine on its first two servers settled on the wrong hash](upgrade-settles-on-a-changed-engine.md) | fixed | the tester of the lines |
| [A log that nobody read stopped a server](waiting-for-the-log.md) | fixed | the review of 0.3.0 |
| [A warm copy kept a rider who had moved from its turns](warm-copy-kept-a-rider-from-its-turns.md) | fixed | random trains in the simulator |
| [The simulator's watch judged acks by a record that nothing remembered](watch-keeps-a-forgotten-record.md) | fixed | `chaos`, seed 5001153 at 81bb549 |
| [New weights written over the old file changed a running model](weights-written-over.md) | fixed | the review of 0.3.0 |
| [A grammar's time and a quoted prompt were charged to nobody](work-charged-to-nobody.md) | fixed | the review of 0.3.0 |
| [A reply that was rightly gone got the wrong answer](wrong-answer-to-a-resume-that-cannot-go-on.md) | fixed | `chaos`, seeds 2000344 at 5d965e2 and 3000253 at f9d096f |
| [Misplaced files shortened replies, and outlasted erasures](misplaced-files.md) | fixed | [the storms](../promise-checks.md#storms-on-the-rules-of-050) |
| [A short copy of a removed cell can pass for whole after a doubt](short-copy-of-a-removed-cell.md) | fixed | reading the code |
| [A server that returns with a forgotten epoch brings back expired replies](forgotten-epoch-brings-back-text.md) | fixed | [the storms](../promise-checks.md#storms-on-the-rules-of-050) |
| [A doubt ended without a former candidate that had the text](doubt-ended-without-a-former-candidate.md) | fixed | [the review of changes to tests](../test-changes.md) |
| [`drain --erase` could delete the last copy of a removed cell](drain-erased-a-removed-cell.md) | fixed | `chaos` |
| [A real model's grammars need a call that conda-forge's Python lacks](grammars-need-memfd.md) | fixed | [trying Python 3.14](../cheap-turns.md#python-314) |
| [A slow verifier refused even a lone rider](lone-rider-is-refused.md) | fixed | the tests of real models, on busy cores |
| [A phone with no drafter lost its request if it moved before admission](notice-is-unknown-after-a-move.md) | fixed | [designing notices](../notices.md#phones-fetch-it) |
| [A record lists a paused site disk that lacks shown tokens](paused-site-disk-stays-listed.md) | fixed | a tester of admission, in seed 207000037 of the fleet `sited` |
| [A reply whose last ack was held expired early](held-ack-expires-early.md) | fixed | `chaos` |
| [A primary in doubt lacked the stale start of a reply](stale-start-expires-in-doubt.md) | fixed | `chaos` |
| [A deposed primary sent one more token](deposed-primary-sent-a-token.md) | fixed | [the nineteenth check of the promises](../promise-checks.md#the-nineteenth-check) |
| [A grammar got round the compulsory system prompt](grammar-writes-a-system-turn.md) | fixed | a tester of saved state and the rules |
| [An ask that crossed another under moderation was never answered](crossing-asks-under-moderation.md) | fixed | a tester of saved state and the rules |
| [A renewed token shared the old one's denial at a station's gateway](renewed-token-shares-a-denial.md) | fixed | a tester of saved state and the rules |
| [An edition that no server could take moved a cell, and then blocked every handover](edition-that-nobody-can-take.md) | fixed | a test of refused secrets |
| [A verifier that started on crowded cores keeps refusing riders](crowded-start-keeps-its-costs.md) | open | a tester of the vLLM engine |
| [A HEAD request gave one rider's stream to another](head-gives-a-stream-to-another-rider.md) | fixed | a tester of the riders' gateway |
| [The same key and JSON gave another reply if its fields came in another order](key-covers-bytes.md) | fixed | a tester of outside services |
| [One rider held up a gateway's others, and pushed their responses out](one-rider-holds-up-a-gateway.md) | fixed | a tester of the riders' gateway |
| [A gateway answered with a withdrawn system prompt or an old notice](gateway-sends-a-withdrawn-prompt.md) | fixed | the author of [the operator's rules](../operators-rules.md) |
| [A gateway kept the text of requests that had ended](gateway-kept-its-last-request.md) | fixed | the author of a change to its garbage collection |
| [One long prompt at a station with no verifier crashed every verifier](long-prompt-crashes-every-verifier.md) | fixed | a tester of the pool |
| [A station with no verifier reported that nothing was cached](guests-report-no-cached-tokens.md) | fixed | a tester who ran a pilot |
| [A lone long request was refused for up to 20 s by idle hubs](long-text-sent-to-its-heir.md) | fixed | a simulated test |
| [A device's record of its replies let another text pass](killed-app-is-shown-another-text.md) | fixed | a tester of the clients |
| [Python's `resume` showed the stop string, and could give another text](resume-shows-the-stop-string.md) | fixed | a tester of the clients |
| [Both clients stored a reply's record just after hearing that it was erased](erased-reply-stays-on-the-device.md) | fixed | a tester of the clients |
| [A forked worker hung, and a stalled disk froze every reply in the app](device-disk-stops-the-app.md) | fixed | a tester of the clients |
| [A question that one fleet had answered could not be asked of another](another-fleets-record-blocks-a-question.md) | fixed | a tester of the clients |
| [JavaScript's `choices` waited at a cell in doubt](js-choices-wait-in-a-doubt.md) | fixed | a tester of the clients |
| [A question that had no token waited a day for its dead cell](question-with-no-token-waits-a-day.md) | fixed | a tester of the clients |
| [JavaScript's `close()` ended a reply's loop with no error](js-close-passes-for-a-whole-reply.md) | fixed | a tester of the clients |
| [A denied phone waited out its patience if one server was down](denial-waits-for-a-dead-server.md) | fixed | a tester of the gateway |
| [Each new phone waited out a hung home server](new-phone-waits-out-a-hung-home.md) | fixed | a tester of the gateway |
| [`why` said that a rider who moved gave up, and told of a failure that `chat` had hidden](why-says-a-rider-who-moved-gave-up.md) | fixed | a tester who ran a pilot |
| [Four slips of the example page](example-page-slips.md) | fixed | a tester of the pages |
| [A hub's batch could hold one session twice](session-twice-in-a-hubs-batch.md) | fixed | the bench's checker |
| [At a station with no verifier, most turns of a chat were prefilled from their start](next-turn-goes-to-any-helper.md) | fixed | a tester who ran a pilot |
| [An idle cell refused for ever a request that it had taken when fresh](longest-request-refused-for-ever.md) | fixed | a tester of the operator's rules |
| [Four slips in a cell's account of its pool](stale-accounts-of-a-pool.md) | fixed | a tester of crowds |
| [Verifiers that slowed down turned away a station that had no other](slow-verifiers-turn-a-station-away.md) | fixed | a tester of the pool |
| [With batches of 0.8 s, every turn on a helper was late](loans-time-out-on-long-batches.md) | fixed | a tester of the pool |
| [A station that was cut off from every verifier kept its cell](station-cut-from-verifiers-keeps-its-cell.md) | fixed | a tester of the pool |
| [A saved response got 404](saved-response-is-not-found.md) | fixed | a tester of continued responses |
| [Two gateways fought over a rider's reply, or her second request ended her first](gateways-fight-over-a-reply.md) | fixed | a tester of the riders' gateway |
| [A dead connection locked its rider out](dead-connection-locks-a-rider-out.md) | fixed | a tester of outside services |
| [A response that had moved could not go on while its first cell was down](moved-response-needs-its-first-cell.md) | fixed | a tester of the riders' gateway |
| [After a failover, riders who had left stalled a gateway](riders-who-left-stall-a-gateway.md) | fixed | a tester of the riders' gateway |
| [Expired tokens kept every other token waiting at a gateway](expired-tokens-fill-a-gateways-checks.md) | fixed | a tester of the riders' gateway |
| [A new notice made the repeat of a key fail, or lose its call](new-notice-loses-a-saved-reply.md) | fixed | a tester of the riders' gateway, and a tester of the clients and connectors |
| [A gateway spelled one model's tokens with another's tokenizer](gateway-reads-another-models-reply.md) | fixed | a tester of the clients and connectors |
| [A continued response lacked fields that typed SDKs need](continued-response-lacks-fields.md) | fixed | a tester of outside services |
| [A change of authority cut off every new rider at a gateway](gateway-reads-its-authority-once.md) | fixed | a tester of outside services |
| [Hidden thinking left a stream silent until nginx cut it](silent-stream-is-cut.md) | fixed | a tester of outside services |
| [The hourly limit made OpenAI's Node SDK sleep for an hour](sdk-sleeps-for-an-hour.md) | fixed | a tester of outside services |
| [A station's gateway kept no stopped response, and gave no id with a rule's refusal](stopped-response-is-not-kept.md) | fixed | a tester of outside services |
| [A hung primary cost each continuing rider 5 to 13 s, long after the failover](gateway-dials-a-hung-home.md) | fixed | a tester of continued responses |
| [A response could not be continued in a doubt, though nothing of its rider's had restarted](response-waits-in-a-doubt.md) | fixed | a tester of continued responses |
| [A gateway refused good requests in four small ways, and hid a cell with no verifier](small-refusals-at-a-gateway.md) | fixed | a tester of outside services, and a tester of the riders' gateway |
| [A Python client with plain prompts cut replies at the last model's stop strings](plain-prompts-keep-old-stop-strings.md) | fixed while a verifier of the reply's model is in reach, or the app has its `Saved` | a tester of the clients and connectors |
| [A reply that moved to a station with a small cache, or none, never went on, and shut that station](resume-outgrows-the-stations-cache.md) | fixed | the check of the promises |
| [A reply that was made anew for a key was spliced with its first copy](remade-reply-shares-an-id.md) | fixed | a tester of the fixes to the riders' gateway |
