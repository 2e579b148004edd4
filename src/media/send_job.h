// One frame on its way out, and how its packets are made.
#pragma once

#include "media/erasure.h"
#include "media/grain.h"
#include "media/subscription.h"
#include "media/symbol_groups.h"
#include "media/worker_kit.h"

namespace framelock {

struct Transmission {
  PacketKind kind{};
  Id flow{};
  FrameNumber frame = 0;
  GrainPtr grain;  ///< Parity that the groups name, and it lacks, is made when its turn comes.
  std::vector<SymbolGroup> groups;
  Priority priority = Priority::kOnAir;
  MonoTime finish_by;             ///< Sets the pace.
  MonoTime deadline;              ///< Nothing leaves after this.
  std::optional<ShowTime> stamp;  ///< For the packets to bear, if not the time of their turn.
  Duration run_ahead{};           ///< If its paths can queue more than Sender::kRunAhead.
  std::uint8_t scan = 0;          ///< As in PacketHeader.
  /// If the grain is only a slice, the place in the frame of its first symbol. Groups count from there.
  std::optional<std::uint32_t> slice_at;
  Duration spare{};  ///< It may leave this long after `finish_by`, and no harm is done.

  std::size_t payload_bytes() const { return framelock::payload_bytes(grain->bytes, grain->symbol_bytes); }
};

/// Some of the packets of one of a job's groups: rows of its rider, and then its own symbols.
struct BatchSpan {
  struct Range {
    std::size_t first = 0;
    std::size_t count = 0;
  };

  std::size_t group = 0;
  Range riding;
  Range own;

  std::size_t packets() const { return riding.count + own.count; }
  /// Takes so many from its front.
  BatchSpan split_off(std::size_t packets);
};

/// What was done for one frame.
struct SendStep {
  Id flow{};
  FrameNumber frame = 0;
  bool sent = false;     ///< Packets of it have just left.
  bool ended = false;    ///< No more will.
  bool is_late = false;  ///< It has just become sure that some never will.
};

struct SendJob {
  Transmission transmission;
  std::size_t packets_left = 0;  ///< That have not had their turn, counting each lane's.
  MonoTime first_turn;
  std::size_t group = 0;
  std::size_t offset = 0;
  SymbolTable symbols;
  std::optional<Symbols> parity;
  Id placed_as{};
  std::shared_ptr<SendJob> rider;   ///< Its groups lie beside this job's, and are empty where it has no seat.
  std::size_t batches_waiting = 0;  ///< That have had their turn, and wait for a line.
  bool is_late = false;

  /// Makes those packets the encryptor's batch.
  void seal(WorkerKit& kit, const BatchSpan& span, ShowTime stamp, KeyId recipient) const;
  /// Some of it will never leave. Returns whether that is news, and if so counts it.
  bool give_up(Counters& counters);
  SendStep step(bool has_sent, bool is_newly_late) const {
    return {transmission.flow, transmission.frame, has_sent, packets_left == 0 && batches_waiting == 0,
            is_newly_late};
  }
};

}  // namespace framelock
