#pragma once

#include "node/versions.h"
#include "router/catalogue/keeper.h"

namespace framelock {

/// A router's side of founding a show, or of an order for its catalogue (node/founding_call.h).
class CatalogueFounder {
 public:
  explicit CatalogueFounder(Node& node) : node_(node) {}

  /// `keeper` is null unless the show that the node runs has it in the catalogue.
  void on_request(MonoTime now, Id from, const FoundingRequest& request, CatalogueKeeper* keeper);

 private:
  /// These two are empty while there is nothing to say yet.
  std::optional<FoundingReply> consider(MonoTime now, Id from, const FoundingRequest& request);
  std::optional<FoundingReply> begin_era(MonoTime now, const FoundingRequest& request,
                                         CatalogueKeeper* keeper);

  Node& node_;
  FileKey fetching_{};
  FileKey unopposed_{};
  std::shared_ptr<const PartFetch> fetch_;
};

}  // namespace framelock
