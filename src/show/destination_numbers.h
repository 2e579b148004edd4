// Keeps each destination's number, and so its SDP file and its NMOS id, when others come and go.
#pragma once

#include "show/private_file.h"
#include "show/show.h"

namespace framelock {

class DestinationNumbers {
 public:
  /// They are saved in `folder`, for the next start.
  DestinationNumbers(Id self, std::filesystem::path folder, FileSaver saver = save_at_once)
      : self_(self), folder_(std::move(folder)), saver_(std::move(saver)) {}

  /// The show, with this node's destinations numbered as they were in the last. A new address takes the
  /// number of one that has gone, since it may be that entry edited, or else the lowest that is free.
  ShowPtr apply(const ShowPtr& show);

 private:
  Id self_;
  std::filesystem::path folder_;
  FileSaver saver_;
  std::optional<std::string> last_;  ///< As it is saved.
};

}  // namespace framelock
