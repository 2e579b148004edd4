// The one message between a production's routers. It states where its sender stands, not what has changed,
// so any one that arrives makes up for all that were lost. Only long batches are not repeated in every one.
#pragma once

#include <optional>
#include <vector>

#include "schedule/papers.h"
#include "schedule/slot_log.h"
#include "show/file_parts.h"

namespace framelock::schedule {

/// One try at founding a generation.
struct Proposal {
  Generation generation;
  PerMember<Life> lives{};  ///< Each must promise, though one without a ticket is no founder.
  bool is_ordered = false;  ///< It founds an era, so what it leaves out was given up on purpose.

  bool operator==(const Proposal&) const = default;
};

/// Asks a running generation for a seat. It quotes a recent report, so a stale request unseats nobody.
struct SeatRequest {
  Generation generation;
  FrameNumber next = 0;

  bool operator==(const SeatRequest&) const = default;
};

/// What a life says until it is in a generation.
struct Starting {
  // What it offers beside its ledger. None of this changes until it has taken up a proposal.
  Ticket ticket{};
  std::uint64_t number = 0;
  Point point;
  PerMember<SeenSave> seen{};

  DrawnTicket drawn;        ///< Once it is on disk.
  std::uint64_t order = 0;  ///< Names the processes that it has been ordered to start with.
  std::optional<SeatRequest> request;
  std::optional<Proposal> proposal;
  bool has_promised = false;
  Life unseated_since;              ///< As in Papers, once it is on disk.
  bool has_left = false;            ///< The schedule has gone on without its router since that ledger.
  std::vector<Milestone> answered;  ///< As in DesksWord.
  /// Its process has been in a generation, or its disk is as that left it. So it has forgotten nothing,
  /// unless its machine has been put back with its memory.
  bool is_unbroken = false;
  /// It is fetching a ledger and getting on, or waits its turn to work on one. A start waits for that.
  bool is_busy_with_ledger = false;

  bool operator==(const Starting&) const = default;
};

/// The router that a member would give a seat that is now another router's.
struct Nominee {
  Id node{};
  std::uint8_t place = 0;

  bool operator==(const Nominee&) const = default;
};

struct Standing {
  Life life;
  std::uint64_t era = 0;  ///< As in Papers.
  Point note;
  bool is_disk_stuck = false;

  // Of the sender's ledger: the one that it offers, if it is starting.
  Generation generation;
  FrameNumber next = 0;

  /// The last tick to have closed by its clock, if it is fit to vote or to found a generation.
  std::optional<FrameNumber> closing;
  std::optional<Starting> starting;

  // Only in a generation.
  std::uint8_t place = 0;
  FrameNumber first = 0;        ///< As in its seat.
  FrameNumber saved = kNoTick;  ///< Every tick of this generation before this one is on its disk.
  std::optional<Nominee> nominee;
};

/// The sender's stance on neighbouring slots of one owner.
struct StanceRun {
  FrameNumber ticks = 1;
  Stance stance;
  Buffer batch;  ///< If the stance names it, now and then, until the recipient shows that it has it.
};

/// Stands for a ledger that is too long for a report. See schedule/ledger_post.h.
struct LedgerLabel {
  Generation generation;
  FrameNumber next = 0;
  Buffer head;  ///< The encoded ledger, without its state.
  /// Routers that stopped on different ticks mostly have the same, and so need not fetch it.
  PartName state;

  bool operator==(const LedgerLabel&) const = default;
};

/// The body of Topic::kSchedule.
struct Report {
  Id production{};
  Id to{};
  Rate rate;                 ///< Routers that count frames differently do not talk.
  std::uint64_t serial = 0;  ///< Counts the reports of the sender's process.
  Standing standing;
  std::uint32_t third_delay_us = 0;  ///< The sender's measure of the hop that the recipient cannot see.
  bool third_up = false;
  std::uint32_t checksum = 0;  ///< Of the sender's state before `standing.next`, if it is in a generation.
  FrameNumber first_slot = 0;  ///< Where each log's runs begin.
  PerMember<std::vector<StanceRun>> logs{};
  /// Encoded, for a recipient that is starting or far behind. With a proposal, it is the one proposed.
  Buffer ledger;

  // Only between routers that are not in one generation.
  std::vector<Life> heard;  ///< The recipient's lives that the sender has lately heard.
  bool wants_ledger = false;
  std::optional<Seats> seats;      ///< If the sender is in a generation.
  std::vector<Milestone> lineage;  ///< Likewise, as `Ledger::lineage`.

  /// The sender's last word: another process has taken its seat, with the very ticket that it holds.
  bool has_met_its_clone = false;

  std::optional<LedgerLabel> label;  ///< In place of `ledger`, and in every report while it can be fetched.

  /// Whether every number is in range.
  bool is_valid() const;
};

}  // namespace framelock::schedule
