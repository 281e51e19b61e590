# Bugs

Each file says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Those that are not wholly fixed come first, and are among
[the known issues](../../README.md#known-issues). The reviews and the testers named here were models that had not written the code.

[What the fixes to waits cost](costs-of-fixing-waits.md), and [the checks of the promises](../promise-checks.md), have pages of their own.

| Bug | State | Found by |
| --- | --- | --- |
| [Admitted phones are left with no share after a change of primary](admitted-phones-with-no-share.md) | open | [the last check of the promises](../promise-checks.md) |
| [Acks stop while a new standby catches up](both-standbys-and-the-reserve-lost.md) | open | the review of 0.3.0 |
| [Moving a line's sessions stalls the cell](carry-stalls-the-cell.md) | open | the tester of expiry |
| [A failover takes over 5 s among very distant stations](failover-among-far-stations.md) | open | the review of 0.3.0 |
| [Late resumes and waits that were seen once](late-resumes-seen-once.md) | open | the review of 0.3.0 |
| [Replies resume late when most of a pool is lost at once](more-servers-lost-than-planned-for.md) | open | the review of 0.3.0 |
| [A rider waits in a cell that reaches no server of the old one](move-to-a-cell-that-is-cut-off.md) | open | the review of 0.3.0 |
| [Decisions leave terms out of a wait's budget](one-budget-for-every-wait.md) | open | the review of 0.3.0 |
| [Very weak phones resume late after they lose every link](phones-too-weak-to-dial-in-time.md) | open | the review of 0.3.0 |
| [A cell that recovers on a slow verifier stays there](recovery-on-a-slow-verifier.md) | open | `chaos`, seed 700015 at 906c325 |
| [Seeds of `chaos` that still fail](seeds-that-still-fail.md) | open | `chaos` |
| [The shaper refuses shares after the store and the disks have gone back](shaper-remembers-a-later-epoch.md) | open | `chaos`, seed 2000102 at 5d965e2 |
| [A server that cannot hand over stops just after its 25 s](stop-takes-over-25-s.md) | open | both [checks of the promises](../promise-checks.md) |
| [An upgrade that also changes the engine on its first two servers settles on the wrong hash](upgrade-settles-on-a-changed-engine.md) | open | the tester of the lines |
| [A client waited for ever, or gave up on one server's word](a-client-waits-or-gives-up-wrongly.md) | partly fixed | the review of 0.3.0 |
| [Calls into a plug-in had no guard and no bound](calls-into-a-plug-in.md) | partly fixed | the review of 0.3.0 |
| [`chaos` excused the states in which the worst bugs lived](chaos-excused-the-worst-states.md) | partly fixed | the review of 0.3.0 |
| [After a power cut, replies resume late on verifiers with a cache](cold-caches-after-a-power-cut.md) | partly fixed | the review of 0.3.0 |
| [A drained server kept expired text, and a removed cell's text came back](copies-that-nobody-expired.md) | partly fixed | the review of 0.3.0, and for the second case the simulator's random faults |
| [A drain went ahead before the latest phones had spare links](drain-with-no-spare-link.md) | partly fixed | the review of 0.3.0 |
| [Erasures hit the wrong sessions when two copies had counted the same seconds](erasures-in-the-wrong-seconds.md) | partly fixed | the tester of expiry |
| [Files that were overwritten in place killed a server before it had saved its memory](files-overwritten-in-place.md) | partly fixed | the tester of the operator's procedures |
| [A phone that lied about its wait got four times the tokens](lie-about-a-wait.md) | partly fixed | the tester of the core's promises |
| [Two tests of drains had their limits loosened](loosened-drain-limits.md) | partly fixed | the review of 0.3.0 |
| [A phone that asked for no relay got nothing while it was cut from the primary](phone-that-asks-for-no-relay.md) | partly fixed | the review of 0.3.0 |
| [A cell went home to a verifier that had no room for it](return-to-a-slow-home.md) | partly fixed | `chaos`, once it drew slow verifiers that outlast a storm |
| [One sick helper ended good replies](sick-helper-ends-good-replies.md) | partly fixed | the tester of expiry, and the tester of the clients |
| [A plug-in's slow tokenizer stalled the server](slow-count-stalls-the-loop.md) | partly fixed | the tester of the clients |
| [A device with no token could stall a cell, or keep weak phones out](strangers-stall-a-cell.md) | partly fixed | the review of 0.3.0 |
| [Riders who moved into a full cell waited for a seat](train-into-a-full-cell.md) | partly fixed | the review of 0.3.0 |
| [A file named `corrupt-*` stopped the sweep, and so every erasure](a-stray-file-stops-the-sweep.md) | fixed | the tester of the operator's procedures |
| [Admitted phones lost their place to newcomers](admitted-phones-lose-their-place.md) | fixed | the review of 0.3.0 |
| [Adopting a store from an outdated folder brought back the old model](adopting-from-an-outdated-folder.md) | fixed | the review of 0.3.0 |
| [`status` advised a command that was refused](advice-that-recover-refused.md) | fixed | the tester of the operator's tools |
| [The gateway logged its API key](api-key-in-the-log.md) | fixed | the review of 0.3.0 |
| [A fleet file could choose a policy that broke the 2 s](baseline-policy-drops-the-deadlines.md) | fixed | the review of 0.3.0 |
| [A catch-up passed as whole though a damaged index hid a session from it](catch-up-passes-over-a-hidden-row.md) | fixed | the tester of the data folder |
| [A new cell left its home while the verifier there was being measured](cell-leaves-a-verifier-that-is-starting.md) | fixed | the test of `slow-verifier`, after the fix that takes a cell from a verifier that never starts |
| [A cell that was put back waited for a dead spare](cell-put-back-awaited-a-spare.md) | fixed | `chaos`, where it was first taken for a false alarm, and then the tester of seats and scheduling |
| [The checker could not see a second commit, or some missing shares](checker-could-not-see-once.md) | fixed | the review of 0.3.0 |
| [Settings of a checkpoint that change its tokens were ignored](checkpoint-settings-ignored.md) | fixed | the review of 0.3.0 |
| [A returning copy expired fresh replies, and a stale one revived expired ones](clocks-that-meet.md) | fixed | the review of 0.3.0 |
| [Cutting only the index of SQLite's log set sound files aside](cut-index-sets-sound-files-aside.md) | fixed | the tester of the data folder |
| [Damage during a write went unnoticed](damage-during-a-write.md) | fixed | the tester of the operator's procedures |
| [Damage to a running server's index hid a session](damaged-index-hides-a-session.md) | fixed | the tester of the operator's procedures |
| [A damaged cache of compiled kernels stopped every start](damaged-kernel-cache.md) | fixed | the review of 0.3.0 |
| [An end token that is not marked special showed as text](end-token-shown-as-text.md) | fixed | the review of 0.3.0 |
| [Engines that differed between servers passed every trial](engines-differ-between-servers.md) | fixed | the review of 0.3.0 |
| [`erase` exited with 0, and the text was still there](erase-left-text.md) | fixed | the review of 0.3.0 |
| [An error overtook the acks that came before it](error-overtakes-an-ack.md) | fixed | the review of 0.3.0 |
| [Sessions expired under a primary that served nobody](expiry-under-a-primary-that-does-not-serve.md) | fixed | the stricter `chaos` |
| [A server went on confirming writes into files that had been deleted](files-deleted-under-a-server.md) | fixed | the review of 0.3.0 |
| [One caller could confirm a guess at another's system prompt](first-block-shows-by-timing.md) | fixed | the review of 0.3.0 |
| [Servers opened their phone ports 0.2 s later](front-imported-aiohttp.md) | fixed | the full CI |
| [One grammar hung every server that replayed it](grammar-hangs-every-server.md) | fixed | the review of 0.3.0 |
| [A phone could tell which grammar another had sent](grammar-shows-by-timing.md) | fixed | the review of 0.3.0 |
| [A test of a plug-in's corpus failed on a busy machine](guess-gauge-test-failed-now-and-then.md) | fixed | a run of the tests at a load average of 40 |
| [A sound primary handed its cell over as soon as it could serve again](handover-after-a-stop.md) | fixed | the tester of the core |
| [Phones with heavy trees lost their seats when a crowd came](heavy-tree-loses-its-seat.md) | fixed | the review of 0.3.0 |
| [The live page showed figures that were not the cell's](live-page-shows-old-figures.md) | fixed | the review of 0.3.0 |
| [With a long retention, a replaced disk never caught up](long-retention-stalls-catch-up.md) | fixed | the review of 0.3.0 |
| [A lost stamp erased every session of a fleet that had switched its model](lost-stamp-erased-sessions.md) | fixed | the review of 0.3.0 |
| [A start did not notice that its log or its database was missing](missing-log-at-a-start.md) | fixed | the review of 0.3.0 |
| [A test of real models timed out on a busy machine](models-test-times-out.md) | fixed | the review of 0.3.0 |
| [Riders could not leave a cell whose home had been edited](move-after-an-edit-of-the-home.md) | fixed | the tester of the operator's procedures |
| [A move from a cell that the fleet file lacked lost its reply](move-from-a-removed-cell.md) | fixed | `chaos`, once it removed cells and put them back |
| [A rider's move was served from a copy that was not final](move-from-a-stale-copy.md) | fixed | the review of 0.3.0 |
| [One dead name, silent address or wrong address kept servers apart](one-name-stops-all-dials.md) | fixed | the review of 0.3.0 |
| [One request froze the gateway](one-request-freezes-the-gateway.md) | fixed | the review of 0.3.0 |
| [A sound plug-in engine gave wrong final tokens after a rider moved](one-session-twice-in-a-batch.md) | fixed | the review of 0.3.0 |
| [Prefill, guests and a helper's own riders starved each other](one-slot-starves-guests.md) | fixed | the review of 0.3.0 |
| [Some of the operator's steps shut a server, or the operator, out](operator-steps-shut-servers-out.md) | fixed | the review of 0.3.0 |
| [A well-signed value could stop a server](outside-values-raise-in-the-core.md) | fixed | the review of 0.3.0 |
| [A poll made a lender forget the turns that it was about to check](poll-forgets-a-queued-loan.md) | fixed | the review of 0.3.0 |
| [A JavaScript phone got the reply to a text with a mark that it had not sent](prefix-with-a-byte-order-mark.md) | fixed | the tester of the clients |
| [An admitted prompt never got a token](prompt-that-fits-no-batch.md) | fixed | the review of 0.3.0 |
| [`recover --without` resumed an old epoch, and the server's return then replaced tokens](recover-resumed-an-old-epoch.md) | fixed | the tester of the failover rules |
| [A server that could not serve blocked those that could](recovery-led-by-a-server-that-cannot-serve.md) | fixed | the review of 0.3.0; the last case by the stricter `chaos` |
| [A reserve deleted the last copy](reserve-deleted-the-last-copy.md) | fixed | the review of 0.3.0 |
| [A resume that an ask followed at once did not renew its session](resume-did-not-renew.md) | fixed | the review of 0.3.0 |
| [Resumes were refused although the pool had room](resume-refused-with-room-in-the-pool.md) | fixed | the review of 0.3.0 |
| [Riders who had left kept an empty cell full](riders-who-left-keep-a-cell-full.md) | fixed | the tester of the seats |
| [A server that had saved its memory after damage could not start again](saved-memory-could-not-be-read.md) | fixed | the tester of the core |
| [A saved session was called missing](saved-session-called-missing.md) | fixed | the review of 0.3.0 |
| [A reply did not meet its schema](schema-not-met.md) | fixed | the review of 0.3.0, and the tester of the clients |
| [A cell served from a copy that it knew might be short](serving-from-a-short-copy.md) | fixed | the review of 0.3.0 |
| [A restored slow backup lacked sessions, and passed for whole](slow-backup-lacks-sessions.md) | fixed | the tester of the operator's procedures |
| [A slow helper starved its sessions](slow-helper-starves-its-sessions.md) | fixed | the review of 0.3.0 |
| [A verifier that had been slow was taken to be slow for minutes](slow-spell-was-remembered.md) | fixed | `chaos`, once it drew slow verifiers that outlast a storm |
| [A standby kept an expired session, and served it after a handover](standby-kept-an-expired-session.md) | fixed | `chaos`, seed 700092 at 906c325 |
| [A cell waited where the manual said that it serves](standbys-restart-while-the-store-is-down.md) | fixed | the review of 0.3.0 |
| [A stop string cut a tool call, which then looked whole](stop-string-cuts-a-call.md) | fixed | the review of 0.3.0 |
| [A grammar's process that was stopped was awaited for ever](stopped-grammar-process.md) | fixed | the tester of the clients |
| [After a hiccup of etcd, a server never called the store again](store-call-that-never-ended.md) | fixed | the tester of the failover rules |
| [An error of the system left a server running with half-changed state](swallowed-system-errors.md) | fixed | the review of 0.3.0 |
| [The table of what stops a cell left out five waits](table-of-stops-promised-too-much.md) | fixed | the tester of the failover rules |
| [A test dialled a server before its phone port had opened](test-dialled-before-the-port-opened.md) | fixed | a run of the tests at a load average of 50 |
| [A second loop skipped text, and chat cut replies short](text-skipped-or-cut-short.md) | fixed | the review of 0.3.0 |
| [A restored record store allowed two primaries](two-primaries-after-a-restore.md) | fixed | the review of 0.3.0 |
| [A relay that was not asked for closed a spare link](unasked-relay-closed-a-spare-link.md) | fixed | a tester of the links to phones |
| [In a mixed fleet, one crash stopped a cell](unsure-for-good-in-a-mixed-fleet.md) | fixed | the tester of the operator's tools |
| [A log that nobody read stopped a server](waiting-for-the-log.md) | fixed | the review of 0.3.0 |
| [A warm copy kept a rider who had moved from its turns](warm-copy-kept-a-rider-from-its-turns.md) | fixed | random trains in the simulator |
| [New weights written over the old file changed a running model](weights-written-over.md) | fixed | the review of 0.3.0 |
| [A grammar's time and a quoted prompt were charged to nobody](work-charged-to-nobody.md) | fixed | the review of 0.3.0 |
