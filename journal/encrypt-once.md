# Encrypting once, or at each hop

## The problem
In a calm Kestrel, routers spent 0.85 cores in the cipher and 0.67 waiting for cold bytes. They decrypt every packet, and encrypt every one
that they send. A prototype whose routers passed bodies on untouched took 19% more when it was made to do the same. So the plan was for a gateway to encrypt once.

That prototype authenticated only headers. A damaged body would have stood in for the good copies, so each hop's tag must cover the body too.

## What was built
Commit `275e6e56` has it, and plays Kestrel. **It lost, and is not in the product.**

- A symbol's maker encrypts it with AES-CTR. The key is drawn for each run from the session's secret, and the nonce counts the run's packets. So no slice, resend or wind-back can repeat a pair.
- Each hop adds a seal: AES-GCM under the hop's key, over header and body, with the body's key as its only plaintext.
- A router checks the seal, and streams the body past the cache. It opens symbols only to decode, to make parity, or to put a small grain beside the layer list.

The overhead grew from 64 bytes to 76. A key and a tag of 12 bytes would leave 288 bits for the header. Its fields need 306 even with session and counter cut to 32 bits each,
and then only the clock would keep nonces apart after a restart.

## What it measured

| cores of nodes, every run | at each hop | once |
| --- | --- | --- |
| a third of Kestrel, both at once on 8 cores of a busy Xeon with AVX-512 | 2.00, 1.94, 1.93 | 2.07, 2.01, 1.99 |
| its gateways | 0.613, 0.591, 0.591 | 0.647, 0.625, 0.623 |
| its routers | 1.058, 1.026, 1.020 | 1.074, 1.043, 1.030 |
| its receiver | 0.316, 0.306, 0.302 | 0.336, 0.326, 0.321 |
| Kestrel for 25 s, in turn, on a quiet 32-core EPYC | 14.40, 9.98, 10.42 | 11.24, 11.79, 12.42 |
| its venues' bytes | 0.875, 2.209, 2.210 | 2.218, 2.222, 2.222 |

The host kept the EPYC's cores waiting in the first pair, for 442 and 85 s. Both of those runs failed, one with 63 repeats on checks 5 and 6, and the other on check 4. All other runs passed.
GCM took over 400 ns a packet on that EPYC, so it most likely has no AVX-512. There each hop uses OCB, which a seal cannot match.

## Why
The wrong guess was that to authenticate costs well under half of GCM. A first measurement gave 87 and 212 ns, and that ratio did not hold up.

| ns for a packet in cache, on the Xeon | AVX-512 | the library's AVX2 code |
| --- | --- | --- |
| GCM | 115 | 260 |
| a seal | 78 | 170 |
| CTR | 80 | 153 |
| CTR and a seal | 145 | |
| OCB; a seal by OCB | | 196; 251 |

GCM's AES and hash overlap in the processor, so leaving out the AES saves a router 37 ns. Doing them apart costs gateways and receivers 30. The two happen about equally often.
And a router waits for memory while it works, which hides part of its saving.

`bench/packet_passes` times a router's whole step, with the kernel and cold memory. These are its three runs on the Xeon.

| ns a packet | at each hop | once |
| --- | --- | --- |
| in: the read alone | 172, 183, 180 | the same |
| in: decrypt into the pool | **418, 412, 422** | |
| in: decrypt or check in cache, and stream past it | 470, 435, 434 | 410, 378, 398 |
| in: the same, 64 bytes at a time | 425, 404, 423 | **376, 348, 365** |
| in: read straight into a ring, and work there | 492, 492, 498 | 424, 411, 429 |
| out: the send alone | 324, 304, 234 | the same |
| out: build the batch in cache, and send | **580, 496, 474** | **564, 542, 483** |
| out: gather the bodies from where they lie | | 577, 567, 512 |
| out: `vmsplice` and `splice` | 472, 463, 465 | 334, 320, 315 |

The bold ones were built. A ring with splice is the best case for encrypting once: it adds 58 ns to each of 2.6 packets read and saves 207 on each of 1.3 sent, for one packet of data.
That would win back 0.026 of the 0.067 cores by which the third lost. It was not built. A packet that is sealed in place can serve only one receiver,
and splice never says when it is done with a page. For that second reason, its 50 ns were not taken for the present design either.

## The choice
Routers go on decrypting. Beside the cores, that keeps the 16-byte tag, and receivers share no key even for one frame. With one encryption, whoever saw two hops could
match their bodies, and a receiver could read another's copy of any frame that it was sent itself.

A holder can still pass a gateway's packet to its neighbour byte for byte, since every router can derive that key.
