#include "router/production/log.h"

#include <algorithm>

namespace framelock {
namespace {

/// What a power cut loses is still in the state's history, and is logged again from there.
constexpr Duration kSaveEvery = 2s;

/// Adds to `page` what `query` asks for of `cuts`, which are oldest first.
void add_newest(const auto& cuts, const AsRunQuery& query, std::vector<AsRun>& page) {
  const auto end = std::ranges::lower_bound(cuts, query.before, std::less(), &AsRun::place);
  page.insert(page.end(), end - std::min<std::ptrdiff_t>(end - cuts.begin(), query.most), end);
}

}  // namespace

AsRunLog::AsRunLog(Id production, schedule::Store& store, Port& control)
    : production_(production), store_(store), control_(control), saver_(store, control) {}

void AsRunLog::follow(MonoTime now, const ScheduleState& state, FrameNumber sealed) {
  if (sealed > logged_) {
    std::vector<AsRun> fresh;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = output.cuts.upper_bound(logged_); cut != output.cuts.end() && cut->first <= sealed;
           ++cut) {
        fresh.push_back({cut->first, id, cut->second});
      }
    }
    std::ranges::sort(fresh, std::less(), &AsRun::place);
    std::ranges::move(fresh, std::back_inserter(unsaved_));
    while (unsaved_.size() > kMaxAsRunEntries) unsaved_.pop_front();
    logged_ = sealed;
  }
  if (saver_.take_finished()) saving_ = std::vector<AsRun>();
  if (!unsaved_.empty() && saving_.empty() && now >= next_save_) {
    next_save_ = now + kSaveEvery;
    std::ranges::move(std::exchange(unsaved_, {}), std::back_inserter(saving_));
    store_.log(production_, saving_, saver_.begin());
  }
}

void AsRunLog::ask(Id desk, const AsRunQuery& query) {
  AsRunQuery limited = query;
  limited.most = std::min<std::uint32_t>(query.most, kMaxAsRunPage);
  std::vector<AsRun> in_memory;
  add_newest(saving_, limited, in_memory);
  add_newest(unsaved_, limited, in_memory);
  auto reply = [=, in_memory = std::move(in_memory), replies = replies_,
                &control = control_](std::vector<AsRun> entries) {
    // The disk may have some of them too, by now or from before a restart.
    entries.insert(entries.end(), in_memory.begin(), in_memory.end());
    std::ranges::stable_sort(entries, std::greater(), &AsRun::place);
    const auto is_same = [](const AsRun& one, const AsRun& other) { return one.place() == other.place(); };
    entries.erase(std::unique(entries.begin(), entries.end(), is_same), entries.end());
    entries.resize(std::min<std::size_t>(entries.size(), limited.most));
    replies->post({desk, {query, std::move(entries)}});
    control.wake();
  };
  store_.read_log(production_, limited, std::move(reply));
}

}  // namespace framelock
