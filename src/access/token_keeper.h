#pragma once

#include "access/token_sync.h"
#include "io/patient_saver.h"
#include "io/service_thread.h"

namespace framelock {

/// A node's tokens and its disk: it follows the token file, and saves what the node learns. Each of the two
/// has a thread of its own, so that a slow disk holds up no take, and a store that hangs no withdrawal.
/// Construct it before the node's threads start, and destroy it after they stop.
class TokenKeeper {
 public:
  TokenKeeper(Node& node, TokenSync& sync);
  ~TokenKeeper();

 private:
  std::optional<KnownTokens> read_if_changed();
  void save_if_changed();
  void save_table();
  void watch_copy(const TokenTable& table);

  Node& node_;
  TokenSync& sync_;
  NodeConfig config_;
  std::string mark_;                       ///< Of the show's first secret, which every later bundle lists.
  Latest<std::filesystem::path> secrets_;  ///< A reload may move the folder.
  std::optional<std::array<std::int64_t, 4>> file_version_;
  // What was last given to the saver.
  std::shared_ptr<const TokenTable> saved_;
  std::shared_ptr<const std::set<std::string>> noted_;
  Latest<std::string> read_trouble_;
  ServiceThread reader_;
  PatientSaver saver_;
};

}  // namespace framelock
