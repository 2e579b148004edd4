// full_logs SHOW: gives each router of a show that has never run a full as-run log, which would take hours on
// air.
#include <fmt/core.h>

#include <future>
#include <random>

#include "io/fault_layer.h"
#include "io/store_file.h"
#include "router/production/saver.h"
#include "show/show_file.h"

namespace framelock {
namespace {

/// Oldest first. Some productions are twenty times as busy as others.
std::vector<AsRun> past_cuts(const Show& show, const Production& production, FrameNumber last) {
  std::minstd_rand dice(static_cast<std::uint32_t>(production.id));
  const auto pick = [&](const std::vector<Id>& ids) { return ids[dice() % ids.size()]; };
  const auto longest_gap = 10 + dice() % 200;
  std::vector<AsRun> cuts(kMaxAsRunEntries);
  for (std::size_t at = cuts.size(); at-- > 0;) {
    last -= 1 + static_cast<FrameNumber>(dice() % longest_gap);
    const std::string name = fmt::format("operator{}", dice() % 12);
    cuts[at] = {
        last, pick(production.outputs), {{pick(show.camera_order)}, {name + "/console-5f3a9c21", at}, name}};
  }
  return cuts;
}

void fill(const Show& show, const NodeConfig& router, FrameNumber last) {
  std::filesystem::create_directories(router.store);
  StoreFile file(router.store / "schedule.db");
  file.begin();
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::count(production.routers, router.id) > 0)
      file.log(store_key(show, id), past_cuts(show, production, last));
  }
  file.commit();
}

}  // namespace
}  // namespace framelock

int main(int argc, char** argv) try {
  using namespace framelock;
  if (argc != 2) throw std::runtime_error("usage: full_logs SHOW");
  const ShowPtr show = load_show(argv[1]);
  const FrameNumber last = show->rate.frame_at(true_time());
  for (const Id hub : show->hub_order) {
    std::vector<std::future<void>> fills;
    for (const Id router : show->sites.at(hub).routers) {
      fills.push_back(
          std::async(std::launch::async, [&, router] { fill(*show, show->nodes.at(router), last); }));
    }
    for (auto& done : fills) done.get();
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
