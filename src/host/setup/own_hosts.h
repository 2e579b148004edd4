#pragma once

#include "node/records.h"
#include "show/hosts.h"

namespace framelock {

/// Where one node takes the show's host names to be. The name service and each version only offer other
/// addresses (journal/host-names.md).
class OwnHosts {
 public:
  explicit OwnHosts(Records& records);

  const HostTable& in_use() const { return in_use_; }
  /// Those that have never had an address.
  std::vector<std::string> unknown() const;

  /// Takes up the names of a version's file. The first that a node gets may be older than its own look-ups.
  void hear_version(std::string_view hosts, bool is_first);
  /// `names` must not wait.
  void ask(const NameService& names);
  /// Offers `accept` all the moves together, since names may have swapped, and failing that each by itself.
  /// Returns whether it took any.
  bool move(const std::function<bool(const HostTable&)>& accept);

 private:
  void use(HostTable table);

  Records& records_;
  HostTable in_use_;
  HostTable of_version_;
  HostTable offered_;
};

}  // namespace framelock
