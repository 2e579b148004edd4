// Whoever has the show's key, in a simulated show.
#pragma once

#include "node/node.h"
#include "show/changes/version.h"

namespace framelock::sim {

enum class Insistence : std::uint8_t { kAsk, kOffAir, kForce, kOrderCatalogue };

class Engineer {
 public:
  /// Draws the show's id and key.
  Engineer(std::uint64_t seed, const std::string& text);

  const Version& first_version() const { return first_; }
  /// Signed, to follow that version.
  ShowFile approve(const Version& in_force, std::string text, Insistence insistence);
  void sign(ShowFile& file) const { framelock::sign(file, first_.show, key_); }
  /// As a node reads it. Nodes share the result, which is most of the cost of a small simulation.
  const ShowPtr& read(const Version& version);
  /// What a node runs on that file while it has no version.
  ShowPtr read_alone(const std::string& text) const;

 private:
  SigningKey key_;
  Version first_;
  std::map<std::pair<std::uint64_t, Digest>, ShowPtr> shows_;
};

}  // namespace framelock::sim
