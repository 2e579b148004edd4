// The stills that a router can put on air.
#pragma once

#include <map>

#include "media/synthetic.h"

namespace framelock {

struct Stills {
  /// By output and still, for outputs that have a format. A picture's version is a hash of its bytes.
  std::map<std::pair<Id, Id>, GrainPtr> pictures;
  /// By still: why its file could not be used.
  std::map<Id, std::string> faults;
  /// The router has just started, and is making them. It chooses fallbacks as if it had them, like its peers.
  bool are_to_come = false;
  std::uint64_t file = 0;  ///< The Show::digest that they were made for.
  /// Those of the files before, oldest first. Each stays on air until the frame at which the next takes over.
  std::vector<std::shared_ptr<const Stills>> earlier;
  MonoTime replaced_at;  ///< Of one of those.

  const Stills& of(std::uint64_t wanted) const {
    const auto found = std::ranges::find(earlier, wanted, &Stills::file);
    return found != earlier.end() ? **found : *this;
  }

  /// Takes the place of `last`, and keeps all that may yet be aired.
  void follow(const Stills& last, MonoTime now) {
    earlier = last.earlier;
    if (last.file == file) return;
    constexpr Duration kAdoptedWithin = 10s;
    std::erase_if(earlier, [&](const auto& each) {
      return each->file == file || each->replaced_at < now - kMaxDelay - kAdoptedWithin;
    });
    earlier.push_back(std::make_shared<const Stills>(
        Stills{.pictures = last.pictures, .file = last.file, .replaced_at = now}));
  }

  bool has(const Output& output, Id still) const {
    return are_to_come || !output.format || pictures.contains({output.id, still});
  }

  /// Null if it has no picture. An output with no format carries test signals, so there a still is one too.
  GrainPtr frame_of(const std::shared_ptr<SymbolPool>& pool, Rate rate, const Output& output, Id still,
                    FrameNumber frame) const {
    constexpr std::uint32_t kTestSignalBytes = 256;
    if (!output.format) return make_synthetic(pool, 0, {frame, rate.capture(frame), still, kTestSignalBytes});
    const GrainPtr* picture = lookup(pictures, std::pair(output.id, still));
    return picture != nullptr ? *picture : nullptr;
  }
};

}  // namespace framelock
