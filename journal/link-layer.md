# The emulator as a layer

## The problem

The emulator's process reads each packet into cold memory and sends it again. That took 0.095 cores a camera, or 18 in `every-camera`, so the
largest drills could not fit on 32 cores whatever the product did. The recorder took 0.6 of the 2.0 cores of Kestrel's receivers.

## Where a delayed packet waits

Only the last was built. The others were reasoned.

| option | verdict |
| --- | --- |
| At the sender, as a pointer, as the prototype did | A killed node takes its packets with it, and a paused one holds them back. That hides every race with a dead node's last words |
| In shared memory, with no socket | Cheapest, but the nodes would no longer pay the kernel, which is a third of their work |
| In the kernel's `fq`, by `SO_TXTIME` | The receiver is untouched. But it needs a network namespace, which shuts out the console, and all loopback traffic then passes one lock |
| In the receiver's memory | Simple, but one more pass into and out of cold memory. Kept for small batches, and those that an event reorders |
| In the receiver's kernel, in a socket for each link | Chosen. A link keeps order, so only its head matters, and a peek at 32 bytes tells when that is due. The bytes are read once, into the node's own buffer |

## The rest of the design

- **The sender decides the fate.** A receiver that is paused or dead would put nothing in a `limit`'s queue, and count no bytes.
- **No lock is shared,** since a drill stops and kills processes. A link's draws are one number, which a sender borrows for a batch. One that comes meanwhile skips ahead,
  so no draw is used twice. With no such race, the series is the process's exactly, and a test holds both forms to it.
- **Senders set the receiver's timer,** a `timerfd` that all inherit. Watching the sockets would wake a thread when a packet is sent, and looking once in
  each least delay would wake idle threads. Either would bill the nodes for turns that a real network does not cause.
- **A batch that is lost whole is still sent,** to a socket that nobody reads. Otherwise a cut path would be free.
- **The process stays.** RIST and chrony are compared through it, it needs no root, and it alone makes a node pay the kernel for each lone packet. Small drills, and so the live tests, keep it.

**A wrong guess.** That loopback passes any UDP payload whole. A batch of 65,507 bytes is split, since with its headers it reaches the device's 64 KiB. The layer's check of the machine caught that.

## The recorder

It read a copy when that was whole, and the same memory again when it was handed on. Twins then copied and hashed it. Reading only at arrival would be cheapest, but would miss memory
that is overwritten later. So the one reading is at the handing on. A copy's row is still written at once. If its receiver is killed within the window, that copy's bytes go unread.
Twins hash the label of an intact picture, since its bytes follow from that.

## Gains

A third of Kestrel, 10 s, both at once on the same eight cores of a busy EPYC virtual machine. The product is the same on both sides.

| cores, two runs | process, old recorder | layer, new recorder |
| --- | --- | --- |
| emulator | 0.72, 0.73 | 0.14, 0.15 |
| gateways | 0.73, 0.75 | 0.75, 0.76 |
| routers | 1.34, 1.37 | 1.39, 1.41 |
| receiver | 0.48, 0.50 | 0.44, 0.45 |

Gateways and routers pay 3% more under the layer, probably since the kernel's pages go cold as they wait. That is left in their figures. The receiver has only its LAN, so its gain is the recorder's.
In the second run both sides failed check 4 in their first half second, at a load of 60, and the process's side had 7 repeats.
