// full_logs SHOW: gives each router of a show that has never run a long as-run log, which would take hours
// on air.
#include <fmt/core.h>

#include <future>
#include <random>

#include "drill/faults/fault_layer.h"
#include "io/as_run_folder.h"
#include "migration/as_run.h"
#include "show/show_file.h"

namespace framelock {
namespace {

constexpr std::size_t kCutsOfAProduction = 32'768;

/// Oldest first. Some productions are twenty times as busy as others.
std::vector<AsRun> past_cuts(const Show& show, const Production& production, FrameNumber last) {
  std::minstd_rand dice(static_cast<std::uint32_t>(production.id));
  const auto pick = [&](const std::vector<Id>& ids) {
    const Id id = ids[dice() % ids.size()];
    return NameOfTheDay{id, show.name_of(id)};
  };
  const auto longest_gap = 10 + dice() % 200;
  std::vector<AsRun> cuts(kCutsOfAProduction);
  for (std::size_t at = cuts.size(); at-- > 0;) {
    last -= 1 + static_cast<FrameNumber>(dice() % longest_gap);
    const std::string name = fmt::format("operator{}", dice() % 12);
    cuts[at] = {.time = show.rate.capture(last),
                .production = {production.name, show.rate, production.routers},
                .output = pick(production.outputs),
                .sources = {pick(show.camera_order)},
                .operator_name = name,
                .id = {name + "/console-5f3a9c21", at}};
  }
  return cuts;
}

void fill(const Show& show, const NodeConfig& router, FrameNumber last) {
  AsRunFolder log(router.store / "as-run");
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::count(production.routers, router.id) > 0)
      log.add(migration::number_old_rows(past_cuts(show, production, last)));
  }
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
