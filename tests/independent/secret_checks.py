"""The promises of docs/security.md about tokens, and of docs/deploying.md about replacing the secrets."""

from collections.abc import Iterator

from record import RESTART_S, ROUNDING_S, Exchange, Guest, Record
from show import NODES, ROUTERS

SPREAD_S = 2


def _spread_by(record: Record, desk: str, since: float) -> float:
    """The end of the first 2 s for which this desk could reach two routers of each production."""
    for fault in record.faults:
        if fault.start <= since + SPREAD_S and (desk in fault.stopped + fault.unreachable
                                                or ROUTERS.keys() & fault.excuses):
            since = max(since, fault.end + RESTART_S)
    return since + SPREAD_S + record.waited_s(since, since + SPREAD_S)


def _tries(record: Record) -> Iterator[tuple[Guest, Exchange]]:
    guests = {guest.name: guest for guest in record.guests}
    return ((guests[exchange.operator], exchange) for exchange in record.exchanges if exchange.operator in guests)


def _got(guest: Guest, exchange: Exchange) -> str:
    return (f"{guest}, {exchange.sent - guest.ended:+.2f} s from its end, "
            f"got {exchange.status} {exchange.answer} at {exchange.desk}")


def live_tokens(record: Record) -> Iterator[str]:
    """A new token works at every desk within 2 s, and until it ends."""
    for guest, exchange in _tries(record):
        if exchange.status == 401 and not guest.may_have_ended(exchange.answered) and exchange.sent > _spread_by(
                record, exchange.desk, _spread_by(record, guest.desk, guest.added) - SPREAD_S):
            yield _got(guest, exchange)


def dead_tokens(record: Record) -> Iterator[str]:
    """A token that has expired, or was withdrawn 2 s ago, is obeyed nowhere, whatever disk comes back."""
    for guest, exchange in _tries(record):
        dead = guest.ended + ROUNDING_S if guest.expires else _spread_by(record, guest.desk, guest.ended)
        if exchange.sent > dead and exchange.answer.get("result") in ("ack", "refused"):
            yield _got(guest, exchange)


def replaced_secrets(record: Record) -> Iterator[str]:
    """Every node takes each step of replacing its secret. That this costs no frame is part of no missing frame."""
    for step, alarms in enumerate(record.replacing_secret, 1):
        if (taken := {node for node, text in alarms.items() if step == 3 or f"step {step}" in text}) \
                != (set(NODES) if step < 3 else set()):
            yield f"after step {step}, {sorted(taken)} were replacing their secrets: {set(alarms.values())}"
