# Journal

Why framelock is as it is. Each entry has one problem, the options that were tried with their numbers, the wrong guesses,
and the choice. Figures are as they were then. Today's are in [docs/performance.md](../docs/performance.md).
The last column names what a later entry has replaced.

| media | | replaced |
| --- | --- | --- |
| [first-show](first-show.md) | The baseline: every packet on every path, and what it cost. | All, by [one-copy-for-a-hub](one-copy-for-a-hub.md). |
| [merge](merge.md) | Rings of pointers, so that nothing queues and no picture is copied. | |
| [one-copy-for-a-hub](one-copy-for-a-hub.md) | From 9.8 times the bytes to 2.2, and a collapse that no simulation showed. | Its 12 rows, by [tall-blocks](tall-blocks.md); using every path, by [deadline](deadline.md); both replicas fetching, by [standby](standby.md). |
| [tall-blocks](tall-blocks.md) | Fewer bytes for large frames, and whole copies for small ones. | Its 24 rows, by [thin-parity](bug-thin-parity.md). |
| [every-byte](every-byte.md) | Where a venue's bytes go, what was saved, and why twins stay above 2.6. | |
| [thin-copies](thin-copies.md) | The fewest bytes that any code could take at the same risk, and less parity where two resends fit. | The thin copies, by [thin-copies-lose-frames](bug-thin-copies-lose-frames.md). |
| [small-frames](small-frames.md) | What a frame of one packet costs, and why a missing one must cost no more. | Its special cases, by [one-media-plane](one-media-plane.md) and [one-way-to-wake](one-way-to-wake.md). |
| [one-media-plane](one-media-plane.md) | Five special cases for small frames, and the general rule behind each. | Which frames go as whole copies, by [tall-blocks](tall-blocks.md). |
| [coded-or-duplicate](coded-or-duplicate.md) | Parity against whole copies under thirteen kinds of fault, and why `coded` is the default. | |
| [deadline](deadline.md) | Dealing a frame over the paths that can make its deadline, and hurrying it. | |
| [less-waiting](less-waiting.md) | The waits that were taken out of the least delay, paths that fail together, and the adviser. | |
| [slices](slices.md) | Sending a camera's data as it comes, and coding the whole frame as before. | Its twins, by [twins-keep-apart](twins-keep-apart.md), and its 94 ms, by [last-packet-out](last-packet-out.md). |
| [last-packet-out](last-packet-out.md) | 3 ms lost in the gateway, the window, 108 ms, and why slices cannot pass straight through. | |
| [real-routes](real-routes.md) | Spikes and shared outages, the comparison with RIST, and advice that was not clean. | Its adviser, by [less-waiting](less-waiting.md). |
| [standby](standby.md) | The second replica sends only what the receiver lacks: when it waits, and what that saves. | |
| [false-congestion](false-congestion.md) | Queues that were not there, and resends that made a real one worse. | One of its signs, by [congestion-machine](congestion-machine.md). |
| [congestion-machine](congestion-machine.md) | Rare seeds whose causes lay outside congestion control, and a twin that was kept out. | |
| [start-of-a-squeeze](start-of-a-squeeze.md) | Why cuts cost frames when a venue's paths filled: four causes, of which late news was the least. | |
| [queues-that-stand](queues-that-stand.md) | Quicker news of a queue, copies with hardly any parity, and routers that report crowding. | |
| [media-ways](media-ways.md) | Planning by the one-way time that media takes, where probes are no guide. | |
| [policers](policers.md) | A shaper that turns a policer into a queue, how one is found, and batches that vanish. | |
| [standstills](standstills.md) | What was on its way while either end stood still is no evidence against the paths. | |
| [world-saturday](world-saturday.md) | How far the target got, why two stops at once lose frames, and what its slices need. | |
| [charging-for-work](charging-for-work.md) | The simulator charges each turn, batch and byte to a host's cores. | |
| [shedding-by-rank](shedding-by-rank.md) | A machine that is behind gives up whole flows, in one order that all nodes share. | Its waits, by [outputs-stay-shed](bug-outputs-stay-shed.md). |
| [overload-by-slack](overload-by-slack.md) | Carried cameras that start in turn, a lag that frames can spare, and control threads above workers. | |
| [large-frames](large-frames.md) | Slices in any hurry, and pushes from every path, above 600 Mbit/s. | |
| [where-the-time-goes](where-the-time-goes.md) | `every-camera` beside its limit, by phase and by thread, and every full-size run. | |
| [the-whole-load](the-whole-load.md) | The same table before and after the work on 300 Mbit/s, what each change gave, and what is still in the way. | |
| [home-cores](home-cores.md) | Six ways to schedule workers, and why a busy one keeps to a core until it waits there. | |
| [dealing-frames-evenly](dealing-frames-evenly.md) | A gateway shares out the cameras that it sends, round by round. | |
| [parity-by-fft](parity-by-fft.md) | The same Reed-Solomon parity with a quarter of the products. | |
| [cheaper-packets](cheaper-packets.md) | Fourteen small savings at gateways, routers and the link layer, nine that failed, and how to see one percent on a noisy machine. | |
| [shedding-what-does-not-fit](shedding-what-does-not-fit.md) | Judging by the standing queue, and what a cut and a step back cost. | |
| [a-standby-with-little-slack](a-standby-with-little-slack.md) | Why `busy-hosts` sent every frame twice, patient twins, and the bytes of `ten-times`. | |
| [pushing-one-copy](pushing-one-copy.md) | A holder sees for itself that the quickest path has stopped. | |
| [overload](overload.md) | One budget for all that is sent to a receiver, and what a router that is behind gives up. | When the standby is called on, by [sick-replica](sick-replica.md). |
| [sick-replica](sick-replica.md) | A budget that stopped the only sound copy, and queues too short for a burst. | |
| [peers](peers.md) | Giving SRT and RIST the same work, fairly. | |
| [line-queues](line-queues.md) | A limit and a queue for each path to each site, asked before a batch is sealed. | |

| twins | | replaced |
| --- | --- | --- |
| [twin-gateways](twin-gateways.md) | Two senders of one code, and how they number a free camera alike with no link between them. | Who decides, by [twin-gateways-lead](twin-gateways-lead.md). |
| [twin-gateways-lead](twin-gateways-lead.md) | One gateway leads each stream, and times it by the quicker arrival. | Its cadence, by [one-table](one-table.md). |
| [wrong-answers](wrong-answers.md) | The fate of each known issue that lost data or was wrong, outside the agreed show. | |
| [one-table](one-table.md) | A packet gets one frame or none, at either twin, and what a gateway cannot know. | |
| [twins-keep-apart](twins-keep-apart.md) | How twins that measure differently send each slice once. | |
| [twin-receivers](twin-receivers.md) | Who gives two legs their sequence numbers, and when silence is safer than a repeat. | When a twin may repeat, by [twin-receivers-proof](twin-receivers-proof.md). |
| [catalogue](catalogue.md) | Where the show's file is agreed, how it is signed, and how a production adopts it. | |
| [settings-by-frame](settings-by-frame.md) | Each frame names the settings by which receivers send it. | |
| [storm-of-changes](storm-of-changes.md) | Making the simulator of changing shows cheap, and what it found. | |
| [hundred-issues](hundred-issues.md) | Which known issues the agreed show closed, with their tests. | |
| [twin-receivers-proof](twin-receivers-proof.md) | A twin sends a frame only on proof that the other leg carries the same. | |

| switching | | replaced |
| --- | --- | --- |
| [schedule](schedule.md) | Consensus on every frame with no leader, and three plain choices that lost. | |
| [a-routers-return](a-routers-return.md) | A share for a router that lacked the time, and what the simulator's exact LAN hid. | |
| [slow-router](slow-router.md) | Which delays to wait for, and why the lead does not follow one slow router. | |
| [leases](leases.md) | 80 ms of slack by deciding earlier or by leases, and why leases are the default. | |
| [warmth](warmth.md) | Which frame a take can have, and when to ask a venue for its camera. | Passing commands on, by [promised-cameras](promised-cameras.md); a cold take's usual frame, by [cold-cuts](cold-cuts.md). |
| [promised-cameras](promised-cameras.md) | What a cold take's frame can rest on, and what each choice costs a cut. | Except where a backlog cannot help, by [cold-cuts](cold-cuts.md). |
| [cold-cuts](cold-cuts.md) | Landing a cut on frames in hand, and how fast to fetch them. | |
| [answers](answers.md) | One answer for each command, in bounded memory. | A log that a new disk cannot copy, by [as-run](as-run.md). |
| [dating-a-press](dating-a-press.md) | How long a take waited for the desk, and why the kernel's stamps cannot say. | |
| [timecode-and-the-preview](timecode-and-the-preview.md) | Which timecode and which day, and why the schedule finds the preview and the booking. | |
| [levels](levels.md) | Takes that leave other layers alone, and why old stores keep their own rules. | |
| [fallback](fallback.md) | A cut that routers make for a dead source, and stills in every format. | What becomes of the sound, by [fallback-sound](fallback-sound.md). |
| [fallback-sound](fallback-sound.md) | How a fallback leaves a healthy sound on air. | |
| [cascades](cascades.md) | Who sends an output on to other productions, and why it is a camera to the rest of the program. | |
| [back-to-the-venue](back-to-the-venue.md) | Returns through NAT, who works out a venue's tally, and fallbacks by venue and for a sound. | |
| [cross-check](cross-check.md) | Noticing routers that differ, and what is safe with only two. | |
| [store](store.md) | Why any damaged disk counts as an empty one. | |
| [as-run](as-run.md) | A month of cuts in a file for each day, copied between routers, and names that change. | Copying, by [copying-ends-too-soon](bug-copying-ends-too-soon.md). |
| [moves](moves.md) | Nodes lay the agreed seats over the show, so a production moves on air and a spare takes a dead seat. | |
| [numbered-log](numbered-log.md) | The schedule numbers the log's rows, in a volume for each generation, in place of seals, covers and line-ups. | |
| [true-as-run](true-as-run.md) | Rows for restarts and reloads, cuts that wait beside the schedules, and 1.0.0's rounded rates. | Its parking, by [last-cuts-leave-the-log](bug-last-cuts-leave-the-log.md). |
| [order-of-commands](order-of-commands.md) | Turns in place of trains, so that any two commands keep their order. | |
| [store-format-4](store-format-4.md) | A frozen copy of the old rules, and why damage is not emptiness. | |
| [tagged-records](tagged-records.md) | Protobuf with the struct as its schema, and why the framing stays untagged. | |
| [names-travel-in-the-version](names-travel-in-the-version.md) | Four wrong answers around a renaming, and the two questions behind them. | |
| [a-sweep-is-final](a-sweep-is-final.md) | What slipped past a forced file, and a new format with no frozen rules. | |
| [a-router-checks-its-memory](a-router-checks-its-memory.md) | Seals, a checksum before each tick, and why leaving is not enough. | |
| [commands-expire](commands-expire.md) | One rule for every late command, in place of a memory of presses. | |
| [long-burst](long-burst.md) | A tick that costs what is new in it, a window at each desk, and views as changes. | |
| [two-disks-cannot-start](two-disks-cannot-start.md) | Why no rule can start a show on two routers and keep every take. | |
| [answers-on-three-disks](answers-on-three-disks.md) | A desk answered before it saved its note, and a desk with no note was believed. | |
| [acks-that-can-be-kept](acks-that-can-be-kept.md) | A hub that may have been replaced, and a log that is full, obey but do not acknowledge. | |
| [starts-in-doubt](starts-in-doubt.md) | Clones, a store that proves itself whole, rehearsals, a lost pin, and a backup of one router. | |
| [limits-with-proofs](limits-with-proofs.md) | The faults that no design could mend, and the proofs that did not hold. | |
| [answer-lease](answer-lease.md) | Only a lease gives the right to answer. | |
| [bulk](bulk.md) | How ledgers and stills travel, and why work on them waits its turn. | |
| [versions-carry-on](versions-carry-on.md) | Four ways to make a version, and how each keeps what the newest knew. | |

| operators | | replaced |
| --- | --- | --- |
| [door](door.md) | The desk's threads, identity, and limits that were wrong at first. | |
| [console](console.md) | Getting a picture to the director in time to cut on it. | |
| [directors-page](directors-page.md) | Whose preview a take airs, and where personal pages live when desks keep nothing. | Where pages live, by [meters-and-pages](meters-and-pages.md). |
| [truth-about-the-air](truth-about-the-air.md) | Asking the receivers what viewers get, and a `peer_down` that was false. | |
| [meters-and-pages](meters-and-pages.md) | What meters cost, when an output is silent, and where pages live. | |
| [incidents](incidents.md) | Why facts are stored and incidents worked out from them, and what the drills taught the rules. | |
| [teams-apart](teams-apart.md) | Tokens that outlived their production, defaults that read another, and why a dead one still bars a removal. | |
| [console-records](console-records.md) | Deleted pages, a booking that never aired, and six more things that the console lost or misreported. | |
| [console-trial](console-trial.md) | A match with 33 faults, worked from the manual: what misled, what was mended, and what is left. | |
| [console-trial-left](console-trial-left.md) | Telling a dead hub from a desk that is cut off, when a path is lossy, and a second trial. | |
| [panels](panels.md) | Distinct labels that stay put, who owns a protect, and why a go empties its group. | |
| [panels-one-owner](panels-one-owner.md) | How a partial go is told, and why a protect goes by its connection. | |
| [pages-keep-both](pages-keep-both.md) | Why two saves of a page are both kept, and one router judges first. | |
| [one-way-to-save](one-way-to-save.md) | A failed sync of a folder, and the savers that went. | |
| [words-that-misled](words-that-misled.md) | The hand-off, `start`, an incident, the list of cuts and the first token. | |
| [tokens](tokens.md) | Withdrawing a token at every desk, with the routers as witnesses. | |
| [replacing-secrets](replacing-secrets.md) | Three reloads that replace every key, with no restart. | |

| time, links and set-up | | replaced |
| --- | --- | --- |
| [clock](clock.md) | Three ways to read a path, what it takes to lock, who follows whom, and chrony beside it. | |
| [a-restart-recalls-its-time](a-restart-recalls-its-time.md) | How a restart behind a queue ends on the right time, and the two cases that no rule can tell apart. | |
| [links](links.md) | Freshness with no handshake state, and what idle links cost. | |
| [receiver-keys](receiver-keys.md) | What one stolen receiver could do, and a key for each. | |
| [a-node-and-its-files](a-node-and-its-files.md) | How a node finds its version and its own settings, and how a show is founded. It replaced [last-good-file](last-good-file.md). | |
| [show-file-defaults](show-file-defaults.md) | Placement that every node works out alone, and that a change on air does not move. | Workers, by [worker-placement](worker-placement.md). |
| [safe-changes](safe-changes.md) | One stream to an address, replacing gateways, renames, and test tones that nobody chose. | |
| [planning](planning.md) | How `check` works out each path's rate and each machine's size, and the short form for like cameras. | |

| real pictures and sound | | replaced |
| --- | --- | --- |
| [rtp-pictures-not-packets](rtp-pictures-not-packets.md) | Why the fabric carries pictures, and receivers make new packets. | |
| [rtp-frame-numbers](rtp-frame-numbers.md) | Numbering a camera that runs free, without flapping. | |
| [rtp-senders](rtp-senders.md) | Who holds a camera, and how an alarm finds the cause. | |
| [sender-proved-gone](sender-proved-gone.md) | Why an input never gives up its sender on a time-out. | |
| [send-only-to-your-own](send-only-to-your-own.md) | Why NMOS refuses a new address beside a silent receiver, and a group waits for its route. | |
| [twins-wait](twins-wait.md) | Why a takeover by arrival waits 2 s for pictures, and not for cues. | |
| [sound-in-doubt](sound-in-doubt.md) | Holding sound that may have another rate, and when to raise the alarm. | |
| [interlace](interlace.md) | Why two fields cross as one picture, and how they are paired. | |
| [rtp-pacing](rtp-pacing.md) | Keeping to ST 2110-21 when threads wake late, and what is too late to send. | |
| [rtp-without-copies](rtp-without-copies.md) | Building a frame only if it is sent, sending from the frame, and what Kestrel costs with real RTP. | |
| [receiver-looks](receiver-looks.md) | A receiver spent its time checking whole frames against their leases, and not in its maps. | |
| [rtp-at-full-rate](rtp-at-full-rate.md) | Taking in 24 cameras with no loss. | |
| [proxies](proxies.md) | What a small picture costs from each kind of source. | |
| [sound](sound.md) | Levels that follow outside the schedule, a fade with no memory, and what small flows cost. | |
| [riding-sound](riding-sound.md) | A sound that rides in its picture's batches: what that saves, and what it costs on a full path. | |
| [free-running-sound](free-running-sound.md) | Resampling so that twin gateways make the same bytes. | Who lays the course, by [twin-gateways-lead](twin-gateways-lead.md). |
| [shuffles](shuffles.md) | Why a shuffle is a named source, is picked at the receiver, and fades by channel. | |
| [odd-sound](odd-sound.md) | A change of sample rate, coded sound in PCM, and lone cues. | |
| [real-equipment](real-equipment.md) | Stamps of playout, an early leg's return, wobbling timestamps, and pauses. | |
| [nmos](nmos.md) | Connections laid over the show, twins that follow each other, and AMWA's suites. | |
| [nmos-one-owner](nmos-one-owner.md) | Why the later request owns an address, and what receivers that cannot hear each other cannot know. | |
| [hand-off-as-a-sidecar](hand-off-as-a-sidecar.md) | Why the hand-off has its own RTP and SRT, and ffmpeg only encodes. TR-07, and how a node keeps a process running. | |
| [srt-in](srt-in.md) | Decoding in a sidecar, playing its bursts evenly, and cameras that are late. | |
| [small-gallery-things](small-gallery-things.md) | Half-rate cameras, black and frozen ones, followers, stills and idle inputs. | |
| [recording](recording.md) | Files with no gaps from a receiver's sidecar, and what a crash or a bad disk costs. | |
| [home-line](home-line.md) | Pacing and shrinking a console's tiles by how long each takes to be confirmed. | |
| [hand-off-channels](hand-off-channels.md) | Which codecs and containers carry every channel. | |

| cores, memory and scale | | replaced |
| --- | --- | --- |
| [wake-ups](wake-ups.md) | Where the cores went, and why every camera at full rate does not fit on 32. | Its priorities, by [ten-times](ten-times.md); its ways to save a wake-up, by [one-way-to-wake](one-way-to-wake.md). |
| [ten-times](ten-times.md) | Fitting 184 nodes on one machine: packets that wake nobody, and one rank of priority. | Its ways to save a wake-up, by [one-way-to-wake](one-way-to-wake.md). |
| [slow-wake-ups](slow-wake-ups.md) | Who gets the cores when every wake-up costs a millisecond, and a watch that causes stalls. | |
| [one-way-to-wake](one-way-to-wake.md) | One rule of interrupt moderation in place of three special cases, and what that costs. | |
| [pushing](pushing.md) | Holders push to the replica, and a router's worker looks only at news: each gain, the floor, and a container that was miscompiled. | |
| [fewer-turns](fewer-turns.md) | What fewer and cheaper turns gained, and why a burst's answers come late on a full machine. | |
| [control-threads](control-threads.md) | Quiet packets, polling only what has news, half the workers, and why control is not at a third. | |
| [burst](burst.md) | A burst on a full machine: a core for the disk, slow cuts under strain, and fewer fetches. | |
| [passes-over-bytes](passes-over-bytes.md) | Why Kestrel repeated frames without AVX-512: the cipher, backlogs, lone workers and the emulator. | |
| [runs-of-packets](runs-of-packets.md) | Work for each run and not each packet, a pool with no lock, and how near the floor that is. | |
| [half-the-cores](half-the-cores.md) | How far the cores came down, where the rest go, and why nodes kept their workers. | |
| [encrypt-once](encrypt-once.md) | Routers that pass bodies on unopened were built, and took more cores. Rings, gathering and splice. | |
| [goal](goal.md) | Why a burst and a router's death repeated frames: backlogs, the lead's margin, and strain. | |
| [sealed-shares](sealed-shares.md) | Routers keep sealed what they do not air: a fifth of their cores, and how check 7 still bites. | |
| [lending-pages](lending-pages.md) | A gateway's ring, MSG_ZEROCOPY and splice, and how a page is known to be free. | |
| [fewer-sends-and-turns](fewer-sends-and-turns.md) | Rows that fit a batch, patient receivers, fewer workers, and a parity kernel that lost. | |
| [roofline](roofline.md) | The least that a frame and Kestrel can cost, and what was tried on the gap. | |
| [gateway-cores](gateway-cores.md) | A gateway's floor: GFNI, flat memory, and why neither stripes nor fuller batches were worth their risk. | |
| [worker-placement](worker-placement.md) | Frames that go round the workers, outputs that stay, and how many workers a node gets. | |
| [flat-memory](flat-memory.md) | A log that was held three times, and a pool that counted bytes. | |
| [interfaces](interfaces.md) | Every feature timed at two sizes, and the answers that grew with the show. | |
| [earlier-figures](earlier-figures.md) | Runs of builds that have since been timed again. | |

| proof | | replaced |
| --- | --- | --- |
| [checker](checker.md) | Whose word the drills' judge takes, and what a stall excuses. | |
| [judge-mutants](judge-mutants.md) | Three checks that could not fail, and the broken variants that they now catch. | |
| [emulator](emulator.md) | Impairing 125 Gbit/s a packet at a time, punctually. | |
| [sick-machines](sick-machines.md) | How a drill harms one machine's network, and what that leaves out. | |
| [schedule-simulator](schedule-simulator.md) | 23 mutants, and a million storms. | |
| [show-simulator](show-simulator.md) | The whole show from a seed, and the faults that it found. | |
| [one-in-a-million](one-in-a-million.md) | The rarest failures, each traced and made common, and a flood of takes. | |
| [wider-sweeps](wider-sweeps.md) | Every large sweep of the wider random families. | |
| [sick-sweeps](sick-sweeps.md) | Sweeps with sick machines, and what each failure was. | |
| [joint-sweeps](joint-sweeps.md) | The standby, budgets, backlogs and twins swept together, and what was mended. | |
| [last-seeds](last-seeds.md) | Seeds that the sweeps had left, and the squeeze on previews. | What was left, by [failing-seeds](failing-seeds.md) and [start-of-a-squeeze](start-of-a-squeeze.md). |
| [failing-seeds](failing-seeds.md) | The one list of seeds that still fail, and the causes of those that were mended. | |
| [lucky-seeds](lucky-seeds.md) | Fault tests that passed only on their own seeds, and the faults that they hid. | |
| [independent-check](independent-check.md) | Holding the product to its manual, with no sight of the source. | |
| [agreed-show-check](agreed-show-check.md) | Applies, moves, orders and starts on real processes, with real dropped writes, and the seven faults that this found. | |
| [short-manual](short-manual.md) | What the manual keeps, what went to this journal, and what following it as typed found. | |
| [bug-an-apply-undoes-another](bug-an-apply-undoes-another.md) | How `apply` knows which version a file was edited from, and what it would undo. | |
| [bug-power-cut-as-a-seat-changes-hands](bug-power-cut-as-a-seat-changes-hands.md) | Why a newcomer may not save its ticket before the claim, and what it saves instead. | |
| [release-checks](release-checks.md) | A fresh Debian, real systemd, a second reading of NMOS and cascades, and where CI's time goes. | |
| [ci-time](ci-time.md) | One pool for all that has no deadline, and lanes for live tests. | |
| [quick-check](quick-check.md) | A check before each merge, and what a stalling host does to live tests. | |
| [link-layer](link-layer.md) | The emulator inside the nodes, and a recorder that reads each picture once. | |
| [one-witness](one-witness.md) | What a stall of the host may excuse in a live test, and for how long. | |
| [tests-that-were-replaced](tests-that-were-replaced.md) | A second reading of each test that changed with the agreed show, which are weaker, and `world-saturday` against its target. | |
| [separate-machines](separate-machines.md) | Real clocks, disks and power losses, on 23 machines and on 184. | |
| [slewed-clocks](slewed-clocks.md) | Show time runs on the raw crystal, and what that breaks. | |
| [host-names](host-names.md) | Each node follows DNS by itself, and never away from a peer that answers. | |
| [real-networks](real-networks.md) | Port forwarding, carriers, floating addresses, tunnels, and mismatches with specifications. | |
| [soak](soak.md) | An hour of faults, each hard day, a million simulated shows, and stalls that come in slices. | |
| [match-test](match-test.md) | An hour of faults on 48 machines, judged only by the RTP that comes out. | |
| [what-the-fixes-cost](what-the-fixes-cost.md) | Four drills before and after the fixes of 5.0.0. | |
| [what-the-bug-round-cost](what-the-bug-round-cost.md) | Five drills before and after the whole round of fixes, and the failures that are not explained. | |
| [lane-clock](lane-clock.md) | Cores of their own for live tests, and a clock that stands still while the host has stopped one. | |
| [set-aside](set-aside.md) | Carriers, groups, teams, backups and upgrades on air, which never passed the whole check, and their entries. | |

| bugs | |
| --- | --- |
| [a-worker-starves-at-home](bug-a-worker-starves-at-home.md) | A worker could not leave a core that another thread held. |
| [a-restart-recounts-every-node](bug-a-restart-recounts-every-node.md) | One node's restart recounted the workers of all. |
| [a-deep-overload-freezes-the-first-output](bug-a-deep-overload-freezes-the-first-output.md) | A deep overload froze the first output for longer (partly mended). |
| [full-routers-pass-for-full-paths](bug-full-routers-pass-for-full-paths.md) | Unread packets were reported as lost. |
| [holders-have-no-say](bug-holders-have-no-say.md) | Routers that only held shares shed nothing. |
| [outage-passes-for-usual-loss](bug-outage-passes-for-usual-loss.md) | The start of an outage added parity for as long as it lasted. |
| [a-cut-limit-gives-way-at-once](bug-a-cut-limit-gives-way-at-once.md) | A limit that had just been cut gave way while its load was being thinned. |
| [a-drill-begins-too-soon](bug-a-drill-begins-too-soon.md) | A drill judged a frame from before a replica's first. |
| [lagging-worker-seals-a-wanted-frame](bug-lagging-worker-seals-a-wanted-frame.md) | A worker that was behind kept sealed a frame that it was repairing. |
| [refused-loans-hold-the-ring](bug-refused-loans-hold-the-ring.md) | Sends that the kernel refused made a gateway's ring grow. |
| [a-large-still-outlasts-every-wait](bug-a-large-still-outlasts-every-wait.md) | A large still outlasted every wait, or could not be applied at all. |
| [a-restart-under-many-rundowns-stops-the-show](bug-a-restart-under-many-rundowns-stops-the-show.md) | One router's restart under many rundowns took every output off the air. |
| [an-undated-retry-cuts-twice-in-a-flood](bug-an-undated-retry-cuts-twice-in-a-flood.md) | An undated retry cut a second time on a busy production. |
| [apply-after-a-name-moved](bug-apply-after-a-name-moved.md) | `apply` was refused after a host name had moved. |
| [apply-waits-ten-seconds](bug-apply-waits-ten-seconds.md) | A forced apply took 10 s longer. |
| [bad-renewal](bug-bad-renewal.md) | A bad renewal replaced a good certificate, or stopped all renewals. |
| [bit-errors-taken-for-a-policer](bug-bit-errors-taken-for-a-policer.md) | The search for a policer cost frames on a noisy line. |
| [booking-dropped-on-full-disks](bug-booking-dropped-on-full-disks.md) | An acknowledged booking was not logged on full disks. |
| [busy-desk-names-no-lost-commands](bug-busy-desk-names-no-lost-commands.md) | A busy desk did not name the commands that were lost. |
| [commands-miss-the-desks-name](bug-commands-miss-the-desks-name.md) | Commands did not call a desk by its `address`. |
| [desk-brings-another-shows-tokens](bug-desk-brings-another-shows-tokens.md) | A machine that joined brought another show's tokens. |
| [ended-token-returns](bug-ended-token-returns.md) | An ended team's token cut the next team's production. |
| [far-standby-sheds](bug-far-standby-sheds.md) | A far standby sheds on lines that have room (open). |
| [followers-miss-a-long-rundown](bug-followers-miss-a-long-rundown.md) | Followers that were added under a long rundown missed the next booking. |
| [forced-salvo-in-the-dark](bug-forced-salvo-in-the-dark.md) | A salvo that a forced file had ended took effect after all. |
| [founding-cannot-be-mended](bug-founding-cannot-be-mended.md) | A founding that had failed on a dead router could not be mended. |
| [full-path-called-a-policer](bug-full-path-called-a-policer.md) | A full path was called a policer. |
| [going-back-withdraws-a-token](bug-going-back-withdraws-a-token.md) | Going back a release, and upgrading again, withdrew a token. |
| [hand-off-opus-is-early](bug-hand-off-opus-is-early.md) | A hand-off of over 8 channels has its sound 6.5 ms early. |
| [hand-off-sound-after-a-gap](bug-hand-off-sound-after-a-gap.md) | After a long gap, a hand-off's taker has the sound seconds late. |
| [hub-forced-off-with-its-venue](bug-hub-forced-off-with-its-venue.md) | A hub that was forced off with its venue went on acknowledging. |
| [hub-forced-onto-routers-it-never-knew](bug-hub-forced-onto-routers-it-never-knew.md) | A hub that was forced onto new routers went on acknowledging. |
| [hub-loses-its-venue-during-the-wait](bug-hub-loses-its-venue-during-the-wait.md) | A replaced hub acknowledged for 10 s more. |
| [lapsed-order-goes-through](bug-lapsed-order-goes-through.md) | An order that had lapsed went through later. |
| [last-shows-addresses](bug-last-shows-addresses.md) | A machine dialled the last show's routers. |
| [leap-seconds-move-timecodes](bug-leap-seconds-move-timecodes.md) | Each machine had its own idea of UTC, and only of the present one. |
| [limit-outlives-its-policer](bug-limit-outlives-its-policer.md) | A limit outlived its policer. |
| [live-takes-in-the-dark](bug-live-takes-in-the-dark.md) | Live takes that fell in the dark are logged as aired. |
| [log-whole-without-a-run](bug-log-whole-without-a-run.md) | A search was called whole, though the routers had missed a whole run. |
| [lost-files-go-on-confirming](bug-lost-files-go-on-confirming.md) | A file that had been deleted went on confirming saves. |
| [machine-restored-with-its-memory](bug-machine-restored-with-its-memory.md) | A machine that was restored with its memory lost takes. |
| [many-cameras-make-a-slow-start](bug-many-cameras-make-a-slow-start.md) | With 16,000 cameras, a start missed its promised times. |
| [old-apply-forgets](bug-old-apply-forgets.md) | One apply by an old program moved panels' numbers, and revived tokens. |
| [one-rate-for-all-hubs](bug-one-rate-for-all-hubs.md) | One rate for all hubs. |
| [own-listener-stays-on-an-old-address](bug-own-listener-stays-on-an-old-address.md) | A machine's own `listen` did not follow its host name. |
| [panel-numbers-move](bug-panel-numbers-move.md) | A panel's button came to cut another camera. |
| [past-productions-stall-the-status](bug-past-productions-stall-the-status.md) | A month of past productions stalled the routers at each status. |
| [policer-of-one-hub](bug-policer-of-one-hub.md) | A policer on the way to one hub was never found. |
| [policer-tests-cost-frames](bug-policer-tests-cost-frames.md) | Finding and testing a policer costs frames (open). |
| [recording-after-midnight](bug-recording-after-midnight.md) | At 59.94, the recording that began at midnight was 6 frames out. |
| [rename-cuts-a-recording](bug-rename-cuts-a-recording.md) | A rename left a hole in a recording. |
| [rename-drops-own-paths](bug-rename-drops-own-paths.md) | A rename dropped a machine's own folder and passphrase file. |
| [replaced-hub-acknowledges-as-it-returns](bug-replaced-hub-acknowledges-as-it-returns.md) | A replaced hub acknowledged as it came back. |
| [replaced-hub-applies-a-file](bug-replaced-hub-applies-a-file.md) | A replaced hub applies a file, which is then dropped. |
| [replaced-hub-calls-a-token-dead](bug-replaced-hub-calls-a-token-dead.md) | A replaced hub said that a live token was dead. |
| [replaced-hub-calls-its-log-whole](bug-replaced-hub-calls-its-log-whole.md) | A replaced hub called a short log whole. |
| [replaced-hub-refuses-a-take-that-aired](bug-replaced-hub-refuses-a-take-that-aired.md) | A replaced hub refused a take that had aired. |
| [replaced-hub-with-a-cascade](bug-replaced-hub-with-a-cascade.md) | A replaced hub that took a cascade never stopped acknowledging. |
| [replaced-key-comes-back](bug-replaced-key-comes-back.md) | An older folder's bundles put a stolen key back. |
| [restore-goes-back](bug-restore-goes-back.md) | A restore put the backup's version in force everywhere. |
| [retry-after-a-dropped-row](bug-retry-after-a-dropped-row.md) | A retry was acknowledged after its row had been dropped. |
| [rigging-day-gets-no-answers](bug-rigging-day-gets-no-answers.md) | Every command was `unknown` on a rigging day. |
| [second-root-secret](bug-second-root-secret.md) | `secrets` draws a second root secret for a founded show. |
| [shaper-sends-late](bug-shaper-sends-late.md) | The shaper sent frames after their time. |
| [socket-closed-for-a-token-that-still-cuts](bug-socket-closed-for-a-token-that-still-cuts.md) | A new production closed the WebSockets of another's operator. |
| [stalled-worker-erases-frames](bug-stalled-worker-erases-frames.md) | A stalled worker erased the others' frames. |
| [start-reports-no-loss](bug-start-reports-no-loss.md) | `start` reported a loss that did not happen. |
| [stated-capacity-is-tried-for-ever](bug-stated-capacity-is-tried-for-ever.md) | A stated capacity was tried again every 2.6 s. |
| [take-refused-as-the-hubs-meet](bug-take-refused-as-the-hubs-meet.md) | A take that had aired was refused as the hubs met. |
| [take-waits-for-dns](bug-take-waits-for-dns.md) | The command line's takes were refused while DNS was silent. |
| [team-reads-a-namesakes-log](bug-team-reads-a-namesakes-log.md) | A team read the log and the incidents of an earlier production of its name. |
| [time-zone-discards-the-log](bug-time-zone-discards-the-log.md) | A time zone made every router discard the as-run log. |
| [twin-legs-differ-in-a-move](bug-twin-legs-differ-in-a-move.md) | Twin receivers' legs differed after a move. |
| [twins-behind-published-ports](bug-twins-behind-published-ports.md) | Twin receivers behind published ports record and hand off nothing. |
| [twins-overrun-their-line](bug-twins-overrun-their-line.md) | Twins sent twice their line's capacity. |
| [twins-refuse-a-sound-level](bug-twins-refuse-a-sound-level.md) | At twin receivers, an output with a hand-off cannot gain a sound level. |
| [apply-mixes-up-sdp-files](bug-apply-mixes-up-sdp-files.md) | An `apply` mixed up SDP files, or ended both twin receivers. |
| [new-twin-takes-a-stray](bug-new-twin-takes-a-stray.md) | A new twin gateway gave the camera to a stray. |
| [stray-after-a-restart-with-two-legs](bug-stray-after-a-restart-with-two-legs.md) | A gateway that restarted in a two-leg camera's pause aired a stray. |
| [new-camera-waits-for-an-old-encoder](bug-new-camera-waits-for-an-old-encoder.md) | A camera that was added again waited for its old encoder. |
| [idle-inserters-legs-never-match](bug-idle-inserters-legs-never-match.md) | The two legs of an idle inserter were never one sender. |
| [witness-answer-ends-a-search](bug-witness-answer-ends-a-search.md) | An answer to the desk's witness ended a search. |
| [slow-lan-turns-the-standby-off](bug-slow-lan-turns-the-standby-off.md) | A LAN of 1.2 ms turned the standby off. |
| [timekeepers-paused-in-turn](bug-timekeepers-paused-in-turn.md) | Two timekeepers that were paused in turn moved the show. |
| [woken-receiver-skips-a-frame](bug-woken-receiver-skips-a-frame.md) | A woken receiver skipped a frame that it was in time for. |
| [stall-is-dated-too-late](bug-stall-is-dated-too-late.md) | A drill dated a stall up to 1 ms too late. |
| [reload-takes-a-signal-for-a-timeout](bug-reload-takes-a-signal-for-a-timeout.md) | `reload` took an interrupted wait for a timeout. |
| [a-borrowed-layer-ends-a-salvo](bug-a-borrowed-layer-ends-a-salvo.md) | A forced file ended a salvo that named nothing which it removed. |
| [a-forced-file-leaves-an-output-frozen](bug-a-forced-file-leaves-an-output-frozen.md) | A forced file left an output on the camera that it had removed. |
| [a-former-follower-keeps-a-broken-salvo](bug-a-former-follower-keeps-a-broken-salvo.md) | A former follower airs a salvo that was called off (open). |
| [a-frame-that-airs-twice](bug-a-frame-that-airs-twice.md) | A cut on the frame of a row that was dated ahead was not logged. |
| [a-gateway-never-follows](bug-a-gateway-never-follows.md) | A gateway never followed to a file with none of its productions. |
| [a-handed-on-log-hid-cuts](bug-a-handed-on-log-hid-cuts.md) | A log that counted as handed on hid cuts. |
| [a-lost-day-passes-for-whole](bug-a-lost-day-passes-for-whole.md) | Two routers that had lost an earlier day vouched for their log. |
| [a-move-with-a-dead-router](bug-a-move-with-a-dead-router.md) | A move beside a dead router costs frames (open). |
| [a-new-huge-page-stops-a-thread](bug-a-new-huge-page-stops-a-thread.md) | A new huge page stopped a thread for two frames. |
| [a-new-production-needs-an-order](bug-a-new-production-needs-an-order.md) | A new production on new routers waited for an order. |
| [a-partial-log-passes-for-whole](bug-a-partial-log-passes-for-whole.md) | A router answered from part of the log as if it were all. |
| [a-plain-apply-drops-a-booking](bug-a-plain-apply-drops-a-booking.md) | A plain apply dropped an acknowledged booking. |
| [a-power-cut-hides-a-gap](bug-a-power-cut-hides-a-gap.md) | A power cut hid the cuts that full disks had dropped. |
| [a-reload-ends-a-child-at-birth](bug-a-reload-ends-a-child-at-birth.md) | A reload ended a node that was just being started. |
| [a-router-asks-from-any-address](bug-a-router-asks-from-any-address.md) | A router asked its peers from an address that it did not bind. |
| [a-save-outlives-its-node](bug-a-save-outlives-its-node.md) | A node crashed when it stopped amid a save. |
| [a-silent-peers-ticks-stall-a-start](bug-a-silent-peers-ticks-stall-a-start.md) | Three routers waited for ever for ticks that only a past life had committed. |
| [a-spares-disk-holds-up-a-start](bug-a-spares-disk-holds-up-a-start.md) | A spare with a rehearsal's store kept a production dark. |
| [a-spares-rehearsal-enters-the-log](bug-a-spares-rehearsal-enters-the-log.md) | A spare's rehearsal entered the real as-run log. |
| [a-stale-drop-ends-an-output](bug-a-stale-drop-ends-an-output.md) | A drop from before a cold start helped to end an output. |
| [a-stale-router-dismisses-a-node](bug-a-stale-router-dismisses-a-node.md) | A router that was one version behind stopped a node that had been added again. |
| [a-start-takes-a-refused-file](bug-a-start-takes-a-refused-file.md) | A start took a file that a reload refuses. |
| [a-test-blames-the-standby](bug-a-test-blames-the-standby.md) | A test blamed the standby for a loss of its own making. |
| [a-trials-desk-puts-the-log-in-doubt](bug-a-trials-desk-puts-the-log-in-doubt.md) | A trial's desk puts a new show's log in doubt (open). |
| [abandoned-nmos-request](bug-abandoned-nmos-request.md) | A twin that was cut off obeyed a request that its client had given up. |
| [added-again-on-a-gone-camera](bug-added-again-on-a-gone-camera.md) | A production that was added again froze on a camera that had gone. |
| [added-again-puts-the-log-in-doubt](bug-added-again-puts-the-log-in-doubt.md) | A production that was added again put its log in doubt. |
| [air-hid-a-second-fault](bug-air-hid-a-second-fault.md) | An output's air hid a second fault, and overstated a first. |
| [aired-cut-on-hung-disks](bug-aired-cut-on-hung-disks.md) | A change that aired left no row. |
| [all-routers-restart](bug-all-routers-restart.md) | One reload could restart all three routers. |
| [an-edit-with-the-upgrade](bug-an-edit-with-the-upgrade.md) | An edit that came with the upgrade dropped the schedule. |
| [an-output-leaves-with-its-bookings](bug-an-output-leaves-with-its-bookings.md) | An output that was renamed off air lost its bookings and lock. |
| [applied-certificate-path](bug-applied-certificate-path.md) | An applied certificate path ended the desk. |
| [applied-recording-folder-is-ignored](bug-applied-recording-folder-is-ignored.md) | `apply` could no longer move a recording. |
| [applied-secrets-path-stops-every-restart](bug-applied-secrets-path-stops-every-restart.md) | Applied secrets path stops every restart. |
| [away-desk-reads-by-old-names](bug-away-desk-reads-by-old-names.md) | A desk that was cut off read a take by the old names. |
| [backlog-at-twice-the-pace](bug-backlog-at-twice-the-pace.md) | A sound that caught up at twice its pace went silent. |
| [backup-does-not-start-at-other-addresses](bug-backup-does-not-start-at-other-addresses.md) | Backup does not start at other addresses. |
| [booking-outlived-its-cancel](bug-booking-outlived-its-cancel.md) | A booking that was stuck in a desk aired after its cancel. |
| [both-twins-led-a-rare-cue](bug-both-twins-led-a-rare-cue.md) | Both twins led a rare cue, and it aired twice. |
| [breakaway-moves-off-air](bug-breakaway-moves-off-air.md) | A breakaway moved to another sound level at a restart. |
| [busy-show-outgrows-the-log](bug-busy-show-outgrows-the-log.md) | One full disk kept a busy show dark after a power cut. |
| [cameras-sent-to-a-dead-router](bug-cameras-sent-to-a-dead-router.md) | A dead router's cameras filled the machine. |
| [cancel-answered-for-another-production](bug-cancel-answered-for-another-production.md) | A cancel got another production's answer. |
| [cancel-behind-a-cold-take](bug-cancel-behind-a-cold-take.md) | A cold take made a timely cancel late. |
| [cancel-behind-a-rundown](bug-cancel-behind-a-rundown.md) | A timely cancel waited behind its operator's rundown. |
| [cancel-timed-by-another-venue](bug-cancel-timed-by-another-venue.md) | A cancel that came in time was refused, because of another venue. |
| [catalogue-moves-to-a-hub-that-is-off](bug-catalogue-moves-to-a-hub-that-is-off.md) | The catalogue moved back to a hub that was off. |
| [check-misses-clashes](bug-check-misses-clashes.md) | `check` passed shows that cannot run. |
| [cleared-preview-airs](bug-cleared-preview-airs.md) | A clear left a preview, and a take aired it. |
| [coarse-stamps-at-twin-gateways](bug-coarse-stamps-at-twin-gateways.md) | Coarse timestamps stuttered at twin gateways. |
| [commands-out-of-order](bug-commands-out-of-order.md) | Commands on one connection ran out of order. |
| [container-ends-before-its-lamps-are-out](bug-container-ends-before-its-lamps-are-out.md) | A gateway's crash in a container left its lamps lit. |
| [continued-volume-passed-over](bug-continued-volume-passed-over.md) | A short log passed for whole after a restart. |
| [copies-draw-away-a-listed-address](bug-copies-draw-away-a-listed-address.md) | Copies of packets drew paths away from a listed address. |
| [copying-ends-too-soon](bug-copying-ends-too-soon.md) | `as_run_copying` was 0 on a disk that lacked the log. |
| [crash-mark-outlives-a-rename](bug-crash-mark-outlives-a-rename.md) | An old crash brings back an old show file after a rename (open). |
| [crashed-gateway-after-a-move](bug-crashed-gateway-after-a-move.md) | A crashed gateway stayed dark after the routers had moved. |
| [crashed-node-cannot-start](bug-crashed-node-cannot-start.md) | A crashed node stayed down on its last good file. |
| [csv-names-read-as-dates](bug-csv-names-read-as-dates.md) | A name such as "7 Jan" was left for a spreadsheet to read as a date. |
| [cue-lost-as-a-twin-gateway-returned](bug-cue-lost-as-a-twin-gateway-returned.md) | A cue was lost as a twin gateway came back. |
| [cue-twice-as-a-delay-grows](bug-cue-twice-as-a-delay-grows.md) | Twin gateways air a cue and a picture twice as a delay grows, until [one-table](one-table.md). |
| [cue-twice-as-pictures-return](bug-cue-twice-as-pictures-return.md) | A cue airs twice if a twin's pictures come back just before a slip, until [one-table](one-table.md). |
| [cue-twice-at-a-slip](bug-cue-twice-at-a-slip.md) | A cue fires twice at a slow camera's slip, if one twin heard it late. |
| [cue-twice-behind-a-backlog](bug-cue-twice-behind-a-backlog.md) | A cue can fire twice if an inserter starts behind a backlog, until [one-table](one-table.md). |
| [cues-fire-twice](bug-cues-fire-twice.md) | Every cue fired twice from twin gateways. |
| [cues-in-odd-packets](bug-cues-in-odd-packets.md) | Two ways to lose a cue that had come. |
| [cues-lost-at-twin-gateways](bug-cues-lost-at-twin-gateways.md) | The second twin dropped every cue. |
| [cues-off-the-pictures-clock](bug-cues-off-the-pictures-clock.md) | Twin gateways lost or doubled a cue that was not on its picture's clock. |
| [cure-for-schedule-ahead](bug-cure-for-schedule-ahead.md) | The cure for `schedule_ahead` lost bookings and the log. |
| [damaged-answer](bug-damaged-answer.md) | A retry could get an answer that memory had damaged. |
| [data-and-field-bits](bug-data-and-field-bits.md) | Data went by its field bits, whatever the picture was. |
| [data-frame-closed-too-soon](bug-data-frame-closed-too-soon.md) | A frame of data was closed before its last packet. |
| [data-legs-after-a-new-twin](bug-data-legs-after-a-new-twin.md) | Cues fired twice after a twin receiver was added on air. |
| [data-offset-ignored](bug-data-offset-ignored.md) | The `offset_ms` of a camera's data had no effect. |
| [data-that-fits-is-dropped](bug-data-that-fits-is-dropped.md) | Data within the limit was dropped whole. |
| [dead-hub-runs-a-second-schedule](bug-dead-hub-runs-a-second-schedule.md) | A hub that came back from a power cut ran a production that had moved. |
| [dead-venue-sheds-other-outputs](bug-dead-venue-sheds-other-outputs.md) | A venue that was cut off took other venues' outputs off air. |
| [deleted-pages-come-back](bug-deleted-pages-come-back.md) | Deleted pages came back with a router that had been away. |
| [desk-prolongs-a-power-cut](bug-desk-prolongs-a-power-cut.md) | A late desk made a power cut last longer, and a late receiver hid its name. |
| [desk-serves-plain-http](bug-desk-serves-plain-http.md) | A desk took tokens by plain HTTP on every address. |
| [desk-that-missed-two-files](bug-desk-that-missed-two-files.md) | A desk that had missed two files booked the other camera. |
| [destinations-that-differ](bug-destinations-that-differ.md) | Destinations that were not sent, sent other packets, or were off and shown on air. |
| [digest-leaves-settings-out](bug-digest-leaves-settings-out.md) | `show_differs` missed offsets, destinations and labels. |
| [diverged-router-answers](bug-diverged-router-answers.md) | A router whose state differed gave a wrong answer. |
| [diverged-router-logs](bug-diverged-router-logs.md) | A router whose state differed logged cuts that never aired. |
| [drills-stall-each-other](bug-drills-stall-each-other.md) | Drills that ran side by side stalled each other. |
| [drop-frame-at-239](bug-drop-frame-at-239.md) | 239.76 counted in drop frame. |
| [earlier-file-wakes-old-stores](bug-earlier-file-wakes-old-stores.md) | An earlier show file woke its old stores. |
| [earlier-nmos-request-undoes-a-later-one](bug-earlier-nmos-request-undoes-a-later-one.md) | An earlier NMOS request undid a later one. |
| [early-frames-froze-twins](bug-early-frames-froze-twins.md) | Twin gateways froze a camera whose frames were numbered early. |
| [edited-addresses-are-dropped-for-good](bug-edited-addresses-are-dropped-for-good.md) | Edited addresses are dropped for good. |
| [exact-take-behind-a-cold-one](bug-exact-take-behind-a-cold-one.md) | An exact take was refused behind a cold one. |
| [export-to-a-full-disk](bug-export-to-a-full-disk.md) | An export to a full disk ended with status 0. |
| [fallback-without-a-receiver](bug-fallback-without-a-receiver.md) | An output fell back because its receiver was away. |
| [fallbacks-that-chose-wrongly](bug-fallbacks-that-chose-wrongly.md) | Fallbacks that chose wrongly. |
| [false-change-of-rate](bug-false-change-of-rate.md) | Loss on one of two legs silenced a sound. |
| [fast-router-stops-twins](bug-fast-router-stops-twins.md) | One router's fast clock stopped both twin gateways. |
| [fetches-from-a-late-gateway](bug-fetches-from-a-late-gateway.md) | Routers kept fetching frames that a late gateway had not sent. |
| [first-clock-to-boot-sets-the-time](bug-first-clock-to-boot-sets-the-time.md) | The first router to boot gave the show its wrong time. |
| [first-router-to-drop-a-production](bug-first-router-to-drop-a-production.md) | The first router to drop a production vouched for all time. |
| [flood-closes-an-operators-connection](bug-flood-closes-an-operators-connection.md) | A flood of connections pushed out an operator's. |
| [floods-of-commands](bug-floods-of-commands.md) | One operator, within every limit, took every production off air. |
| [followed-mix-removed-on-air](bug-followed-mix-removed-on-air.md) | A reload removed a mix that was on air. |
| [followed-sound-is-no-use](bug-followed-sound-is-no-use.md) | A file took away a sound that a level followed. |
| [follower-kept-old-leaders-bookings](bug-follower-kept-old-leaders-bookings.md) | A follower with a new leader aired the old one's bookings. |
| [follower-left-behind](bug-follower-left-behind.md) | A follower stayed on the wrong camera. |
| [forced-away-booking-comes-back](bug-forced-away-booking-comes-back.md) | A booking that a forced file had ended came back. |
| [forced-move-back-revives-a-booking](bug-forced-move-back-revives-a-booking.md) | A cancelled booking aired after a forced move back. |
| [forced-move-hides-its-loss](bug-forced-move-hides-its-loss.md) | A forced move lost more than its dry run said. |
| [forced-off-hub-acknowledges](bug-forced-off-hub-acknowledges.md) | A hub that had been forced off went on acknowledging. |
| [free-camera-and-its-early-leg](bug-free-camera-and-its-early-leg.md) | A free camera repeated two frames when its early leg failed. |
| [free-sound-after-a-new-time](bug-free-sound-after-a-new-time.md) | Free-running sound stayed silent after show time went back. |
| [fuzzer-forbids-what-any-node-may-send](bug-fuzzer-forbids-what-any-node-may-send.md) | The fuzzer of control packets forbade three topics that any node may send. |
| [gateway-table-loses-connections](bug-gateway-table-loses-connections.md) | A gateway's table lost the venue's NMOS connections. |
| [gateway-takes-a-removed-twins-connection](bug-gateway-takes-a-removed-twins-connection.md) | A restarted gateway took a removed twin's NMOS connection. |
| [go-of-another-matrix](bug-go-of-another-matrix.md) | A go cut without its crosspoint of another matrix. |
| [green-lamp-on-anothers-preview](bug-green-lamp-on-anothers-preview.md) | The green lamp showed one camera, and the take aired another. |
| [group-readable-tokens](bug-group-readable-tokens.md) | A store that its group could read lost its tokens and withdrawals. |
| [grown-route-leaves-two-routers](bug-grown-route-leaves-two-routers.md) | A route that grew for good left a production on two routers. |
| [hand-off-channels-and-rgb](bug-hand-off-channels-and-rgb.md) | The hand-off's larger sounds could not be joined, and its RGB was pale. |
| [hand-off-dark-when-its-twin-dies](bug-hand-off-dark-when-its-twin-dies.md) | The hand-off waited ten seconds for a dead twin's leg. |
| [hand-off-drops-its-first-caller](bug-hand-off-drops-its-first-caller.md) | A waiting hand-off dropped its first caller after an outage. |
| [hand-off-garbles-sixteen-channels](bug-hand-off-garbles-sixteen-channels.md) | The hand-off garbled a loud level of 16 channels. |
| [hand-off-misjudges-a-quiet-ffmpeg](bug-hand-off-misjudges-a-quiet-ffmpeg.md) | The hand-off hung up when its ffmpeg stalled, and waited for a twin that died as it started. |
| [hand-off](bug-hand-off.md) | Six faults of the SRT hand-off. |
| [held-on-a-copy-that-cannot-work](bug-held-on-a-copy-that-cannot-work.md) | A crashed node was held on a copy that could not work. |
| [held-up-by-another-layer](bug-held-up-by-another-layer.md) | A held-up command gave way to one that it would not have undone. |
| [held-up-by-the-wrong-press](bug-held-up-by-the-wrong-press.md) | A held-up command was compared with the wrong press. |
| [held-up-commands](bug-held-up-commands.md) | Commands that were held up undid newer ones. |
| [hidden-operator](bug-hidden-operator.md) | A search told that a hidden operator exists. |
| [history-of-a-hidden-receiver](bug-history-of-a-hidden-receiver.md) | `/v1/history` showed a receiver that the token may not see. |
| [holder-awaited-wrongly](bug-holder-awaited-wrongly.md) | A gateway waited for the wrong encoder. |
| [hole-beside-a-silent-leg](bug-hole-beside-a-silent-leg.md) | A hole beside a silent leg cost the next frame too. |
| [hung-disk-keeps-a-router-out](bug-hung-disk-keeps-a-router-out.md) | One full, hung or slow disk kept every other router from rejoining. |
| [hung-disk-raises-no-alarm](bug-hung-disk-raises-no-alarm.md) | A disk that hung raised no alarm. |
| [hung-recorder-holds-its-receiver](bug-hung-recorder-holds-its-receiver.md) | A hung recording disk took a receiver's outputs off air. |
| [hung-recorder-holds-new-sidecars](bug-hung-recorder-holds-new-sidecars.md) | A recording that was moved off a hung disk never began. |
| [idle-hung-disk-raises-no-alarm](bug-idle-hung-disk-raises-no-alarm.md) | A hung disk raised no alarm while nobody cut. |
| [incidents-after-a-new-time](bug-incidents-after-a-new-time.md) | Incidents were false after the show's time was corrected. |
| [incidents-that-mislead](bug-incidents-that-mislead.md) | Five ways in which the list of incidents misled. |
| [jitter-amid-cuts](bug-jitter-amid-cuts.md) | A burst of jitter amid cold cuts cost frames. |
| [jitter-taken-for-a-queue](bug-jitter-taken-for-a-queue.md) | A budget that dropped the only copy, on a guess. |
| [join-takes-a-file-that-its-key-did-not-sign](bug-join-takes-a-file-that-its-key-did-not-sign.md) | Join takes a file that its key did not sign. |
| [joined-gateway-inherits-nothing](bug-joined-gateway-inherits-nothing.md) | A new gateway that had joined inherited no NMOS connections. |
| [junk-counted-as-a-copy](bug-junk-counted-as-a-copy.md) | Junk that was counted as a copy. |
| [lamp-between-two-desks](bug-lamp-between-two-desks.md) | A lamp blinked between two desks of different productions. |
| [large-save-on-a-full-disk](bug-large-save-on-a-full-disk.md) | A full disk failed any save of over 1 MiB. |
| [last-cuts-leave-the-log](bug-last-cuts-leave-the-log.md) | The last cuts before a stop were only in memory. |
| [last-good-file-cannot-start](bug-last-good-file-cannot-start.md) | The last good file could not start a node. |
| [last-row-after-a-move](bug-last-row-after-a-move.md) | After a move, the log's last row named a camera that was not on air. |
| [last-shows-bundle-opens-the-next](bug-last-shows-bundle-opens-the-next.md) | Last shows bundle opens the next. |
| [late-leg-is-not-waited-for-after-its-own-loss](bug-late-leg-is-not-waited-for-after-its-own-loss.md) | A late leg was not waited for just after a loss of its own. |
| [late-leg-mends-no-cue](bug-late-leg-mends-no-cue.md) | A second leg that was over a period behind mended no cue. |
| [late-save-of-a-page](bug-late-save-of-a-page.md) | A late save replaced a newer one. |
| [late-slip](bug-late-slip.md) | A free camera drifted more than a period from its frames. |
| [late-twin-spoils-a-recording](bug-late-twin-spoils-a-recording.md) | A late twin spoiled recordings and hand-offs. |
| [legs-after-an-encoder-restart](bug-legs-after-an-encoder-restart.md) | After an encoder's restart the second leg mended nothing. |
| [linked-folder-loses-its-stores](bug-linked-folder-loses-its-stores.md) | A link to the show's folder was pointed elsewhere, and the schedule went in silence. |
| [linked-show-file-loses-its-stores](bug-linked-show-file-loses-its-stores.md) | A linked or renamed show file lost the guard on its stores. |
| [log-after-a-wind-back](bug-log-after-a-wind-back.md) | The log lost cuts after a wind-back. |
| [log-misses-moved-channels](bug-log-misses-moved-channels.md) | The log missed `channels` that moved to another level. |
| [log-names-a-silent-sound](bug-log-names-a-silent-sound.md) | The log named a sound that aired as silence. |
| [log-of-a-production-added-again](bug-log-of-a-production-added-again.md) | A move left behind the log of a production that was added again. |
| [log-on-a-hung-disk](bug-log-on-a-hung-disk.md) | A log on a hung disk stopped pictures and reloads. |
| [log-without-a-reader](bug-log-without-a-reader.md) | A log that had lost its reader ended the show. |
| [long-messages-on-lossy-links](bug-long-messages-on-lossy-links.md) | A long message needed every fragment at the first try. |
| [long-patience](bug-long-patience.md) | A patience of over 30 s was not kept. |
| [long-trailer](bug-long-trailer.md) | A long trailer ended any node. |
| [lost-disks-end-a-doubt](bug-lost-disks-end-a-doubt.md) | After an order, the log passed for whole once the old routers were empty, restored or removed. |
| [mends-of-held-up-commands](bug-mends-of-held-up-commands.md) | The mends for held-up commands had holes, and made new bugs. |
| [move-after-the-upgrade](bug-move-after-the-upgrade.md) | A move just after the upgrade threw a schedule away. |
| [move-blames-a-dead-router](bug-move-blames-a-dead-router.md) | A plain move raised an alarm about a dead router. |
| [move-ends-before-its-log](bug-move-ends-before-its-log.md) | A move ended before its log was copied. |
| [move-in-a-power-cut](bug-move-in-a-power-cut.md) | A move that was on disk at a power cut dropped cuts, bookings and locks. |
| [moved-name-drops-a-connection](bug-moved-name-drops-a-connection.md) | A host name's new address dropped an NMOS connection. |
| [moving-back-wakes-a-schedule](bug-moving-back-wakes-a-schedule.md) | A production that moved back woke its old schedule. |
| [names-swapped-under-a-command](bug-names-swapped-under-a-command.md) | A command that crossed a swap of names cut the other camera. |
| [narrow-token-learns-names](bug-narrow-token-learns-names.md) | A narrow token could tell which hidden names exist. |
| [needless-doubts-of-the-log](bug-needless-doubts-of-the-log.md) | Exports were refused for cuts that could not be missing. |
| [needless-orders](bug-needless-orders.md) | A late unlock, or an old backup, makes a start wait for an order. It is open. |
| [new-desks-and-new-routers](bug-new-desks-and-new-routers.md) | New routers and new desks passed a moved production's log for whole. |
| [new-disk-rewrites-an-old-cut](bug-new-disk-rewrites-an-old-cut.md) | A new disk rewrote an old cut with today's sound. |
| [new-folder-lost-with-the-power](bug-new-folder-lost-with-the-power.md) | A new store's folder could be lost with the power. |
| [new-keeper-vouches-for-incidents](bug-new-keeper-vouches-for-incidents.md) | A keeper on a new disk vouched for the list of incidents. |
| [new-rate-repeats-cuts](bug-new-rate-repeats-cuts.md) | A lower rate with a longer delay made cuts again. |
| [new-routers-vouch-for-a-log](bug-new-routers-vouch-for-a-log.md) | New routers vouched for a log that they never had. |
| [new-ssrc-at-another-rate](bug-new-ssrc-at-another-rate.md) | A free sound that changes rate under a new SSRC airs at the wrong pitch. |
| [new-ssrc-silences-a-free-sound](bug-new-ssrc-silences-a-free-sound.md) | A new SSRC silenced a free sound for half a second. |
| [new-stores-path-empties-every-router](bug-new-stores-path-empties-every-router.md) | New stores path empties every router. |
| [next-shows-log-is-never-whole](bug-next-shows-log-is-never-whole.md) | Next shows log is never whole. |
| [night-told-as-a-power-cut](bug-night-told-as-a-power-cut.md) | A night with the show off was told as a power cut. |
| [nmos-accepted-and-dark](bug-nmos-accepted-and-dark.md) | NMOS accepted connections that could not work. |
| [nmos-activation-on-a-full-disk](bug-nmos-activation-on-a-full-disk.md) | An NMOS activation that a full disk dropped was made at a restart. |
| [nmos-booking-costs-a-connection](bug-nmos-booking-costs-a-connection.md) | A scheduled activation that was cancelled or refused cost twins a connection. |
| [nmos-connections-lost-at-a-reload](bug-nmos-connections-lost-at-a-reload.md) | A reload lost NMOS connections that it should have kept. |
| [nmos-damaged-entry](bug-nmos-damaged-entry.md) | A damaged byte lost its own entry's connection. |
| [nmos-half-rate](bug-nmos-half-rate.md) | NMOS refused a half-rate camera's own SDP file. |
| [nmos-missed-activations](bug-nmos-missed-activations.md) | Two NMOS activations that were missed refused each other. |
| [nmos-read-error](bug-nmos-read-error.md) | Two seconds of read errors lost the NMOS connections. |
| [nmos-record](bug-nmos-record.md) | Scheduled activations were not saved, and one bad byte lost every connection. |
| [nmos-registry-restart](bug-nmos-registry-restart.md) | A connection just after a registry's restart kept a node's devices out of it. |
| [nmos-takes-an-srt-address](bug-nmos-takes-an-srt-address.md) | NMOS connected an input to an SRT camera's address. |
| [nmos-twins-undo-each-other](bug-nmos-twins-undo-each-other.md) | Twin receivers undid each other's NMOS connections, or parted for good. |
| [nmos-two-receivers-one-address](bug-nmos-two-receivers-one-address.md) | NMOS could give two receivers one address. |
| [no-withdrawal-at-some-desks](bug-no-withdrawal-at-some-desks.md) | No token could be listed or withdrawn at some desks. |
| [nodes-judge-a-removal-apart](bug-nodes-judge-a-removal-apart.md) | Nodes gave different verdicts on a file that drops a camera. |
| [numbering-again-was-overtaken](bug-numbering-again-was-overtaken.md) | A sender that numbered from 1 again was refused for 65 s. |
| [numbers-from-a-fast-host](bug-numbers-from-a-fast-host.md) | A fast host clock made a desk's later commands look old. |
| [numbers-from-a-guessed-time](bug-numbers-from-a-guessed-time.md) | A desk kept the numbers of a wrong clock that had booted first. |
| [odd-router-spoils-leases](bug-odd-router-spoils-leases.md) | One router's leases froze outputs that the other two were sending. |
| [odd-router-stops-takes](bug-odd-router-stops-takes.md) | One router on another delay stopped every take. |
| [off-air-after-a-partition](bug-off-air-after-a-partition.md) | An output read OFF AIR just after a partition. |
| [off-air-over-one-route](bug-off-air-over-one-route.md) | An output read as wholly off air if one destination had no route at a start. |
| [old-file-stands-in-for-an-order](bug-old-file-stands-in-for-an-order.md) | One router on the old file let new layers drop a booking. |
| [old-hub-outranks-the-show](bug-old-hub-outranks-the-show.md) | Snapshots of a hub that had been left outranked the running show. |
| [old-page-is-unmarked](bug-old-page-is-unmarked.md) | A saved page was read as its old self, with no mark. |
| [old-passphrase-gets-in](bug-old-passphrase-gets-in.md) | An SRT listener let in its old passphrase, or none. |
| [older-command-wins](bug-older-command-wins.md) | A sender's older command undid its newer one. |
| [older-copy-of-a-store](bug-older-copy-of-a-store.md) | An older copy of a store took its place in silence. |
| [older-preview-undid-only-own](bug-older-preview-undid-only-own.md) | An older preview undid its sender's newer one. |
| [older-take-after-a-cold-start](bug-older-take-after-a-cold-start.md) | A sender's older take aired after a cold start. |
| [one-clock-moves-the-show](bug-one-clock-moves-the-show.md) | One machine's clock moved the whole show. |
| [a-paused-timekeeper-moves-the-show](bug-a-paused-timekeeper-moves-the-show.md) | A pause of one timekeeper's crystal moved the whole show, and a lock on slow paths claimed too much. |
| [on-air-with-nothing-leaving](bug-on-air-with-nothing-leaving.md) | `air` said on air with nothing leaving, and off air with nothing lost. |
| [incidents-invent-outages](bug-incidents-invent-outages.md) | Incidents told of outages that had cost no frame. |
| [log-is-sure-of-what-it-cannot-know](bug-log-is-sure-of-what-it-cannot-know.md) | The log was sure whether a booking had aired, and when a removed level stopped. |
| [one-destination-off](bug-one-destination-off.md) | An output read as on air with one of its destinations off. |
| [one-host-through-a-production](bug-one-host-through-a-production.md) | One wrong host moved the show by way of its hub's production. |
| [one-number-in-two-productions](bug-one-number-in-two-productions.md) | Two commands under one number are both obeyed, in two productions. |
| [one-old-disk](bug-one-old-disk.md) | One old disk wiped out a show, or put two routers off air. |
| [one-order-began-two-eras](bug-one-order-began-two-eras.md) | One order began two eras, and the log stayed in doubt. |
| [one-routers-restart-applies-a-draft](bug-one-routers-restart-applies-a-draft.md) | One routers restart applies a draft. |
| [one-silent-level](bug-one-silent-level.md) | One silent sound level of several shows only on its meter (open). |
| [one-slow-path-refuses-takes](bug-one-slow-path-refuses-takes.md) | One slow path of two had every take refused. |
| [one-snapshot-loses-a-new-desks-takes](bug-one-snapshot-loses-a-new-desks-takes.md) | A start on two did not ask a desk that had been added since its disks. |
| [open-bugs](open-bugs.md) | Each known issue, and the test that shows it. |
| [order-after-a-desks-stall](bug-order-after-a-desks-stall.md) | After a desk's stall, a sender's older command landed on its newer one. |
| [order-on-clocks-behind-muddles-the-log](bug-order-on-clocks-behind-muddles-the-log.md) | An order on clocks that were behind muddled the log. |
| [order-to-start](bug-order-to-start.md) | An order to start could be lost, and was dated before it was given. |
| [other-stores-at-the-upgrade](bug-other-stores-at-the-upgrade.md) | A new `stores` at the upgrade started every production afresh. |
| [output-by-the-wrong-network](bug-output-by-the-wrong-network.md) | A multicast output left by the wrong network, and read as live. |
| [output-outlives-its-removal](bug-output-outlives-its-removal.md) | An output outlived its removal while a router was down. |
| [output-that-came-back](bug-output-that-came-back.md) | An output that came back had no bookings in the log, or stayed dark. |
| [outputs-stay-shed](bug-outputs-stay-shed.md) | Outputs stayed shed after their machine had recovered. |
| [own-bind-is-lost-when-workers-change](bug-own-bind-is-lost-when-workers-change.md) | Own bind is lost when workers change. |
| [own-recording-folder-is-ignored](bug-own-recording-folder-is-ignored.md) | Own recording folder is ignored. |
| [own-setting-raises-an-alarm-for-good](bug-own-setting-raises-an-alarm-for-good.md) | Own setting raises an alarm for good. |
| [page-answers-grew](bug-page-answers-grew.md) | Answers about pages gained fields that nobody had asked for. |
| [page-edits-stop-takes](bug-page-edits-stop-takes.md) | A viewer's page edits held up every take. |
| [pages-vanish-with-file-modes](bug-pages-vanish-with-file-modes.md) | Pages vanished from a store whose file modes had changed. |
| [panel-test-hung](bug-panel-test-hung.md) | A test of panels checked a cut before it aired, and the next one tried for ever. |
| [panels-miss-a-cut](bug-panels-miss-a-cut.md) | Panels missed a cut that aired ahead of a cold connect. |
| [panels-told-wrong](bug-panels-told-wrong.md) | Panels were told too little, or something wrong. |
| [past-productions-log-stays-behind](bug-past-productions-log-stays-behind.md) | A past production's log was lost in a move. |
| [paused-node-keeps-a-refusal](bug-paused-node-keeps-a-refusal.md) | A node that was paused over two reloads keeps a false `show_refused` (open). |
| [picture-waits-for-an-sdp-file](bug-picture-waits-for-an-sdp-file.md) | Outputs stopped while the disk of their SDP files hung. |
| [playout-stamps-in-a-glide](bug-playout-stamps-in-a-glide.md) | Sound with stamps of playout was broken while a delay glided. |
| [power-cut-joined-to-others](bug-power-cut-joined-to-others.md) | A power cut was joined to a twin that stayed down, or to the next power cut. |
| [power-cut-told-as-half](bug-power-cut-told-as-half.md) | A power cut's cost was half of the loss, or nothing. |
| [power-cut-told-as-nothing](bug-power-cut-told-as-nothing.md) | A power cut was told as "nothing on air, 1 s". |
| [power-cut-undoes-an-orderly-stop](bug-power-cut-undoes-an-orderly-stop.md) | A power cut just after an orderly stop made it a crash. |
| [preview-stuck-after-a-wind-back](bug-preview-stuck-after-a-wind-back.md) | A preview was stuck after a wind-back. |
| [preview-take-at-a-long-delay](bug-preview-take-at-a-long-delay.md) | With a delay over a second, a take of a fresh preview was refused. |
| [printed-steps-for-another-show-fail](bug-printed-steps-for-another-show-fail.md) | Printed steps for another show fail. |
| [protect-shared-by-address](bug-protect-shared-by-address.md) | A panel cut another's protected output. |
| [read-error-passed-for-damage](bug-read-error-passed-for-damage.md) | One read error set a sound store aside. |
| [read-only-receiver-writes-no-sdp](bug-read-only-receiver-writes-no-sdp.md) | A receiver in a read-only folder wrote no SDP files. |
| [receiver-and-another-time](bug-receiver-and-another-time.md) | Two ways in which another time upset a receiver's budget. |
| [recording-ends-with-another-camera](bug-recording-ends-with-another-camera.md) | A removed recording ended with another camera's pictures. |
| [refiling-drops-part-of-a-salvo](bug-refiling-drops-part-of-a-salvo.md) | An order under `schedule_ahead` deleted cuts from every log. |
| [refreshed-copy-passes-for-an-edit](bug-refreshed-copy-passes-for-an-edit.md) | A copy that was only refreshed passed for an edit. |
| [registrys-long-trailer](bug-registrys-long-trailer.md) | One answer from the NMOS registry ended the receiver. |
| [rehearsal-test-fails-now-and-then](bug-rehearsal-test-fails-now-and-then.md) | The rehearsal's test failed now and then. |
| [reload-drops-an-outputs-bookings](bug-reload-drops-an-outputs-bookings.md) | A reload removed an output with its bookings and lock. |
| [reload-on-a-bad-disk](bug-reload-on-a-bad-disk.md) | A power cut undid a reload on a full disk, and a hung disk held one up. |
| [reload-says-yes-and-applies-nothing](bug-reload-says-yes-and-applies-nothing.md) | Reload says yes and applies nothing. |
| [reload-spoils-a-booking](bug-reload-spoils-a-booking.md) | An allowed reload spoiled a booking, a breakaway or a twin. |
| [removal-drops-a-take](bug-removal-drops-a-take.md) | Removing an output dropped its acknowledged takes. |
| [removed-hub-acknowledges-at-a-boot](bug-removed-hub-acknowledges-at-a-boot.md) | A removed hub acknowledged takes at each boot. |
| [removed-node-returns-at-a-boot](bug-removed-node-returns-at-a-boot.md) | A removed receiver sent again after a reboot. |
| [rename-drops-locks](bug-rename-drops-locks.md) | A renamed production lost its locks with no order. |
| [renamed-gateway-starts-as-another](bug-renamed-gateway-starts-as-another.md) | A renamed gateway came back as another venue. |
| [renamed-venues-receiver](bug-renamed-venues-receiver.md) | A renamed venue's receiver could not come back. |
| [reports-lost-with-their-node](bug-reports-lost-with-their-node.md) | Incidents were lost with a node that was cut off, or with the keepers' role. |
| [reset-brings-a-withdrawn-token-back](bug-reset-brings-a-withdrawn-token-back.md) | Reset brings a withdrawn token back. |
| [reset-with-fewer-routers](bug-reset-with-fewer-routers.md) | `reset` failed if the next show had fewer routers. |
| [restart-after-a-lost-hub](bug-restart-after-a-lost-hub.md) | With a hub lost, a second router's restart needs an order. |
| [restart-of-a-router-brings-back-an-old-still](bug-restart-of-a-router-brings-back-an-old-still.md) | Restart of a router brings back an old still. |
| [restart-waives-what-is-on-air](bug-restart-waives-what-is-on-air.md) | `apply --restart` took away the camera on air. |
| [restart-with-new-stores](bug-restart-with-new-stores.md) | `apply --restart` with new `stores` still emptied every router. |
| [restarted-desk-forgets-its-files](bug-restarted-desk-forgets-its-files.md) | A restarted desk could not read a retry by the file of its first try. |
| [restored-stores-report-a-stop](bug-restored-stores-report-a-stop.md) | Restored stores reported a stop that never was. |
| [retired-secret-returns](bug-retired-secret-returns.md) | A retired secret came back. |
| [retries-answered-wrongly](bug-retries-answered-wrongly.md) | Retries and reused numbers got the wrong answer. |
| [retry-after-a-removal](bug-retry-after-a-removal.md) | A retry got `unknown` once its camera had been removed. |
| [retry-at-a-restarted-desk](bug-retry-at-a-restarted-desk.md) | A retry of a take that had aired got 400 from a restarted desk. |
| [retry-by-milliseconds-after-a-new-rate](bug-retry-by-milliseconds-after-a-new-rate.md) | A retry that was dated by `pressed_ms` was `unknown` after a new rate. |
| [retry-on-a-new-socket](bug-retry-on-a-new-socket.md) | A retry on a new socket undid a newer lock. |
| [returning-hub-holds-up-a-start](bug-returning-hub-holds-up-a-start.md) | A hub that ran its old schedule for seconds makes the next cold start wait for an order (open). |
| [returning-hub-never-follows](bug-returning-hub-never-follows.md) | A hub that returned never followed a move to newly added routers. |
| [returning-routers-stop](bug-returning-routers-stop.md) | Routers that a file added again stopped at every start. |
| [reused-number-is-unknown](bug-reused-number-is-unknown.md) | A reused number was `unknown` after any new file. |
| [router-on-a-new-disk-goes-to-its-old-address](bug-router-on-a-new-disk-goes-to-its-old-address.md) | Router on a new disk goes to its old address. |
| [router-on-another-rate](bug-router-on-another-rate.md) | A router on another rate stopped all takes, and forged the log. |
| [router-that-never-ran](bug-router-that-never-ran.md) | A router that never ran could not be taken out. |
| [router-under-a-desks-name](bug-router-under-a-desks-name.md) | A router that took a removed desk's name got no bundle. |
| [rtp-in-loses-too-much](bug-rtp-in-loses-too-much.md) | Four ways in which a gateway lost what it had. |
| [rundown-held-up-a-take](bug-rundown-held-up-a-take.md) | A rundown held up its operator's live take of another output. |
| [salvo-that-cannot-fire](bug-salvo-that-cannot-fire.md) | A salvo passed `check`, and could never be fired. |
| [saved-pages-lost](bug-saved-pages-lost.md) | Saved pages were lost. |
| [schedules-vanish-and-return](bug-schedules-vanish-and-return.md) | A schedule vanished with no word, or an old one came back. |
| [searched-tiles-moved](bug-searched-tiles-moved.md) | The tiles of a search moved unguarded. |
| [searches-miss-cuts](bug-searches-miss-cuts.md) | Searches of the log that missed cuts. |
| [second-engineer-cannot-start-another-show](bug-second-engineer-cannot-start-another-show.md) | Second engineer cannot start another show. |
| [second-leg-alone-is-deaf](bug-second-leg-alone-is-deaf.md) | Switching off a first leg by NMOS took a camera off air. |
| [second-move-in-a-day](bug-second-move-in-a-day.md) | A production's second move in a day left cuts out in silence. |
| [second-reload-of-up](bug-second-reload-of-up.md) | A second reload of `up` was never answered. |
| [second-timestamp-in-a-frame](bug-second-timestamp-in-a-frame.md) | Data was lost if its frame already had some. |
| [secrets-folder-moves](bug-secrets-folder-moves.md) | Withdrawals did nothing after the secrets folder moved. |
| [sender-off-shown-on-air](bug-sender-off-shown-on-air.md) | An output whose sender was switched off showed as on air. |
| [shared-green-lamps-stay-dark](bug-shared-green-lamps-stay-dark.md) | Green lamps that two desks share stay dark while a production is down. |
| [show-file-in-chunks](bug-show-file-in-chunks.md) | A large show file could not be posted in chunks. |
| [shuffle-test-lost-its-place](bug-shuffle-test-lost-its-place.md) | The test of shuffles lost its place after one missing frame. |
| [silent-camera-raises-no-alarm](bug-silent-camera-raises-no-alarm.md) | A cut to a camera with no sound raised no alarm. |
| [slate-waits-for-the-others](bug-slate-waits-for-the-others.md) | The slate on air waited for all the others. |
| [slates-delay-a-start](bug-slates-delay-a-start.md) | Slates that were not on air kept a restart dark. |
| [sleeping-cores](bug-sleeping-cores.md) | Idle cores woke late, and failed live tests. |
| [slip-after-a-passing-delay](bug-slip-after-a-passing-delay.md) | A delay that had passed moved a healthy camera 3 s later. |
| [slips-that-passed](bug-slips-that-passed.md) | Empty options and impossible times passed for valid. |
| [slot-read-before-the-log](bug-slot-read-before-the-log.md) | A router read a slot from before its log. |
| [slots-of-a-returning-router](bug-slots-of-a-returning-router.md) | Nobody gave up the slots of a router that had just returned. |
| [slow-router-at-a-wide-port](bug-slow-router-at-a-wide-port.md) | A slow router cost a rare frame at a port for ten copies. |
| [slow-router-three-causes](bug-slow-router-three-causes.md) | A slow router cost a frame or two, in three ways. |
| [slower-rate-split-a-salvo](bug-slower-rate-split-a-salvo.md) | A slower frame rate split a booked salvo. |
| [small-jump-at-twin-gateways](bug-small-jump-at-twin-gateways.md) | A small jump in the timestamps leaves a camera off its instants for 3 s at twin gateways. Its mend was undone. |
| [sound-flaps-in-a-reload](bug-sound-flaps-in-a-reload.md) | A level flips between two sounds during a reload (open). |
| [spares-speak-for-a-refused-file](bug-spares-speak-for-a-refused-file.md) | Once spares ran a refused file, one crash took a production dark. |
| [start-behind-a-desk](bug-start-behind-a-desk.md) | A start on rolled-back disks lost acknowledged commands. |
| [start-behind-a-queue](bug-start-behind-a-queue.md) | A node that started behind a queue locked on a wrong time. |
| [step-2-after-step-3](bug-step-2-after-step-3.md) | A reload took the bundle of step 2 after step 3. |
| [still-named-two-ways-kills-every-router](bug-still-named-two-ways-kills-every-router.md) | Still named two ways kills every router. |
| [still-names](bug-still-names.md) | A still's name could have a + or a control character. |
| [stray-encoder-airs](bug-stray-encoder-airs.md) | A stray encoder aired as the camera. |
| [sudo-takes-the-bundles](bug-sudo-takes-the-bundles.md) | Bundles that root wrote could not be read by their nodes. |
| [switched-off-stream-keeps-its-address](bug-switched-off-stream-keeps-its-address.md) | A switched-off stream keeps its show file's address from other receivers. |
| [take-crosses-a-removal](bug-take-crosses-a-removal.md) | A take crossed the reload that removed its camera (partly open). |
| [takes-at-a-slow-rate](bug-takes-at-a-slow-rate.md) | At 1 and 2 frames a second, dated takes were refused as too late. |
| [tally-in-doubt](bug-tally-in-doubt.md) | Tally was wrong while a production was not heard. |
| [tally-late-under-a-rundown](bug-tally-late-under-a-rundown.md) | Under a long rundown, a camera was on air before its lamp was red. |
| [tap-on-a-replaced-button](bug-tap-on-a-replaced-button.md) | A test of the console tapped a button that had just been replaced. |
| [tests-that-were-eased](bug-tests-that-were-eased.md) | Tests that were eased after they failed. |
| [the-manual-disagreed-with-itself](bug-the-manual-disagreed-with-itself.md) | The manual disagreed with itself. |
| [thin-copies-lose-frames](bug-thin-copies-lose-frames.md) | Thin copies lost frames to slow routers. |
| [thin-parity](bug-thin-parity.md) | Parity that was too thin for long runs of loss. |
| [third-router-logs-its-own-sound](bug-third-router-logs-its-own-sound.md) | The third router logged a sound that never aired. |
| [three-reports-that-are-no-bugs](three-reports-that-are-no-bugs.md) | Three reports that no change would mend. |
| [token-keeps-an-edited-right](bug-token-keeps-an-edited-right.md) | A token kept a right that was edited out. |
| [tokens-lost-with-the-secret](bug-tokens-lost-with-the-secret.md) | Tokens were lost when the secrets were replaced off air. |
| [tokens-that-should-not-work](bug-tokens-that-should-not-work.md) | Tokens that worked when they should not. |
| [twin-cadence-added-up-its-rounding](bug-twin-cadence-added-up-its-rounding.md) | Twin gateways aired cues twice, and pictures at wrong instants. |
| [twin-receivers-ranked-wrongly](bug-twin-receivers-ranked-wrongly.md) | A silent twin receiver outranked one with picture and sound. |
| [twin-revives-an-ended-connection](bug-twin-revives-an-ended-connection.md) | A returning twin brought back a connection that a file had ended. |
| [twins-dropped-cues-after-a-jump](bug-twins-dropped-cues-after-a-jump.md) | Twin gateways dropped every cue for 3 s after a jump in the timestamps. |
| [twins-number-destinations-apart](bug-twins-number-destinations-apart.md) | A replaced twin names its SDP files and NMOS senders otherwise (open). |
| [two-bad-disks](bug-two-bad-disks.md) | Two disks that were damaged or rolled back started with no word. |
| [two-desks-fight-over-a-lamp](bug-two-desks-fight-over-a-lamp.md) | Two desks fought over the lamp of a camera on air. |
| [two-old-day-files-pass-for-whole](bug-two-old-day-files-pass-for-whole.md) | Two old day files passed for a whole log. |
| [two-path-cuts-told-as-one](bug-two-path-cuts-told-as-one.md) | Two cuts of paths were one incident. |
| [two-power-cuts-cost-twice](bug-two-power-cuts-cost-twice.md) | Two power cuts 3 s apart were told with overlapping times. |
| [two-sound-logs-were-refused](bug-two-sound-logs-were-refused.md) | Exports were refused though two sound routers had every cut. |
| [two-tabs-edit-one-page](bug-two-tabs-edit-one-page.md) | Two tabs that edited one page lost an edit. |
| [uncounted-refusals](bug-uncounted-refusals.md) | Two refusals at a limit were not counted. |
| [uneven-sound-starts-late](bug-uneven-sound-starts-late.md) | A sound in uneven bursts was silent for its first seconds. |
| [unfit-sound-stops-a-fallback](bug-unfit-sound-stops-a-fallback.md) | A sound that did not fit its level stopped the picture's fallback. |
| [unheard-tally-slows-a-restart](bug-unheard-tally-slows-a-restart.md) | Tally that nobody hears slows an encoder's restart (open). |
| [unknown-for-ever](bug-unknown-for-ever.md) | After an outage of over 8 s, a busy client got `unknown` for ever. |
| [unlike-twin-legs](bug-unlike-twin-legs.md) | Twin receivers can send unlike legs (open). |
| [unreadable-batch](bug-unreadable-batch.md) | One router's unreadable batch stopped all three. |
| [unrelated-apply-puts-routers-on-their-old-stores](bug-unrelated-apply-puts-routers-on-their-old-stores.md) | Unrelated apply puts routers on their old stores. |
| [unsynced-page-is-confirmed](bug-unsynced-page-is-confirmed.md) | A page that was on no disk was confirmed. |
| [up-hangs-on-a-refusal](bug-up-hangs-on-a-refusal.md) | A refused reload hung `up` on a hung disk. |
| [up-starts-a-refused-files-nodes](bug-up-starts-a-refused-files-nodes.md) | After a power cut, `up` started the nodes of a refused file. |
| [up-stops-too-much](bug-up-stops-too-much.md) | `framelock up` stopped nodes that had to run on. |
| [upgrade-changes-own-settings](bug-upgrade-changes-own-settings.md) | The upgrade changed a machine's binds, addresses and listeners. |
| [upgrade-refused-for-a-missed-edit](bug-upgrade-refused-for-a-missed-edit.md) | The upgrade was refused on the right file, if a router had missed the last edit. |
| [upgrade-starts-on-empty-stores](bug-upgrade-starts-on-empty-stores.md) | The upgrade started on one old store and two empty ones. |
| [upgraded-shows-share-an-origin](bug-upgraded-shows-share-an-origin.md) | Every upgraded show had the same origin. |
| [views-and-sockets](bug-views-and-sockets.md) | What a desk told its clients was late, stale or too much. |
| [waiting-cuts-fill-the-disk](bug-waiting-cuts-fill-the-disk.md) | Waiting cuts used up the schedules' room. |
| [waiting-start-refuses-its-cure](bug-waiting-start-refuses-its-cure.md) | A start that waited refused the reload that cured it. |
| [waits-end-before-the-socket-is-read](bug-waits-end-before-the-socket-is-read.md) | A gateway's pause lost packets that had come in time. |
| [wind-back-undoes-a-booking](bug-wind-back-undoes-a-booking.md) | A wind-back undid bookings that had aired. |
| [withdraw-says-a-dead-token-works](bug-withdraw-says-a-dead-token-works.md) | `token withdraw` said that a dead token still worked. |
| [withdrawal-said-to-be-everywhere](bug-withdrawal-said-to-be-everywhere.md) | `token withdraw` said that a token was dead, and it went on cutting. |
| [woken-replica-waits-for-its-venue](bug-woken-replica-waits-for-its-venue.md) | A replica that has been stopped waits for its venue. |

| bugs in the console | |
| --- | --- |
| [console-booked-layer](bug-console-booked-layer.md) | A booked layer aired early. |
| [console-booked-salvo](bug-console-booked-salvo.md) | A booked salvo aired early. |
| [console-booking-aftermath](bug-console-booking-aftermath.md) | A booking cleared another console's preview, or brought back a removed camera. |
| [console-cleared-anothers-preview](bug-console-cleared-anothers-preview.md) | Choosing a layer in a reloaded console cleared another operator's preview. |
| [console-click-lost](bug-console-click-lost.md) | A click on Salvo was lost, and Take cut half of the salvo. |
| [console-held-and-slid-presses](bug-console-held-and-slid-presses.md) | A held finger worked a new button, and a mouse that slid off chose a row. |
| [console-cut-list](bug-console-cut-list.md) | The list of cuts had doubles, strangers and wrong dates. |
| [console-double-direct](bug-console-double-direct.md) | A double click with Shift cut twice. |
| [console-double-save](bug-console-double-save.md) | A double click on Save said "Not saved" of a saved page. |
| [console-editor-names](bug-console-editor-names.md) | The page editor saved by name. |
| [console-fallback-hidden](bug-console-fallback-hidden.md) | A fallback was out of sight. |
| [console-greyed-in-silence](bug-console-greyed-in-silence.md) | A tap on a greyed Cancel, Fire or Edit said nothing. |
| [console-greyed-tap](bug-console-greyed-tap.md) | A tap on a greyed button vanished, and Take cut wrongly. |
| [console-menu-keys](bug-console-menu-keys.md) | Down changed the production. |
| [console-moved-keys](bug-console-moved-keys.md) | A key pressed a tile or row that had just moved. |
| [console-names](bug-console-names.md) | After a rename, the console cut another camera or output. |
| [console-other-production](bug-console-other-production.md) | "Not live" and "(view only)" were false. |
| [console-preview-in-flight](bug-console-preview-in-flight.md) | A preview went blank 12 s after the desk came back. |
| [console-pushed-aside](bug-console-pushed-aside.md) | A reload pushed buttons aside, unguarded. |
| [console-refusals](bug-console-refusals.md) | Three answers told too little. |
| [console-refused-layers](bug-console-refused-layers.md) | A refused take lost a layer. |
| [console-removed-tile](bug-console-removed-tile.md) | The key of a removed tile led to another cut. |
| [console-reread-as-news](bug-console-reread-as-news.md) | A tile was refused after the operator's own change of page. |
| [console-salvo-forgotten](bug-console-salvo-forgotten.md) | A salvo was disarmed in silence. |
| [console-search-times](bug-console-search-times.md) | A search with impossible times misled. |
| [console-slack](bug-console-slack.md) | Slack was green while every output was frozen. |
| [console-sound-cuts](bug-console-sound-cuts.md) | Cuts of sound were listed as cuts of the picture. |
| [console-space-after-dialog](bug-console-space-after-dialog.md) | Space did nothing after a dialog, and said nothing. |
| [console-stale-layer](bug-console-stale-layer.md) | Use aired a layer that nobody had lined up. |
| [console-ticks-during-a-save](bug-console-ticks-during-a-save.md) | What was ticked while Save waited was lost. |
| [console-two-under-one-name](bug-console-two-under-one-name.md) | A console cleared the preview of another under its operator's name. |
| [console-unknown-program](bug-console-unknown-program.md) | A desk with no routers broke the rows. |
| [console-venue-page](bug-console-venue-page.md) | The tiles went blank when a venue was added. |
| [withdrawal-waits-for-the-store](bug-withdrawal-waits-for-the-store.md) | A withdrawn token went on cutting while the desk's store hung. |
| [a-desks-bundle-runs-a-router](bug-a-desks-bundle-runs-a-router.md) | A desk's bundle runs a router. |
| [apply-sees-a-stranding-and-goes-on](bug-apply-sees-a-stranding-and-goes-on.md) | `apply` saw a stranded schedule, and went on. |
| [backup-from-before-a-move](bug-backup-from-before-a-move.md) | A backup from before a move was passed over. |
| [bad-certificates-are-silent](bug-bad-certificates-are-silent.md) | Bad certificates raise no alarm. |
| [cancel-removes-a-namesake](bug-cancel-removes-a-namesake.md) | A cancel removed another booking of its number. |
| [cancelled-booking-after-the-upgrade](bug-cancelled-booking-after-the-upgrade.md) | A cancelled booking came back after the upgrade. |
| [check-describes-another-show](bug-check-describes-another-show.md) | `check` and the rehearsal's judge described another show. |
| [check-overlooks-feeds](bug-check-overlooks-feeds.md) | `check` overlooked hand-offs and recordings. |
| [clock-ahead-wipes-incidents](bug-clock-ahead-wipes-incidents.md) | A clock that was a year ahead deleted every incident. |
| [commands-call-localhost](bug-commands-call-localhost.md) | Commands call their own machine. |
| [console-forgets-silent-nodes](bug-console-forgets-silent-nodes.md) | A dead receiver's hand-offs vanished, and its version was untold. |
| [console-hides-followers](bug-console-hides-followers.md) | A follower that was out of step read "follows". |
| [console-hides-seats](bug-console-hides-seats.md) | Nothing showed that a move was still under way. |
| [console-loses-page-edits](bug-console-loses-page-edits.md) | The page editor lost a deleted page, an order and a gap. |
| [console-unclear-words](bug-console-unclear-words.md) | The console's refusals were clipped, stale or in a programmer's words. |
| [console-untold-lock](bug-console-untold-lock.md) | A broken lock went untold. |
| [containers](bug-containers.md) | In containers, an update stops the show and nothing is recorded. |
| [copies-draw-a-path-away](bug-copies-draw-a-path-away.md) | Copies draw a path away. |
| [damaged-copy-forgets-withdrawals](bug-damaged-copy-forgets-withdrawals.md) | A damaged copy of the tokens forgets withdrawals. |
| [dead-sound-takes-the-slack](bug-dead-sound-takes-the-slack.md) | A dead commentary left the mix beside it no slack. |
| [desk-lamps-by-old-news](bug-desk-lamps-by-old-news.md) | A desk's lamps followed old news. |
| [empty-token-cuts-as-the-engineer](bug-empty-token-cuts-as-the-engineer.md) | An empty token cuts as the engineer. |
| [fallback-loses-a-healthy-mix](bug-fallback-loses-a-healthy-mix.md) | A fallback took a healthy mix off air. |
| [ffmpeg-is-not-confined](bug-ffmpeg-is-not-confined.md) | ffmpeg parsed a stranger's stream with the gateway's rights. |
| [files-are-described-wrongly](bug-files-are-described-wrongly.md) | Files and streams were described wrongly. |
| [followers-bookings-and-fallbacks](bug-followers-bookings-and-fallbacks.md) | Three mistakes about followers. |
| [forced-file-airs-half-a-salvo](bug-forced-file-airs-half-a-salvo.md) | A forced file aired half of a salvo. |
| [forced-move-to-new-routers](bug-forced-move-to-new-routers.md) | No forced move to routers that the file added. |
| [founding-ends-with-its-desk](bug-founding-ends-with-its-desk.md) | A founding or an order ended with its desk's restart. |
| [frames-of-another-rate](bug-frames-of-another-rate.md) | Frame numbers of an old rate were read at the new one. |
| [go-breaks-a-followers-sound-away](bug-go-breaks-a-followers-sound-away.md) | A panel's go broke a follower's sound away. |
| [hand-off-hangs-up-at-an-edit](bug-hand-off-hangs-up-at-an-edit.md) | A hand-off hung up, and lost its 5.1, at an edit. |
| [hand-off-loses-unseen](bug-hand-off-loses-unseen.md) | A hand-off's taker lost packets, with no alarm. |
| [held-breakaway-on-another-level](bug-held-breakaway-on-another-level.md) | A breakaway that was held up took another sound level off air. |
| [held-up-sidecar-loses-seconds](bug-held-up-sidecar-loses-seconds.md) | A sidecar that was held up lost seconds, with no alarm. |
| [incidents-ignore-spares](bug-incidents-ignore-spares.md) | Incidents said "too few to stay on air" of a live show. |
| [incidents-name-the-wrong-cause](bug-incidents-name-the-wrong-cause.md) | Incidents merged unlike faults, and made light of a stop. |
| [interlaced-hand-offs-and-recordings](bug-interlaced-hand-offs-and-recordings.md) | Interlace was handed on early, crashed, or was recorded as fields. |
| [jpeg-xs-recording-has-early-sound](bug-jpeg-xs-recording-has-early-sound.md) | A JPEG XS recording began with its sound early. |
| [lamp-late-after-a-dead-production](bug-lamp-late-after-a-dead-production.md) | A lamp turned red a second late. |
| [lamps-stay-lit-after-a-crash](bug-lamps-stay-lit-after-a-crash.md) | A gateway's crash left its lamps lit. |
| [last-words-wait-for-the-log](bug-last-words-wait-for-the-log.md) | A failed process waits for its log. |
| [later-era-bars-every-order](bug-later-era-bars-every-order.md) | A receiver's later era barred every order. |
| [legs-that-mixed-or-mended-nothing](bug-legs-that-mixed-or-mended-nothing.md) | Two legs mixed two cameras, let a stray in, or mended nothing. |
| [level-added-on-air](bug-level-added-on-air.md) | An added level began early, and a cascade followed it too soon. |
| [log-doubted-after-orders](bug-log-doubted-after-orders.md) | The log was doubted though nothing was missing. |
| [log-ends-a-doubt-too-soon](bug-log-ends-a-doubt-too-soon.md) | Three ways in which a short log passed for whole. |
| [log-of-a-replaced-hub](bug-log-of-a-replaced-hub.md) | The log did not know that a hub had been replaced. |
| [log-trusts-a-wrong-clock](bug-log-trusts-a-wrong-clock.md) | The log acted on what a wrong clock called old. |
| [log-what-is-left](bug-log-what-is-left.md) | What is left open in the log and the starts. |
| [lower-rate-and-reused-number](bug-lower-rate-and-reused-number.md) | A search at a lower rate, and a take that was falsely overtaken. |
| [many-channels-cannot-be-joined](bug-many-channels-cannot-be-joined.md) | A hand-off of over 8 channels cannot be joined midway (open). |
| [move-leaves-defaults-behind](bug-move-leaves-defaults-behind.md) | A move left the timekeepers and the catalogue behind. |
| [names-at-a-desk-that-was-away](bug-names-at-a-desk-that-was-away.md) | A desk that was away booked the other camera after a swap of names. |
| [new-still-is-dropped](bug-new-still-is-dropped.md) | `apply` dropped a new still without a word. |
| [new-twins-lose-a-connection](bug-new-twins-lose-a-connection.md) | Making twins of two receivers lost one's NMOS connections. |
| [nmos-drops-scheduled-activations](bug-nmos-drops-scheduled-activations.md) | Scheduled NMOS activations were dropped. |
| [nmos-passes-over-a-neighbour-that-is-back](bug-nmos-passes-over-a-neighbour-that-is-back.md) | A receiver took the address of a neighbour that was back. |
| [node-that-missed-a-version](bug-node-that-missed-a-version.md) | A node that missed a version never heard of it. |
| [one-bad-file-stops-the-rest](bug-one-bad-file-stops-the-rest.md) | One bad file, or a low disk, stopped the rest. |
| [order-goes-on-without-the-survivor](bug-order-goes-on-without-the-survivor.md) | An order went on without the one router that had the schedule. |
| [order-wipes-a-live-production](bug-order-wipes-a-live-production.md) | An order wiped a live production. |
| [ports-that-change-hands](bug-ports-that-change-hands.md) | A node stays down when ports change hands. |
| [recording-is-dated-by-the-host](bug-recording-is-dated-by-the-host.md) | A recording had wrong frame numbers. |
| [relays-crash-on-a-scout](bug-relays-crash-on-a-scout.md) | Two cases crashed now and then in their own relay. |
| [reload-answers-wrongly](bug-reload-answers-wrongly.md) | `reload` answers wrongly, or ends the node. |
| [reload-calls-an-applied-file-refused](bug-reload-calls-an-applied-file-refused.md) | A reload called its own applied file refused. |
| [removed-hub-acknowledges](bug-removed-hub-acknowledges.md) | A hub that a forced file removed went on acknowledging. |
| [renewing-the-engineers-token](bug-renewing-the-engineers-token.md) | Renewing the engineer's token destroys it. |
| [reordered-hubs-move-outputs](bug-reordered-hubs-move-outputs.md) | Reordered hubs moved every output. |
| [router-added-again-never-starts](bug-router-added-again-never-starts.md) | A router that was added again never started. |
| [routers-with-no-version-take-no-order](bug-routers-with-no-version-take-no-order.md) | Routers that had lost their version took no order. |
| [seat-names-a-stand-in](bug-seat-names-a-stand-in.md) | `seat` named a router that had never run. |
| [second-upgrade](bug-second-upgrade.md) | A second upgrade ran the first one's file. |
| [srt-camera-loses-channels](bug-srt-camera-loses-channels.md) | An SRT camera lost channels, or could not have 10 to 64. |
| [srt-camera-loses-its-sound](bug-srt-camera-loses-its-sound.md) | An SRT camera went silent, froze, or never aired. |
| [srt-camera-loses-words](bug-srt-camera-loses-words.md) | An SRT camera lost parts of words. |
| [srt-camera-passes-its-rate](bug-srt-camera-passes-its-rate.md) | An SRT camera sent several times its `mbps`. |
| [srt-camera-split-loses-sound](bug-srt-camera-split-loses-sound.md) | Splitting an SRT camera's tracks lost sound in two new ways. |
| [srt-camera-wrong-colour-and-shape](bug-srt-camera-wrong-colour-and-shape.md) | An SRT camera aired in the wrong colours or shape. |
| [srt-options](bug-srt-options.md) | SRT calls failed or lost packets on a sound line. |
| [st302-waits-for-a-probe](bug-st302-waits-for-a-probe.md) | An SRT camera's ST 302 sound began 5 s late. |
| [stills-early-and-slow](bug-stills-early-and-slow.md) | Stills aired early after two files, and slowly after a start. |
| [token-named-show-file](bug-token-named-show-file.md) | A token may be named `show file`. |
| [trust-that-stays](bug-trust-that-stays.md) | Trust that stays. |
| [undated-retry-after-a-rename](bug-undated-retry-after-a-rename.md) | An undated retry got an error after a rename. |
| [unsure-saves-pass-for-sure](bug-unsure-saves-pass-for-sure.md) | An unsynced bundle, an old page and a picked sound. |
| [up-keeps-every-version](bug-up-keeps-every-version.md) | `up` keeps every version. |
| [version-number-used-twice](bug-version-number-used-twice.md) | An order did not outrank the venues' version. |
| [watch-misjudges-pictures](bug-watch-misjudges-pictures.md) | The watch misjudged pictures, and half-rate cameras were misread. |
| [woken-twin-undoes-nmos](bug-woken-twin-undoes-nmos.md) | A twin that woke undid a confirmed NMOS connection. |
