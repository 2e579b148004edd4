#pragma once

#include "drill/report/frame_rows.h"

namespace framelock::drill {

/// Follows the receivers' records as they grow. It keeps no rows: forking a large process would stall the
/// drill.
class Monitor {
 public:
  Monitor(const Show& show, const std::filesystem::path& records);

  void update();
  /// Names an output that is not yet a picture from both replicas, if there is one.
  std::optional<std::string> darkness() const;

  /// PlayoutOutcome on since this was last reset.
  struct Counts {
    std::int64_t pictures = 0;
    std::int64_t repeats = 0;
  };
  Counts counts;

 private:
  struct Progress {
    FrameNumber last = 0;
    std::optional<FrameNumber> lit_from;  ///< The first of its present run of pictures.
  };

  const Show& show_;
  std::vector<RecordReader> readers_;
  std::map<StreamKey, Progress> progress_;
};

}  // namespace framelock::drill
