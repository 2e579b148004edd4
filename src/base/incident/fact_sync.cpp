#include "incident/fact_sync.h"

#include "incident/context.h"

namespace framelock {
namespace {

/// One page at a time is on its way, and it comes in by the socket that takes use.
constexpr std::size_t kPageBytes = 12'000;
constexpr Duration kCompleteFor = 4s;

}  // namespace

void FactSync::set_show(ShowPtr show) {
  show_ = std::move(show);
  is_router_ = show_->nodes.at(self_).role == Role::kRouter;
  keepers_ = fact_keepers(*show_);
  auto before = std::exchange(readers_, {});
  for (const auto& [id, node] : show_->nodes) {
    if (id != self_ && (node.role == Role::kDesk || is_keeper(id))) readers_[id] = before[id];
  }
}

std::vector<std::pair<Id, FactMessage>> FactSync::poll() const {
  std::vector<std::pair<Id, FactMessage>> pages;
  for (const auto& [reader, through] : readers_) {
    if (is_keeper(self_) || through < log_.revision()) pages.emplace_back(reader, page_after(through));
  }
  return pages;
}

std::optional<FactMessage> FactSync::on_message(MonoTime now, Id from, FactMessage message) {
  if (auto* page = std::get_if<FactPage>(&message)) return take(now, from, std::move(*page));
  const auto& receipt = std::get<FactReceipt>(message);
  FactLog::Revision* through = lookup(readers_, from);
  if (through == nullptr || receipt.run != run_ || receipt.through > log_.revision()) return std::nullopt;
  const bool has_moved_on = receipt.through > std::exchange(*through, receipt.through);
  if (!has_moved_on || *through == log_.revision()) return std::nullopt;
  return page_after(*through);
}

FactPage FactSync::page_after(FactLog::Revision revision) const {
  FactPage page{run_, revision, log_.revision(), true};
  page.is_filled = has_read_a_keeper_ || keepers_.size() == 1;
  const bool sends_all = is_router_;
  std::size_t bytes = 0;
  for (const auto& [at, entry] : log_.after(revision)) {
    if (!sends_all && entry.fact->id.node != self_) continue;
    if (bytes > 0 && bytes + entry.bytes > kPageBytes) {
      page.through = at - 1;
      page.is_last = false;
      break;
    }
    bytes += entry.bytes;
    page.facts.push_back(*entry.fact);
  }
  return page;
}

FactReceipt FactSync::take(MonoTime now, Id from, FactPage page) {
  FactReceipt& held = writers_[from];
  if (held.run != page.run) held = {page.run};
  if (page.after > held.through) return held;
  held.through = std::max(held.through, page.through);
  // Routers are trusted with the whole show. Any other node speaks only for itself.
  const NodeConfig* writer = lookup(show_->nodes, from);
  for (Fact& fact : page.facts) {
    if (writer == nullptr) break;
    if (writer->role != Role::kRouter) fact.witness = writer->name;
    if (writer->role == Role::kRouter || fact.id.node == from) log_.add(std::move(fact));
  }
  if (page.is_last && is_keeper(from)) {
    has_read_a_keeper_ = true;
    if (page.is_filled) complete_until_ = now + kCompleteFor;
  }
  return held;
}

}  // namespace framelock
