#include "router/as_run_first_sights.h"

#include "wire/packed.h"

namespace framelock {
namespace {

constexpr Duration kLookUpAgainAfter = 1s;

/// Stands where a production's key would.
Id sights_key() { return id_of("as-run first sights"); }

std::vector<Id> sources_of(const AsRun& row) {
  std::vector<Id> ids;
  std::ranges::transform(row.sources, std::back_inserter(ids), &NameOfTheDay::id);
  return ids;
}

}  // namespace

FirstSights::FirstSights(Node& node, schedule::Store& store, Read read, Log log)
    : node_(node),
      store_(store),
      read_(std::move(read)),
      log_(std::move(log)),
      without_rows_(unpack<Carried>(store.load(sights_key()).snapshot).value_or(Carried())),
      saved_(without_rows_) {}

void FirstSights::look_again() {
  for (auto& [output, notice] : std::exchange(judged_, {})) add(std::move(notice));
}

void FirstSights::poll(MonoTime now) {
  if (notices_.empty() || now < next_lookup_) return;
  next_lookup_ = now + kLookUpAgainAfter;
  const AsRun& notice = notices_.front();
  read_({.search = {.until = notice.time, .outputs = {notice.output}}, .most = 1}, [=, this](AsRunPage page) {
    node_.post([=, this, last_row = std::move(page.entries)](MonoTime /*now*/) {
      if (notices_.empty() || notices_.front() != notice) return;
      judge(notice, last_row);
      notices_.pop_front();
      next_lookup_ = MonoTime::min();
      if (notices_.empty() && std::exchange(saved_, without_rows_) != without_rows_)
        store_.save(sights_key(), {.snapshot = pack(saved_)}, [] {});
    });
  });
}

void FirstSights::judge(const AsRun& notice, const std::vector<AsRun>& last_row) {
  const std::vector<Id> sources = sources_of(notice);
  const std::vector<Id> before = last_row.empty()
                                     ? without_rows_.try_emplace(notice.output.id, sources).first->second
                                     : sources_of(last_row.front());
  if (before != sources) log_(notice);
  std::erase_if(judged_, [&](const auto& each) { return !node_.show().outputs.contains(each.first); });
  judged_[notice.output.id] = notice;
  if (before != sources || !last_row.empty()) without_rows_.erase(notice.output.id);
}

}  // namespace framelock
