// One router's part in the catalogue (docs/internals/catalogue.md).
#pragma once

#include "node/adoption_poll.h"
#include "router/catalogue/candidates.h"
#include "router/catalogue/era_caller.h"
#include "router/catalogue/member.h"

namespace framelock {

/// Answers those who apply files, asks productions about proposals, and makes each version that the catalogue
/// has committed the node's own, from where it spreads.
class CatalogueKeeper {
 public:
  CatalogueKeeper(Node& node, schedule::Store& store, schedule::LedgerCarrier& carrier, const AsRunLog& log,
                  MonoTime now);

  CatalogueMember& member() { return member_; }
  void on_request(MonoTime now, Id from, const ApplyRequest& request);
  void on_adoptions(MonoTime now, Id router, const AdoptionReply& reply);
  void on_era_request(MonoTime now, Id router, const EraRequest& request);
  MonoTime poll(MonoTime now);
  /// Whether the node has the catalogue's version, and that is up to date.
  bool is_current(MonoTime now) const;

 private:
  std::optional<ApplyAnswer> answer_to(const ApplyRequest& request) const;
  const FileListing* find_file(FileKey key) const;
  void take_version(MonoTime now);
  MonoTime ask_productions(MonoTime now);
  std::vector<catalogue::Entry> entries();

  Node& node_;
  CatalogueMember member_;
  Candidates candidates_;
  EraCaller eras_;
  MonoTime now_;  ///< Of the poll that is under way.
  std::optional<AdoptionPoll> asking_;
  std::optional<catalogue::Decide> decision_;
};

}  // namespace framelock
