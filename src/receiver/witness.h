// Writes a receiver's part of a drill's record. It puts each replica's copy together apart from the other's,
// and reads what a picture shows out of the picture itself.
#pragma once

#include "media/merger.h"
#include "media/worker_kit.h"
#include "receiver/outlet.h"

namespace framelock {

class Witness {
 public:
  explicit Witness(WorkerKit& kit) : kit_(kit) {}

  void take(MonoTime now, const Show& show, const Packet& packet, FrameWindow window);
  /// `header` is authentic.
  void take_marker(MonoTime now, const Show& show, const PacketHeader& header);
  /// Notes the time now, and leaves the checking to `flush`, so that it holds up no other output.
  void note_handed_on(const Playout& playout);
  void flush(MonoTime now, const Show& show, FrameWindow window);
  /// Writes the lines that have gathered, in one go.
  void write();

 private:
  void record(const Show& show, Id from, const Playout& playout, ShowTime at);

  WorkerKit& kit_;
  Counters uncounted_;
  std::map<Id, Merger> copies_;                           ///< By replica.
  std::map<std::pair<Id, Id>, FrameNumber> last_marker_;  ///< By replica and output.
  std::vector<std::pair<Playout, ShowTime>> handed_on_;
  std::string lines_;
};

}  // namespace framelock
