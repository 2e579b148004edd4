# Tally from a mixer

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

A mixer takes several outputs, and shows one. In a user's trial, the lamp of the camera that it had on air stayed dark. With `on_air = true` all its inputs' lamps were red.

## Where its word enters

| option | against it |
| --- | --- |
| Straight to the venue's gateway | TSL has no login, and would cross the internet. The gateway would also need to know every output's camera. |
| As a command, into the schedule | It would outlive a desk, and be logged. But every tally would cost a tick's save, and change the store's format. |
| **To a desk, which repeats it to the routers** | Built. Routers add it to what they already tell gateways, as one lamp for each output. It lapses in a second, as all tally does. |

In the simulator, with paths of 20 to 35 ms, the lamp has followed within 100 ms. It was not timed more finely.

Many mixers send only changes, so the desk holds each display for as long as it runs. A time-out would darken the lamp of a camera that stays on air.

## Not done

A desk's own lamps and the console still take every such output to be on air. Only TSL v5 over UDP is read. An output of sound alone, for talkback, was not begun.
