# Defaults that every node works out alone

## The problem

An engineer should not have to seat 50 productions on 80 routers, or count threads. But there is no master to
hand out a plan. Each node derives it from the file, at a different moment: some on a reload, knowing the old
file, and some on a restart, knowing only the new one. If the two differ, a receiver listens to routers that do
not make its output, or a venue sends a camera to a port on which no worker listens.

So a default must be a function of the file alone, and an ordinary change on air must not move it.

## Replicas

Three rules were tried in a throwaway model: one hub of 7 routers, 5 productions of 2 to 10 outputs, one output
added to one of them, 1,000 random shows.

| rule | shows in which an existing replica moved | in which a schedule moved | busiest router ÷ mean |
| --- | --- | --- | --- |
| least loaded, counting outputs | 60% | 54% | 1.21 |
| rendezvous hash of the names | 0 | 0 | 1.90 |
| least loaded, counting productions; outputs take turns by number | 0 | 0 | 1.46 |

The obvious rule balances best and is useless: adding one output moves some production's schedule in half of all
shows, and a schedule cannot move on air. Hashing never moves anything, but with a handful of productions it
leaves one router with twice the work. The third rule is in `show/placement.cpp`. It is not stable against
removing an earlier production or adding a router or hub, so a reload checks, and its refusal gives the
`routers` line that pins the old seats. A show that needs a better balance names its routers.

## Workers

A stream's worker is its id modulo the node's worker count, and gives the port to send to. Senders and the node
must agree on that count.

| option | why not |
| --- | --- |
| the machine's cores | senders cannot know it without a handshake, and `check` could not list the ports |
| derive from load, and keep the old count on a reload | a node that restarts later derives the new one, and they disagree for good |
| always written in the file | right, but a first show should not need it |

The count is derived from load, and a reload that would change it is refused with the `workers` line that keeps
it. The price is one refusal, once, when a show grows past a threshold.

## First cameras

No rule gives every output a different first camera and is also stable when cameras come and go. The first guess
was to refuse such reloads too, which would have refused removing a camera that had been off the air for hours.
Instead the schedule takes an output's first camera into its replicated state, and the file no longer matters.

## Ids

An id is a 32-bit hash of the name, and a collision is an error that asks for a rename. With 2,000 cameras and
their proxies the chance is about 1 in 400. It is real at the stated limit: `framelock init --venues 250
--cameras 80` collides at the 204th venue. Accents gave a quieter version of the opposite fault. A file saved in
decomposed form (NFD) passed, with names that looked the same and hashed differently, so such names are refused.

## Unknown keys

The reader notes each key that is asked for, and at the end reports the first that nobody asked for. A list of
allowed keys for each table would catch a slip earlier, but would write every key twice, and several parts of the
product read from one table. The cost is that a misspelt required key shows first as a missing one, so that message
looks for a near match among the table's unread keys.

`framelock check` reads and reports on 80 venues, 2,000 cameras, 12 hubs and 300 outputs in 0.1 s.
