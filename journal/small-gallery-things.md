# Half rate, black, stills, followers and idle inputs

## The problem

In a trial as a broadcaster's engineer, a camera at 25 frames made 181 repeats in 365 frames, 8 s of black raised nothing, a slate was refused on an output that did not list it,
a clean feed had to be named in every take, and each unused input raised two alarms.

None of the options that lost was built. They were ruled out by reading the code.

## Half rate

| option | verdict |
| --- | --- |
| Routers or receivers excuse every second repeat | Saves half the uplink, but fallbacks, health, incidents and the judge would each need to know |
| The gateway delivers frame n again as n + 1 | At a slip, a twin that has lost one picture gives n + 1 another picture than its twin does |
| **The picture is offered again, with its timestamp a period on** | Chosen. The twins' table sees a full-rate camera, and nothing after it changes |

The first version doubled every picture. A test with the key set on a full-rate camera then had twins give one frame two pictures, since the made-up timestamp was also a real one. So a gateway doubles only while it sees gaps.

## Black, frozen and silent

| how it sets off a fallback | verdict |
| --- | --- |
| A new list in `SourceStatus`, which the fallback's watch reads | A second kind of death, in the rules for overruling, holding sounds and passing over dead fallbacks |
| **The gateway stops sending the source** | Chosen. A repeat of a black or frozen picture looks the same, and is now marked. Routers have no new code |

A verdict lapses after 1.5 s, so a starved background thread cannot keep a good camera off the air. The alarms are on by default, and the fallback is not: a locked-off camera on an empty pitch is frozen by any measure.
Equal bytes would be the cheapest test of a freeze, but an encoder's rate control changes them, so that is used only for JPEG XS, which has no decoder here.

| the watching thread, in cores, three times 3 s each | |
| --- | --- |
| 1080p JPEG at 100 Mbit/s, twice a second | 0.017, 0.011, 0.021 |
| that, and every frame of a 360p50 H.264 proxy | 0.093, 0.096, 0.096 |
| that, and the proxy's key frames alone while it is well (chosen) | 0.019, 0.016, 0.016 |

## Followers

| option | verdict |
| --- | --- |
| The state machine knows who follows whom | Holds, backlogs and the order of commands all go by the outputs that a command names, so each would need the state |
| The desk only widens the take into a salvo | A lock on the clean feed would refuse the programme's cut. A take of the preview cannot be widened, since only the schedule knows what it will find |
| **The desk widens it, and says which outputs it has added** | Chosen. The machine fills those in from their leader, and passes over a locked one, which makes a lock the way to hold a slate |

## Stills and idle inputs

Every still that the file names is made for every format. Black and bars are not added unasked, since a router does not vote until it has made its stills.

"Nobody asks for it" alone was the first idea of idle. But cameras are cold by default, so that would have silenced the death of nearly every camera. Hence the ten minutes.
